package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each process of the mesh engine exits if a connection shows a wrong address at either end. */
@Tag("long")
class ReplicatedServiceTest {
    private static final Path MESH = Path.of("src/test/engines/mesh");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @BeforeEach
    void createBuild() throws IOException {
        Path build = Files.createDirectory(directory.resolve("build"));
        for (Path file : List.of(
                MESH.resolve("engine.yaml"), MESH.resolve("mesh.py"), Path.of("../engines/python-example/engine.py"))) {
            Files.copy(file, build.resolve(file.getFileName()));
        }
    }

    @Test
    void shouldLinkNodesInEveryDirectionAcrossAgentsAndRestartMembersTogether() throws Exception {
        // Races of four make two groups of hosts, so the second agent runs one.
        Files.writeString(
                directory.resolve("profile.yaml"),
                TestProfiles.readShortLoad().replace("|parallel-branches", "|service-restart.*")
                        + "races: {widths: {2: 2, 4: 1}}\n");

        runCommand(directory, "run --engine build --profile profile.yaml --seed 1 --agents 2 --output out", 0);

        Path logs = directory.resolve("out/logs");
        for (int host = 0; host < 8; host++) {
            assertThat(logs.resolve("task-0/host-" + host + ".log")).content().contains("reached every member");
        }
        try (Stream<Path> memberLogs = Files.find(
                logs, 2, (path, _) -> path.getFileName().toString().matches("cell-.*-service-mesh-2\\.log"))) {
            assertThat(memberLogs)
                    .as("one line for the start, and one for the restart after the crash of the services")
                    .anySatisfy(log -> assertThat(Files.readAllLines(log))
                            .containsSubsequence("reached every member", "reached every member"));
        }
    }

    @Test
    void shouldListTheLinksThatACheckHasSeen() throws Exception {
        assertThat(runCommand(directory, "check build --no-timings", 0).readStdout())
                .contains(
                        "host -> mesh-0, mesh-1, mesh-2 at port 50051",
                        "mesh -> mesh-0, mesh-1, mesh-2 at port 80",
                        "mesh -> host-0, host-1 at port ")
                .containsPattern("host -> store at port \\d+, claim link");
    }

    @Test
    void shouldFailTheCheckOfHostsThatUseAnUndeclaredLink() throws Exception {
        replaceText("def run_host():", """
                def run_host():
                    socket.socket().connect_ex((OWN_IP[:-1] + ("2" if OWN_IP.endswith("1") else "1"), 7000))""");

        assertThat(runCommand(directory, "check build --no-timings", 1).readStdout())
                .containsPattern("FAILED +topology\\s+host-\\d connected to port 7000 of host-\\d.*peer-links");
    }

    private void replaceText(String target, String replacement) throws IOException {
        Path file = directory.resolve("build/mesh.py");
        assertThat(file).content().containsOnlyOnce(target);
        Files.writeString(file, Files.readString(file).replace(target, replacement));
    }
}
