package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LabFileDescriptorTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldNameTheLimitAtStartUpAndWhenItIsReached() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNode(LabFixture.AGENT, List.of("prlimit", "--nofile=600"));
            lab.getNode(LabFixture.AGENT).assertExitCode(64);
            assertThat(lab.getNode(LabFixture.AGENT).readStderr())
                    .contains("file descriptors for maxHosts 8", "limit of 600");

            lab.startNode(LabFixture.AGENT);
            CommandProcess agent = lab.getNode(LabFixture.AGENT);
            LabFixture.waitUntil("the agent's start", () -> agent.readStderr().contains("listens on"));
            try (CommandProcess prlimit = new CommandProcess(
                    directory,
                    List.of(
                            "prlimit",
                            "--nofile=3:",
                            "--pid=" + agent.getHandle().pid()))) {
                prlimit.assertExitCode(0);
            }
            LabFixture.waitUntil("the fault", () -> agent.readStderr().contains("Cannot use"));
            assertThat(agent.readStderr())
                    .contains("ran out of file descriptors")
                    .doesNotContain("disk refused");
        }
    }
}
