package dev.effectcert.evidence.stream;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;

/** Makes the content of a file, or the entries of a directory, survive power loss. */
public final class FileSync {
    private FileSync() {}

    /** Renames {@code source} to {@code target}, atomically and durably. */
    public static void replaceFile(Path source, Path target) throws IOException {
        syncPath(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(target.toAbsolutePath().resolveSibling(""));
    }

    /** Like {@link Files#createDirectories}, and fsyncs the parent of each directory that it creates. */
    public static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent, attributes);
            Files.createDirectories(directory, attributes);
            syncPath(parent);
        }
        return directory;
    }

    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
