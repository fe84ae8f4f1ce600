package dev.effectcert.supervisor.sandbox.image;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;

/**
 * An unpacked image.
 *
 * @param workingDirectory empty if the image sets none
 */
public record Image(Path rootDirectory, Map<String, String> environment, String workingDirectory) {
    /** Makes the absolute {@code path} a directory of the image, and replaces any link or file on the way. */
    public Path createDirectory(Path path) throws IOException {
        Path directory = rootDirectory;
        for (Path name : path) {
            directory = directory.resolve(name);
            // A link would be resolved against the machine's root directory.
            if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
                Files.deleteIfExists(directory);
                Files.setPosixFilePermissions(
                        Files.createDirectory(directory), PosixFilePermissions.fromString("rwxr-xr-x"));
            }
        }
        return directory;
    }

    /** Appends {@code text} to the file {@code name} in /etc. */
    public void appendConfiguration(String name, String text) throws IOException {
        Path file = createDirectory(Path.of("/etc")).resolve(name);
        if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            Files.deleteIfExists(file);
            Files.setPosixFilePermissions(Files.createFile(file), PosixFilePermissions.fromString("rw-r--r--"));
        }
        Files.writeString(file, "\n" + text + "\n", StandardOpenOption.APPEND);
    }
}
