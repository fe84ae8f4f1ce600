package dev.effectcert.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.lab.api.RunRequest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingSubmissionTest {
    @TempDir
    Path directory;

    @Test
    void shouldKeepTheKeyOfOneRequestAndDirectoryUntilTheSubmissionHasFinished() throws IOException {
        String key = deriveKey("out", "build");

        assertThat(deriveKey("out", "build")).isEqualTo(key);
        assertThat(deriveKey("out", "changed build")).isNotEqualTo(key);
        assertThat(deriveKey("other", "build")).isNotEqualTo(key);

        try (FileChannel marker = OutputDirectories.claimDirectory(directory.resolve("out"))) {
            new PendingSubmission(marker).finishSubmission();
        }
        assertThat(deriveKey("out", "build")).isNotEqualTo(key);
    }

    private String deriveKey(String directoryName, String buildId) throws IOException {
        try (FileChannel marker = OutputDirectories.claimDirectory(directory.resolve(directoryName))) {
            return new PendingSubmission(marker).deriveKey(new RunRequest(buildId, "quick", null, null, null));
        }
    }
}
