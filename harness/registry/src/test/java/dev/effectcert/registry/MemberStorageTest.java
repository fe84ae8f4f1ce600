package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberStorageTest {
    @Test
    void shouldDeleteOnlyOldCopiesOfATruncatedLog(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve("truncated-2-9"));
        for (String name : List.of("truncated-1-5", "superseded-1", "format-1")) {
            Files.createFile(Files.createDirectory(directory.resolve(name)).resolve("log"));
            Files.setLastModifiedTime(directory.resolve(name), FileTime.fromMillis(0));
        }

        new MemberStorage(directory).close();

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder("truncated-2-9", "superseded-1", "format-1", "lock");
    }
}
