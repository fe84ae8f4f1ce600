package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitTest {
    @TempDir
    Path directory;

    @Tag("adapters")
    @ParameterizedTest
    @CsvSource({"node, postgresql", "node, redis", "python, postgresql", "python, redis"})
    void shouldWriteAnEngineThatKeepsTheContractAndCanBeSubmitted(String language, String store) throws Exception {
        runCommand(directory, "init engine --language " + language + " --store " + store, 0);
        String installCommand = language.equals("node")
                ? "npm install --prefix engine --prefer-offline --no-audit"
                : "/usr/bin/python3 -m venv --without-pip --system-site-packages engine/.venv";
        try (CommandProcess installer = new CommandProcess(directory, List.of(installCommand.split(" ")))) {
            installer.assertExitCode(0);
        }

        // The host, and so its timings and its drain, is the same for both stores.
        String command = store.equals("redis") ? "check engine" : "check engine --no-timings";
        assertThat(runCommand(directory, command, 0).readStdout())
                .doesNotContain("skipped", "WARNING", "submit would refuse");
    }

    @Test
    void shouldWriteNothingIfAFileExists() throws Exception {
        Path file = Files.writeString(
                Files.createDirectory(directory.resolve("engine")).resolve("package.json"), "{}");

        assertThat(runCommand(directory, "init engine --language node --store redis", 64)
                        .readStderr())
                .contains("package.json: exists");
        assertThat(file).hasContent("{}");
        assertThat(file.getParent().toFile().list()).containsExactly("package.json");
    }
}
