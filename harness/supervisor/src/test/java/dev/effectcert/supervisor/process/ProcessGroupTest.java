package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ProcessGroupTest {
    /** The leader, a child, and with no environment a child in its own session and a daemon. */
    private static final String TREE_SCRIPT = """
            echo $$ >>pids
            sleep 300 & echo $! >>pids
            env -i setsid sh -c 'echo $$ >>pids; exec sleep 300' &
            (env -i setsid sleep 300 & echo $! >daemon); cat daemon >>pids
            wait
            """;

    @TempDir
    Path directory;

    /** Owns a chain of {@code arguments[0]} further JVMs, the last of which owns a paused process tree. */
    static void main(String[] arguments) throws Exception {
        int depth = Integer.parseInt(arguments[0]);
        Path directory = Path.of("").toAbsolutePath();
        ProcessGroup group = depth > 0 ? startOwner(directory, depth - 1) : startScript(directory, TREE_SCRIPT);
        if (depth == 0) {
            awaitPids(directory);
            assertThat(group.pause()).isTrue();
            Files.createFile(directory.resolve("paused"));
        }
        group.onExit().join();
    }

    @Test
    void shouldPassOnlyTheGivenEnvironmentAndReportTheExitCode() throws IOException {
        ProcessGroup group = startScript(directory, "echo \"$GREETING,$HOME\"; pwd -P >&2; exit 7");

        assertThat(group.onExit().join()).isEqualTo(7);
        assertThat(directory.resolve("script.log")).hasContent("hello,\n" + directory.toRealPath());
        assertThat(group.pause()).isFalse();
    }

    @Test
    void shouldKeepOnePipeForEachProcess() throws IOException {
        // The first start also starts the watchdog, which has a pipe of its own.
        try (ProcessGroup _ = startScript(directory, "sleep 300")) {
            Set<String> earlierPipes = listOpenPipes();
            try (ProcessGroup _ = startScript(directory, "sleep 300")) {
                assertThat(listOpenPipes())
                        .filteredOn(pipe -> !earlierPipes.contains(pipe))
                        .hasSize(1);
            }
        }
    }

    @Test
    void shouldNameAMissingCommandInTheLog() throws IOException {
        Path log = directory.resolve("logs/missing.log");
        ProcessGroup group = ProcessGroup.start(new ProcessSpec(List.of("./missing"), Map.of(), directory, log, 1000));

        assertThat(group.onExit().join()).isEqualTo(127);
        assertThat(log).content().contains("./missing");
    }

    @Test
    void shouldCapTheLogAcrossRestarts() throws IOException {
        for (int start = 0; start < 2; start++) {
            assertThat(startScript(directory, "yes | head -c 1000000").onExit().join())
                    .isZero();
        }

        assertThat(directory.resolve("script.log"))
                .hasContent("y\n".repeat(500) + "\n[effectcert: log truncated at 1000 bytes]");
    }

    @Test
    void shouldPauseResumeAndKillEveryDescendant() throws IOException {
        try (ProcessGroup group = startScript(directory, TREE_SCRIPT);
                ProcessGroup unrelated = startScript(directory, "sleep 300")) {
            List<Integer> pids = awaitPids(directory);

            assertThat(group.pause()).isTrue();
            assertThat(readLiveStates(pids)).isEqualTo("TTTT");
            group.resume();
            assertThat(readLiveStates(pids)).hasSize(4).doesNotContain("T");
            assertThat(group.kill()).isTrue();
            assertThat(readLiveStates(pids)).isEmpty();
            assertThat(group.onExit()).isCompletedWithValue(137);
            assertThat(unrelated.isAlive()).isTrue();
        }
    }

    @Test
    void shouldKillTheRemainingMembersWhenTheLeaderExits() throws IOException {
        ProcessGroup group = startScript(directory, "for i in 1 2 3 4; do sleep 300 & echo $! >>pids; done");

        assertThat(group.onExit().join()).isZero();
        assertThat(readLiveStates(awaitPids(directory))).isEmpty();
    }

    @Test
    void shouldFindNoMemberOnceAnotherProcessHasTheLeadersPid() throws IOException {
        try (ProcessGroup group = startScript(directory, TREE_SCRIPT)) {
            List<Integer> pids = awaitPids(directory);
            ProcessStat leader = ProcessStat.findProcess((int) group.getPid()).orElseThrow();

            assertThat(ProcessTable.findMembers(leader.pid(), leader.startTime(), new GroupMarker(0), List.of()))
                    .extracting(ProcessStat::pid)
                    .contains(pids.getFirst());
            assertThat(ProcessTable.findMembers(leader.pid(), leader.startTime() - 1, new GroupMarker(0), List.of()))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TERM", "KILL"})
    void shouldLeaveNoNestedProcessWhenTheOwnerIsSignalled(Signal signal) throws IOException {
        // A plain process, because a ProcessGroup of this JVM would clean up in the watchdog's stead.
        Process owner = new ProcessBuilder(createOwnerCommand(1))
                .directory(directory.toFile())
                .start();
        try {
            await().atMost(Duration.ofSeconds(40)).until(() -> Files.exists(directory.resolve("paused")));
            List<Integer> pids = new ArrayList<>(awaitPids(directory));
            owner.descendants().forEach(process -> pids.add((int) process.pid()));
            // The tree, the inner JVM and two watchdogs.
            assertThat(readLiveStates(pids)).hasSize(7);

            signal.sendToProcess(ProcessStat.findProcess((int) owner.pid()).orElseThrow());

            await().untilAsserted(() -> assertThat(readLiveStates(pids)).isEmpty());
        } finally {
            owner.destroyForcibly();
        }
    }

    @Test
    void shouldKillTheGroupsOfANestedOwner() throws IOException {
        try (ProcessGroup owner = startOwner(directory, 0)) {
            await().atMost(Duration.ofSeconds(40)).until(() -> Files.exists(directory.resolve("paused")));

            assertThat(owner.kill()).isTrue();
            assertThat(readLiveStates(awaitPids(directory))).isEmpty();
        }
    }

    private static List<String> createOwnerCommand(int depth) {
        return List.of(
                System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ProcessGroupTest.class.getName(),
                Integer.toString(depth));
    }

    private static ProcessGroup startOwner(Path directory, int depth) throws IOException {
        return ProcessGroup.start(new ProcessSpec(
                createOwnerCommand(depth),
                ProcessSpec.createBaseEnvironment(),
                directory,
                directory.resolve("owner.log"),
                100_000));
    }

    private static ProcessGroup startScript(Path directory, String script) throws IOException {
        return ProcessGroup.start(new ProcessSpec(
                List.of("sh", "-c", script),
                Map.of("GREETING", "hello"),
                directory,
                directory.resolve("script.log"),
                1000));
    }

    private static List<Integer> awaitPids(Path directory) {
        return await()
                .ignoreExceptions()
                .until(() -> Files.readAllLines(directory.resolve("pids")), lines -> lines.size() == 4)
                .stream()
                .map(Integer::valueOf)
                .toList();
    }

    private static String readLiveStates(List<Integer> pids) {
        return ProcessStat.readEntries(new File("/proc")).stream()
                .filter(process ->
                        pids.contains(process.pid()) && ProcessStat.EXITED_STATES.indexOf(process.state()) < 0)
                .map(process -> String.valueOf(process.state()))
                .collect(Collectors.joining());
    }

    private static Set<String> listOpenPipes() throws IOException {
        Set<String> pipes = new HashSet<>();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    pipes.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException _) {
                    // Another thread has closed it.
                }
            }
        }
        pipes.removeIf(target -> !target.startsWith("pipe:"));
        return pipes;
    }
}
