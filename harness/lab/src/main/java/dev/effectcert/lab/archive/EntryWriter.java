package dev.effectcert.lab.archive;

import dev.effectcert.protocol.config.FieldChecks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.output.TaggedOutputStream;

/**
 * Writes the entries of an archive into a new directory. Symbolic links are created last, so no entry is written or read
 * through one. Confined to one thread.
 */
final class EntryWriter {
    /** A JVM ignores the AOT cache of a build unless each jar has the modification time that it had in training. */
    private static final FileTime BUILD_FILE_TIME = FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));

    private static final int MAX_NAME_BYTES = 255;

    record Limits(long bytes, int entries, int pathBytes, boolean allowsLinks) {}

    private final Path root;
    private final Limits limits;
    private final Map<Path, Path> targetsByLink = new HashMap<>();
    private long byteCount;
    private int entryCount;

    EntryWriter(Path directory, Limits limits) throws IOException {
        root = directory.toAbsolutePath().normalize();
        this.limits = limits;
        setPermissions(Files.createDirectory(root), true);
    }

    void writeDirectory(String name) throws IOException {
        Path directory = resolveEntry(name);
        // A new directory is counted when it is created.
        if (Files.isDirectory(directory)) {
            countEntry(name);
        }
        createDirectories(directory, name);
    }

    void writeFile(String name, int mode, InputStream content) throws IOException {
        Path file = prepareEntry(name);
        try (OutputStream output = new TaggedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
            byteCount += IOUtils.copyLarge(content, output, 0, limits.bytes() - byteCount);
        }
        require(content.read() < 0, name, "exceeds the limit of " + limits.bytes() + " extracted bytes");
        setPermissions(file, (mode & 0100) != 0);
        if (limits.allowsLinks()) {
            Files.setLastModifiedTime(file, BUILD_FILE_TIME);
        }
    }

    /** Writes a hard link as a copy of the earlier entry {@code sourceName}. */
    void copyFile(String name, String sourceName, int mode) throws IOException {
        require(limits.allowsLinks(), name, "is a link");
        Path source = resolveEntry(sourceName);
        require(
                Files.isRegularFile(source),
                name,
                "is a hard link to \"" + sourceName + "\", which is no earlier file");
        // GNU tar stores a file that is given twice as a link to itself.
        if (!source.equals(resolveEntry(name))) {
            try (InputStream content = Files.newInputStream(source)) {
                writeFile(name, mode, content);
            }
        }
    }

    void addSymbolicLink(String name, String target) throws IOException {
        require(limits.allowsLinks(), name, "is a link");
        require(
                !target.isEmpty() && countBytes(target) <= limits.pathBytes(),
                name,
                "must have a link target of 1 to " + limits.pathBytes() + " bytes");
        targetsByLink.put(prepareEntry(name), Path.of(target));
    }

    void createSymbolicLinks() throws IOException {
        for (Map.Entry<Path, Path> link : targetsByLink.entrySet()) {
            require(
                    Files.notExists(link.getKey(), LinkOption.NOFOLLOW_LINKS),
                    root.relativize(link.getKey()).toString(),
                    "is a symbolic link, and also a file or the directory of another entry");
            Files.createSymbolicLink(link.getKey(), link.getValue());
        }
    }

    private Path prepareEntry(String name) throws IOException {
        Path path = resolveEntry(name);
        countEntry(name);
        createDirectories(path.resolveSibling(""), name);
        require(Files.notExists(path), name, "occurs twice");
        return path;
    }

    private Path resolveEntry(String name) {
        require(
                !name.contains("\0")
                        && countBytes(name) <= limits.pathBytes()
                        && Arrays.stream(name.split("/")).allMatch(part -> countBytes(part) <= MAX_NAME_BYTES),
                name,
                "is not a valid path of at most " + limits.pathBytes() + " bytes");
        require(
                !name.startsWith("/") && !Path.of(name).normalize().startsWith(".."),
                name,
                "is outside the archive's directory");
        return root.resolve(Path.of(name).normalize());
    }

    private void createDirectories(Path directory, String entryName) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(directory.resolveSibling(""), entryName);
            require(Files.notExists(directory), entryName, "needs a directory where the archive has a file");
            countEntry(entryName);
            setPermissions(Files.createDirectory(directory), true);
        }
    }

    private void countEntry(String name) {
        require(
                ++entryCount <= limits.entries(),
                name,
                "exceeds the limit of " + limits.entries() + " entries and directories");
    }

    private static int countBytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static void setPermissions(Path path, boolean isExecutable) throws IOException {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(isExecutable ? "rwxr-xr-x" : "rw-r--r--"));
    }

    static void require(boolean condition, String entryName, String problem) {
        new FieldChecks("archive").require(condition, "entry \"" + entryName + "\"", problem);
    }
}
