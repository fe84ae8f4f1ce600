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
        installDependencies(language);

        // The host, and so its timings and its drain, is the same for both stores.
        String command = store.equals("redis") ? "check engine" : "check engine --no-timings";
        assertThat(runCommand(directory, command, 0).readStdout())
                .doesNotContain("skipped", "WARNING", "submit would refuse");
    }

    @Tag("adapters")
    @Test
    void shouldWriteAReplicatedEngineWhoseAdvertisedAddressesWork() throws Exception {
        runCommand(directory, "init engine --language python --store redis --replicated", 0);
        installDependencies("python");

        // Only Sentinel tells a host the primary's address, and only the primary tells Sentinel those of its replicas.
        assertThat(runCommand(directory, "check engine --no-timings", 0).readStdout())
                .contains("host -> store-0", "sentinel -> store-0, store-1, store-2 at port 6379")
                .doesNotContain("skipped", "submit would refuse");
    }

    @Tag("adapters")
    @Test
    void shouldStartAReplicatedEngineInADirectoryWhosePathHasASpace() throws Exception {
        runCommand(directory, "init engine --language python --store redis --replicated", 0);
        Path dataDirectory = Files.createDirectory(directory.resolve("My Projects"));

        // The namespaces free the member's fixed port, and end it with the script.
        String script = "bash engine/redis-member.sh store >output.log 2>&1 & "
                + "until grep -qsE 'Ready to accept|FATAL' output.log; do sleep 0.1; done";
        List<String> command = List.of(
                "env",
                "EFFECTCERT_DATA_DIRECTORY=" + dataDirectory,
                "EFFECTCERT_MEMBER_INDEX=0",
                "unshare",
                "--map-root-user",
                "--net",
                "--pid",
                "--kill-child",
                "bash",
                "-c",
                script);
        try (CommandProcess member = new CommandProcess(directory, command)) {
            member.assertExitCode(0);
        }
        assertThat(directory.resolve("output.log")).content().contains("Ready to accept");
    }

    @Test
    void shouldNameTheOptionsThatAReplicatedEngineNeeds() throws Exception {
        assertThat(runCommand(directory, "init engine --language node --store redis --replicated", 64)
                        .readStderr())
                .contains("--replicated: needs --language python and --store redis");
        assertThat(directory.resolve("engine")).doesNotExist();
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

    private void installDependencies(String language) throws Exception {
        String installCommand = language.equals("node")
                ? "npm install --prefix engine --prefer-offline --no-audit"
                : "/usr/bin/python3 -m venv --without-pip --system-site-packages engine/.venv";
        try (CommandProcess installer = new CommandProcess(directory, List.of(installCommand.split(" ")))) {
            installer.assertExitCode(0);
        }
    }
}
