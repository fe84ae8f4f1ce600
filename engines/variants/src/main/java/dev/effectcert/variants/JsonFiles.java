package dev.effectcert.variants;

import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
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
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
