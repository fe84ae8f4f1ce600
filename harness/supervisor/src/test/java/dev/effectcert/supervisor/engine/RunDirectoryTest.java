package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunDirectoryTest {
    @Test
    void shouldNeitherServeNorDeleteFilesOutsideTheRun(@TempDir Path root) throws IOException {
        Path outside =
                Files.writeString(Files.createDirectory(root.resolve("outside")).resolve("file"), "private");
        RunDirectory directory = new RunDirectory(root.resolve("run"));
        Files.writeString(directory.getOutputFile("host-0"), "started");
        Files.createSymbolicLink(directory.createLogDirectory("host-0").resolve("link"), outside.getParent());

        assertThat(directory.listLogs()).isEqualTo(Map.of("host-0.log", 7L));
        assertThat(directory.readLog("host-0.log", 5))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("ed");
        assertThatThrownBy(() -> directory.readLog("host-0/link/file", 0))
                .hasMessageContaining("outside the log directory");

        directory.close();
        assertThat(root.resolve("run")).doesNotExist();
        assertThat(outside).hasContent("private");
    }
}
