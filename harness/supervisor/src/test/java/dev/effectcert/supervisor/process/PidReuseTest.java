package dev.effectcert.supervisor.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each scenario runs in a JVM with its own PID namespace, where ns_last_pid makes the pids wrap at once. */
@Timeout(180)
class PidReuseTest {
    private static final int ROUND_COUNT = 20;
    private static final int FIRST_REUSED_PID = 1000;

    enum Scenario {
        FAULTS_REACH_EVERY_MEMBER,
        SIGNAL_SPARES_LATER_PROCESS
    }

    static void main(String[] arguments) throws Exception {
        switch (Scenario.valueOf(arguments[0])) {
            case FAULTS_REACH_EVERY_MEMBER -> applyFaultsToReusedPids();
            case SIGNAL_SPARES_LATER_PROCESS -> signalReusedPid();
        }
    }

    @ParameterizedTest
    @EnumSource
    void shouldIdentifyProcessesWhenPidsWrap(Scenario scenario, @TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        "unshare",
                        "--user",
                        "--map-root-user",
                        "--pid",
                        "--mount-proc",
                        "--kill-child",
                        "bash",
                        "-c",
                        // The shell stays as init, which reaps the orphans.
                        "\"$@\"; exit $?",
                        "init",
                        System.getProperty("java.home") + "/bin/java",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PidReuseTest.class.getName(),
                        scenario.name())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    private static void applyFaultsToReusedPids() throws Exception {
        try (ProcessGroup unrelated = startScript("sleep 300")) {
            int reuseCount = 0;
            for (int round = 0; round < ROUND_COUNT; round++) {
                Process predecessor = startProcessAtReusedPid();
                assertThat(unrelated.hasStoppedMember()).isFalse();
                reapProcess(predecessor);

                Path pidFile = Path.of("pids-" + round);
                wrapPids();
                ProcessGroup group = startScript(
                        "setsid sleep 300 & child=$!; (setsid sleep 300 & echo $$ $child $! >new); mv new %s; wait"
                                .formatted(pidFile));
                reuseCount += group.getPid() == predecessor.pid() ? 1 : 0;
                await().until(() -> Files.exists(pidFile));
                assertThat(group.isAlive())
                        .as("the leader of round %d is alive", round)
                        .isTrue();
                List<ProcessStat> members = List.of(
                                Files.readString(pidFile).strip().split(" "))
                        .stream()
                        .map(pid ->
                                ProcessStat.findProcess(Integer.parseInt(pid)).orElseThrow())
                        .toList();

                assertThat(group.pause()).isTrue();
                assertThat(members).hasSize(3).allMatch(member -> member.hasAllThreadsIn("T"));
                group.resume();
                assertThat(members).noneMatch(member -> member.hasAllThreadsIn("T"));
                assertThat(group.kill()).isTrue();
                assertThat(members).allMatch(ProcessStat::hasExited);
                awaitReusablePid(group.getPid());
            }
            assertThat(reuseCount).isPositive();
            assertThat(unrelated.isAlive()).isTrue();
        }
    }

    private static void signalReusedPid() throws Exception {
        Process successor;
        ProcessStat target;
        // A thread of this JVM can take the pid first.
        do {
            Process predecessor = startProcessAtReusedPid();
            target = ProcessStat.findProcess((int) predecessor.pid()).orElseThrow();
            reapProcess(predecessor);
            successor = startProcessAtReusedPid();
        } while (successor.pid() != target.pid());

        Signal.KILL.sendToProcess(target);
        successor.destroy();

        assertThat(successor.waitFor()).as("the exit code after SIGTERM").isEqualTo(143);
    }

    private static Process startProcessAtReusedPid() throws IOException {
        wrapPids();
        return new ProcessBuilder("sleep", "300").start();
    }

    private static void reapProcess(Process process) throws InterruptedException {
        process.destroyForcibly().waitFor();
        awaitReusablePid(process.pid());
    }

    /**
     * Waits for what the duration of a real wrap ensures. The next process gets another start time, and the JDK has forgotten the
     * exit code, which it would report for that process too. Its reaper thread drops {@code pid} from its name only then.
     */
    private static void awaitReusablePid(long pid) throws InterruptedException {
        String reaperName = "process reaper (pid %d)".formatted(pid);
        do {
            Thread.sleep(20);
        } while (Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().equals(reaperName)));
    }

    private static void wrapPids() throws IOException {
        try (OutputStream file = new FileOutputStream("/proc/sys/kernel/ns_last_pid")) {
            file.write(Integer.toString(FIRST_REUSED_PID - 1).getBytes(UTF_8));
        }
    }

    private static ProcessGroup startScript(String script) throws IOException {
        Path directory = Path.of("").toAbsolutePath();
        return ProcessGroup.start(new ProcessSpec(
                List.of("sh", "-c", script),
                Map.of("PATH", System.getenv("PATH")),
                directory,
                directory.resolve("script.log"),
                1000));
    }
}
