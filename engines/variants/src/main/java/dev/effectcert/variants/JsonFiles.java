package dev.effectcert.variants;

import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** Files in a host's data directory, which survive a loss of power whole or not at all. */
final class JsonFiles {
    private static final String SUFFIX = ".json";

    private JsonFiles() {}

    static <T> T readValue(Path file, Class<T> type) {
        try {
            return Json.decode(Files.readAllBytes(file), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void writeValue(Path file, Record value) {
        replaceFile(file, value);
        syncParent(file);
    }

    /** The new name is durable only after {@link #syncParent}. */
    static void replaceFile(Path file, Record value) {
        try {
            Path temporaryFile = file.resolveSibling(UUID.randomUUID() + ".tmp");
            Files.move(
                    Files.write(
                            temporaryFile, Json.encode(value), StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC),
                    file,
                    StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<Path> listFiles(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void deleteFile(Path file) {
        try {
            Files.delete(file);
            syncParent(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Path createDirectory(Path directory) {
        try {
            syncParent(Files.createDirectories(directory));
            return directory;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void syncParent(Path file) {
        try (FileChannel directory = FileChannel.open(Objects.requireNonNull(file.getParent()))) {
            directory.force(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
