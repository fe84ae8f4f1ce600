package dev.effectcert.lab.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunDirectoriesTest {
    @Test
    void shouldDeleteWhateverAnEngineLeavesButFollowNoLink(@TempDir Path directory) throws Exception {
        String script = """
                mkdir -p outside run/locked/inner && touch outside/file && chmod 400 outside/file
                cd run && ln -s ../outside link && chmod 0 locked
                mkdir -p "$(printf 'directory/%.0s' {1..500})"
                """;
        assertThat(new ProcessBuilder("bash", "-ec", script)
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();

        RunDirectories.deleteEngineFiles(directory.resolve("run"));

        assertThat(directory.resolve("run")).doesNotExist();
        assertThat(Files.getPosixFilePermissions(directory.resolve("outside/file")))
                .isEqualTo(PosixFilePermissions.fromString("r--------"));
    }

    @Test
    void shouldNotUseTheInstallationOfAnotherVersion() {
        assertThat(new RunDirectories.InstallResponse("build", "0.6.0").findBuildDirectory("0.6.0"))
                .contains("build");
        assertThatThrownBy(() -> new RunDirectories.InstallResponse("build", null).findBuildDirectory("0.6.0"))
                .hasMessageContaining("but the coordinator has 0.6.0");
    }
}
