package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class PowerLossTest {
    private static final String RUN = "run --profile profile.yaml --seed 1 --output out --engine ";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @BeforeEach
    void writeProfile() throws IOException {
        assumeTrue(Files.isWritable(Path.of("/dev/fuse")), "this user cannot open /dev/fuse");
        Files.writeString(
                directory.resolve("profile.yaml"),
                TestProfiles.readShortLoad()
                        + "experiments: {enabled: true, pairsPerFault: 0, filter: after holding their syncs}\n");
    }

    @Test
    void shouldFindAnUnsyncedLogAndShowTheLossInItsHistory() throws Exception {
        CommandProcess.runCommand(directory, RUN + "reference:unsynced-log", 1);

        assertThat(CommandProcess.runCommand(directory, "explain out F1", 0).readStdout())
                .containsPattern("store lost power, and [1-9][\\d,]* bytes that it had written and not synced")
                .contains("Likely cause: A loss of power");
        assertThat(directory.resolve("out/report.html")).content().contains("store lost power");
    }

    @Test
    void shouldLeaveNoMountAfterAKilledRun() throws Exception {
        try (CommandProcess run = CommandProcess.startCommand(directory, RUN + "reference")) {
            await().atMost(Duration.ofMinutes(10))
                    .until(() -> !listProcessesWithMount().isEmpty());

            run.getHandle().destroyForcibly();

            await().atMost(Duration.ofMinutes(2)).until(this::listProcessesWithMount, List::isEmpty);
        }
    }

    /** The broker's descriptors also keep a mount, and {@link ProcessCleanupTest} shows that no process remains. */
    private List<Long> listProcessesWithMount() {
        return ProcessHandle.allProcesses()
                .map(ProcessHandle::pid)
                .filter(pid -> readMounts(pid)
                        .anyMatch(mount -> mount.contains(directory.toString()) && mount.contains(" - fuse ")))
                .toList();
    }

    private static Stream<String> readMounts(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/mountinfo")).stream();
        } catch (IOException _) {
            // The process has exited.
            return Stream.empty();
        }
    }
}
