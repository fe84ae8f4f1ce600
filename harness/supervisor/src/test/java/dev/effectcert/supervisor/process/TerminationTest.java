package dev.effectcert.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TerminationTest {
    /** Logs each SIGTERM, and drains until the file "finish" exists. Debian's base system has Perl. */
    private static final String ENGINE = """
            $| = 1;
            $SIG{TERM} = sub { print "TERM\\n" };
            print "ready\\n";
            select(undef, undef, undef, 0.01) until -e "finish";
            print "drained\\n";
            """;

    /** Runs the engine as a child, and on SIGTERM evaluates its argument. */
    private static final String PARENT = """
            $SIG{TERM} = sub { eval $ARGV[0] };
            $child = fork or exec "perl", "engine.pl";
            waitpid $child, 0;
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exec perl engine.pl",
                "perl engine.pl; :",
                "sh -c 'perl engine.pl; :'; :",
                "perl engine.pl | cat",
                "trap : TERM; perl engine.pl; :",
                "trap 'kill $!' TERM; perl engine.pl & wait",
                "(setsid perl engine.pl &); sleep 300",
                "exec perl -e 'system qw(perl engine.pl)'",
                "exec perl parent.pl 'kill TERM, $child'",
                "exec perl parent.pl 'select undef, undef, undef, 0.2; kill TERM, $child'",
                "exec perl parent.pl exit",
                "exec env -i perl -e '$SIG{TERM} = sub { exit }; fork or exec qw(setsid perl engine.pl); wait'"
            })
    void shouldSignalTheEngineOnceAndWaitForItsDrain(String wrapper) throws IOException {
        try (ProcessGroup group = startWrapper(wrapper)) {
            group.terminate();
            awaitOutput("ready\nTERM\n");
            assertThat(group.isAlive()).isTrue();
            assertThat(group.onExit()).isNotDone();

            Files.createFile(directory.resolve("finish"));
            group.onExit().join();

            assertThat(directory.resolve("output")).content().isEqualTo("ready\nTERM\ndrained\n");
        }
    }

    @Test
    void shouldLeaveAWorkerToTheParentThatDrainsIt() throws IOException {
        try (ProcessGroup group = startWrapper("exec perl parent.pl 'open FILE, q(>finish)'")) {
            group.terminate();
            group.onExit().join();

            assertThat(directory.resolve("output")).content().isEqualTo("ready\ndrained\n");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "$mask = pack 'Q', 1 << SIGTERM - 1; syscall $ARGV[0] + 0, $mask, 0, 0, 8",
                "do { select undef, undef, undef, 0.01; sigpending $signals } until $signals->ismember(SIGTERM)"
            })
    void shouldSignalAParentThatWaitsForTheSignalWithoutAHandler(String waitStatement) throws IOException {
        Files.writeString(directory.resolve("waiter.pl"), """
                use POSIX;
                $signals = POSIX::SigSet->new(SIGTERM);
                sigprocmask SIG_BLOCK, $signals;
                fork or sigprocmask(SIG_UNBLOCK, $signals), exec "perl", "engine.pl";
                %s;
                open FILE, ">finish";
                wait;
                """.formatted(waitStatement));
        int sigtimedwaitNumber = System.getProperty("os.arch").equals("aarch64") ? 137 : 128;
        try (ProcessGroup group = startWrapper("exec perl waiter.pl " + sigtimedwaitNumber)) {
            group.terminate();

            awaitOutput("ready\ndrained\n");
        }
    }

    @Test
    void shouldSendNoSecondSignalAfterAParentHasForwardedTheFirstAndExited() throws IOException {
        // The parent exits only after the engine has handled the signal, so a second one cannot merge with it.
        String forwardAndExit = "kill TERM, $child; select undef, undef, undef, 0.01 until (-s q(output)) > 6; exit";
        try (ProcessGroup group = startWrapper("exec perl parent.pl '" + forwardAndExit + "'")) {
            group.terminate(Duration.ofSeconds(30));

            awaitOutput("ready\nTERM\n");
            await().during(Duration.ofSeconds(1))
                    .untilAsserted(() ->
                            assertThat(directory.resolve("output")).content().isEqualTo("ready\nTERM\n"));
            Files.createFile(directory.resolve("finish"));
            group.onExit().join();
            assertThat(directory.resolve("output")).content().isEqualTo("ready\nTERM\ndrained\n");
        }
    }

    @Test
    void shouldPauseAndKillAnEngineThatOutlivesTheLeader() throws IOException {
        try (ProcessGroup group = startWrapper("exec perl parent.pl exit")) {
            group.terminate();
            awaitOutput("ready\nTERM\n");

            assertThat(group.pause()).isTrue();
            assertThat(group.kill()).isTrue();
            assertThat(group.isAlive()).isFalse();
            assertThat(directory.resolve("output")).content().isEqualTo("ready\nTERM\n");
        }
    }

    private ProcessGroup startWrapper(String wrapper) throws IOException {
        Files.writeString(directory.resolve("engine.pl"), ENGINE);
        Files.writeString(directory.resolve("parent.pl"), PARENT);
        ProcessGroup group = ProcessGroup.start(new ProcessSpec(
                List.of("sh", "-c", "exec 2>/dev/null; " + wrapper),
                ProcessSpec.createBaseEnvironment(),
                directory,
                directory.resolve("output"),
                1000));
        awaitOutput("ready\n");
        return group;
    }

    private void awaitOutput(String expected) {
        await().untilAsserted(
                        () -> assertThat(directory.resolve("output")).content().isEqualTo(expected));
    }
}
