package dev.effectcert.cli;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Creates the directories that {@code --output} names, and never reuses one. */
public final class OutputDirectories {
    public static final Path DEFAULT_PARENT = Path.of("runs");
    public static final String LAB_DIRECTORY = "lab";

    private OutputDirectories() {}

    /** Creates or adopts the empty {@code directory}. Of two concurrent callers, one is refused. */
    public static void createDirectory(Path directory) throws IOException {
        try {
            FileSync.createDirectories(directory);
            try (Stream<Path> entries = Files.list(directory)) {
                if (entries.findAny().isPresent()) {
                    throw new FileAlreadyExistsException(directory.toString());
                }
            }
            Files.createFile(directory.resolve(BuildDigest.OUTPUT_MARKER_FILE));
        } catch (FileAlreadyExistsException e) {
            throw new InvalidInputException("--output: " + directory + " exists and is not an empty directory", e);
        }
    }
}
