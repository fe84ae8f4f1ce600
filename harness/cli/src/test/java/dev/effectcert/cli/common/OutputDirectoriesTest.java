package dev.effectcert.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputDirectoriesTest {
    @TempDir
    Path directory;

    @Test
    void shouldAdoptTheDirectoryOfAnInterruptedDownload() throws IOException {
        OutputDirectories.claimDirectory(directory).close();
        Path download = Files.createDirectory(directory.resolve(LabClient.DOWNLOAD_DIRECTORY));
        Files.writeString(download.resolve("reports.zip"), "partial");

        OutputDirectories.claimDirectory(directory).close();

        assertThat(download).doesNotExist();
    }

    @Test
    void shouldRefuseADirectoryWithResults() throws IOException {
        OutputDirectories.claimDirectory(directory).close();
        Files.writeString(directory.resolve("verdict.json"), "{}");

        assertThatThrownBy(() -> OutputDirectories.claimDirectory(directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("is not an empty directory");
        assertThat(directory.resolve("verdict.json")).hasContent("{}");
    }
}
