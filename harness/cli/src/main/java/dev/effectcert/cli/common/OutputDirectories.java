package dev.effectcert.cli.common;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.stream.Stream;

/** Creates the directories that {@code --output} names, and never reuses one that holds results. */
public final class OutputDirectories {
    public static final Path DEFAULT_PARENT = Path.of("runs");
    public static final String LAB_DIRECTORY = "lab";

    private OutputDirectories() {}

    /**
     * Creates {@code directory}, or adopts one that is empty apart from what an interrupted command left. Another caller
     * is refused until the result is closed.
     */
    public static FileChannel claimDirectory(Path directory) throws IOException {
        try {
            FileSync.createDirectories(directory);
            requireNoResults(directory);
            FileChannel marker = lockMarker(directory);
            try {

                // The previous holder of the lock may have written its results meanwhile.
                requireNoResults(directory);
                ScratchDirectory.deleteIfExists(directory.resolve(LabClient.DOWNLOAD_DIRECTORY));
                return marker;
            } catch (IOException | RuntimeException e) {
                marker.close();
                throw e;
            }
        } catch (FileAlreadyExistsException e) {
            throw new InvalidInputException("--output: " + directory + " exists and is not an empty directory", e);
        }
    }

    /** Refuses another caller until the result is closed, whatever {@code directory} holds. */
    public static FileChannel lockMarker(Path directory) throws IOException {
        FileChannel marker = FileChannel.open(
                directory.resolve(BuildDigest.OUTPUT_MARKER_FILE),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        try {
            if (marker.tryLock() == null) {
                throw new InvalidInputException("--output: " + directory + " is in use by another command");
            }
            return marker;
        } catch (IOException | RuntimeException e) {
            marker.close();
            throw e;
        }
    }

    private static void requireNoResults(Path directory) throws IOException {
        Set<String> ownNames = Set.of(BuildDigest.OUTPUT_MARKER_FILE, LabClient.DOWNLOAD_DIRECTORY);
        try (Stream<Path> entries = Files.list(directory)) {
            if (!entries.allMatch(entry -> ownNames.contains(entry.getFileName().toString()))) {
                throw new FileAlreadyExistsException(directory.toString());
            }
        }
    }
}
