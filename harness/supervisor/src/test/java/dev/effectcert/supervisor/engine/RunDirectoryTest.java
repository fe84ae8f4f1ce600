package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.secret.ManifestSecrets;
import dev.effectcert.supervisor.sandbox.Sandbox;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

        assertThat(directory.listLogs()).isEqualTo(new LogListing(Map.of("host-0.log", 7L), List.of()));
        assertThat(directory.readLog("host-0.log", 5))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("ed");
        assertThatThrownBy(() -> directory.readLog("host-0/link/file", 0))
                .hasMessageContaining("outside the log directory");

        directory.close();
        assertThat(root.resolve("run")).doesNotExist();
        assertThat(outside).hasContent("private");
    }

    @Test
    void shouldDeleteTheDataOfEveryProcessAndFollowNoLink(@TempDir Path root) throws IOException {
        Path outside = root.resolve("outside");
        Path outsideFile = Files.writeString(
                Files.createDirectories(outside.resolve("nested")).resolve("file"), "private");
        RunDirectory directory = new RunDirectory(root.resolve("run"));
        Files.writeString(directory.getOutputFile("cell-0-store"), "started");
        for (int cell = 0; cell < 8; cell++) {
            Path data = directory.createDataDirectory("cell-" + cell + "-store");
            Path tables = Files.createDirectories(data.resolve("cluster/tables"));
            for (Path parent : List.of(data, tables)) {
                Files.createFile(parent.resolve("file"));
                Files.createSymbolicLink(parent.resolve("link"), outside);
            }
        }
        Files.createSymbolicLink(root.resolve("run/data/link"), outside);
        Files.createSymbolicLink(root.resolve("run/sandbox"), root);

        directory.deleteData();

        assertThat(root.resolve("run").toFile().list()).containsExactlyInAnyOrder("output", "logs");
        assertThat(directory.getOutputFile("cell-0-store")).hasContent("started");
        assertThat(outsideFile).hasContent("private");
    }

    /** Each cell has its own launcher, and {@code isolation.dataMib} limits the directory that all cells share. */
    @Test
    void knownIssueDataOfAnEndedCellRemains(@TempDir Path root) throws Exception {
        RunDirectory directory = new RunDirectory(root);
        Path file = directory.createDataDirectory("cell-1-store").resolve("file");
        EngineCommand command =
                new EngineCommand("cell-1-store", null, List.of("touch", file.toString()), Map.of(), Map.of());

        try (EngineLauncher launcher =
                new EngineLauncher(root, directory, Sandbox.UNCONFINED, 1, ManifestSecrets::new)) {
            assertThat(launcher.launchProcess(command, null).onExit().get()).isZero();
            assertThat(file).exists();
        }

        assertThatThrownBy(() -> assertThat(file).as("data of the ended cell").doesNotExist())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("data of the ended cell");
    }

    @Test
    void shouldKeepTheLogsOfEveryProcessAndReportThoseAboveTheLimit(@TempDir Path root) throws IOException {
        RunDirectory directory = new RunDirectory(root);
        Map<String, Integer> fileCounts =
                Map.of("host-0", LogScanner.MAX_FILES, "host-1", 1, "host-2", LogScanner.MAX_FILES);
        for (var process : fileCounts.entrySet()) {
            Path logDirectory = directory.createLogDirectory(process.getKey());
            for (int index = 0; index < process.getValue(); index++) {
                Files.createFile(logDirectory.resolve(index + ".log"));
            }
        }

        LogListing logs = directory.listLogs();

        assertThat(logs.files().keySet().stream()
                        .collect(Collectors.groupingBy(path -> path.split("/", 2)[0], Collectors.counting())))
                .isEqualTo(Map.of("host-0", 4999L, "host-1", 1L, "host-2", 5000L));
        assertThat(logs.omissions()).hasSize(2).first().asString().contains("host-0 has 10000 files", "admits 4999");
    }

    @Test
    void shouldQuoteNoEnvironmentValueInAStartFailure(@TempDir Path root) throws IOException {
        RunDirectory directory = new RunDirectory(root);
        Files.writeString(
                directory.getOutputFile("host-0"), "Error: pg://u:s3cret@db:5432 refused s3cret, code 11, token t0k");
        EngineCommand command = new EngineCommand(
                "host-0",
                null,
                List.of("engine"),
                Map.of("URL", "pg://u:s3cret@db:${EFFECTCERT_PORT}", "PASSWORD", "s3cret", "DEBUG", "1", "EMPTY", ""),
                Map.of("EFFECTCERT_PORT", "5432", "EFFECTCERT_GATEWAY_TOKEN", "t0k"));

        try (EngineLauncher launcher =
                new EngineLauncher(root, directory, Sandbox.UNCONFINED, 1, ManifestSecrets::new)) {
            assertThat(launcher.createStartException(command, /* outputOffset= */ 0, "exited"))
                    .hasMessageEndingWith(
                            "Error: ${URL} refused ${PASSWORD}, code 11, token ${EFFECTCERT_GATEWAY_TOKEN}");
        }
    }
}
