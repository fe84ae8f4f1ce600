package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The agent's and the coordinators' data directories are small file systems, each in the node's own mount namespace. */
@Tag("long")
class LabDiskFaultTest {
    private static final String FILL_DISK =
            "fallocate --length $(df --output=avail -B1 $0 | tail -1) $0/filler || cat /dev/zero >$0/filler; test -s $0/filler";

    // A user namespace would take CAP_SYS_NICE from the agent, and the agents of other tests would starve it.
    private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPassACorrectEngineAlthoughAgentAndCoordinatorDisksFail() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 20s")) {
            startNodes(lab);
            String runId = lab.submitVariant("unmodified");
            String first = lab.awaitStage(runId, "controls");
            String second = LabFixture.COORDINATORS.get(1 - LabFixture.COORDINATORS.indexOf(first));

            runOnDisk(lab, first, FILL_DISK);
            runOnDisk(lab, LabFixture.AGENT, FILL_DISK);
            LabFixture.waitUntil(
                    "the wait for an agent",
                    () -> String.valueOf(lab.client.getRun(runId).problem()).contains("no healthy agent"));
            assertThat(lab.client.getLab().coordinator()).isEqualTo(second);

            runOnDisk(lab, first, "rm $0/filler");
            runOnDisk(lab, LabFixture.AGENT, "rm $0/filler");
            runOnDisk(lab, second, "until mount --options remount,bind,ro $0; do sleep 0.1; done");
            RunStatus run = lab.awaitRun(runId);
            assertThat(run.runId()).isEqualTo(runId);
            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(Outcome.PASS);
            assertThat(lab.client.getLab().coordinator()).isEqualTo(first);
            assertThat(lab.requestInternal(second, "/health")).contains("disk-failing");

            lab.killNode(first);
            assertThat(lab.client.getLab().coordinator())
                    .as("the only coordinator left")
                    .isEqualTo(second);
        }
    }

    private void startNodes(LabFixture lab) throws IOException {
        for (String name : LabFixture.WITNESSES) {
            lab.startNode(name);
        }
        for (String name : Stream.concat(Stream.of(LabFixture.AGENT), LabFixture.COORDINATORS.stream())
                .toList()) {
            Files.createDirectory(directory.resolve(name));
            lab.startNode(
                    name,
                    List.of(
                            "unshare",
                            IS_ROOT ? "--mount" : "--map-root-user",
                            "--mount",
                            "sh",
                            "-c",
                            "mount -t tmpfs -o size=640m disk $0 && exec \"$@\"",
                            name));
        }
    }

    /** Runs {@code script} in the node's namespaces, with its data directory as {@code $0}. */
    private void runOnDisk(LabFixture lab, String name, String script) throws Exception {
        String target = "--target=" + lab.getNode(name).getHandle().pid();
        try (CommandProcess process = new CommandProcess(
                directory,
                List.of(
                        "nsenter",
                        target,
                        IS_ROOT ? "--mount" : "--user",
                        "--mount",
                        "--wd",
                        "--preserve-credentials",
                        "sh",
                        "-c",
                        script,
                        name))) {
            process.assertExitCode(0);
        }
    }
}
