package dev.effectcert.lab.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;

/** A private temporary directory that is deleted on close. */
public record ScratchDirectory(Path path) implements AutoCloseable {
    public static ScratchDirectory createIn(Path parent) throws IOException {
        return new ScratchDirectory(Files.createTempDirectory(Files.createDirectories(parent), "scratch-"));
    }

    public Path resolve(String name) {
        return path.resolve(name);
    }

    @Override
    public void close() throws IOException {
        deleteIfExists(path);
    }

    public static void deleteIfExists(Path directory) throws IOException {
        if (Files.exists(directory)) {
            PathUtils.deleteDirectory(directory);
        }
    }
}
