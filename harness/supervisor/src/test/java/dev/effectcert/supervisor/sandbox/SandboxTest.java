package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SandboxTest extends SandboxFixture {
    @Test
    void shouldHideOtherFilesAndProcesses() throws Exception {
        Path secret = Files.writeString(root.resolve("secret"), "secret content");
        Process outsider = new ProcessBuilder("sleep", "300").start();
        try {
            openSandbox("{}");
            assertThat(runScript("""
                    cat %s && echo read file
                    cat /proc/%d/cmdline && echo read process
                    kill %2$d && echo signalled process
                    touch file && echo wrote build
                    touch /file && echo wrote root
                    test -d /proc/1/fd || echo init is missing
                    for descriptor in /proc/1/fd/{0,1,2} /proc/1/fd/*; do
                      readlink "$descriptor" && echo resolved "$descriptor"
                      true <"$descriptor" && echo opened "$descriptor" for reading
                      true >>"$descriptor" && echo opened "$descriptor" for writing
                    done
                    cat /proc/1/environ && echo read the environment of init
                    true </proc/1/mem && echo opened the memory of init
                    touch "$DATA/file" "$LOGS/file" /tmp/file /dev/shm/file && id -un
                    grep -E '^(CapEff|NoNewPrivs)' /proc/self/status
                    """.formatted(secret, outsider.pid())))
                    .isEqualTo("engine\nCapEff:\t0000000000000000\nNoNewPrivs:\t1\n");
            assertThat(outsider.isAlive()).isTrue();
        } finally {
            outsider.destroyForcibly();
        }
    }

    @Test
    void shouldOfferNoKernelKeyring() throws Exception {
        openSandbox("{}");
        int keyctlCall = System.getProperty("os.arch").equals("aarch64") ? 219 : 250;

        // KEYCTL_GET_KEYRING_ID of the session keyring, which the agent and all its runs would share.
        assertThat(runScript("perl -e 'print syscall(%d, 0, -3, 0), \" $!\"'".formatted(keyctlCall)))
                .isEqualTo("-1 Function not implemented");
    }

    @Test
    void shouldApplyTheEnvironmentOnlyToTheCommand() throws Exception {
        openSandbox("{}");
        ProcessGroup group = startScript("printf %s \"$TEXT\"; exec sleep 300");
        awaitOutput("two  words\n'${HOME}' \\c #");

        assertThat(Path.of("/proc/" + group.getPid(), "environ"))
                .content()
                .doesNotStartWith("TEXT=")
                .doesNotContain("\0TEXT=");
        assertThat(Path.of("/proc/" + group.getPid(), "cmdline")).content().doesNotContain("words");
    }

    @ParameterizedTest
    @CsvSource({"exit 7, 7", "kill -KILL $$, 137", "kill -TERM $$, 143", "exec missing-command, 127"})
    void shouldReportTheExitCode(String script, int expectedExitCode) throws Exception {
        openSandbox("{}");
        assertThat(startScript(script).onExit().get()).isEqualTo(expectedExitCode);
    }

    @Test
    void shouldLetASignalHandlerFinishAfterSigterm() throws Exception {
        openSandbox("{}");
        ProcessGroup group = startScript("trap 'sleep 0.3; exit 5' TERM; sleep 300 & echo ready; wait");
        awaitOutput("ready\n");
        group.terminate();
        assertThat(group.onExit().get()).isEqualTo(5);
    }

    @Test
    void shouldLetAProcessBehindAWrapperDrain() throws Exception {
        openSandbox("{}");
        ProcessGroup group = startScript("""
                perl -e '$| = 1; $SIG{TERM} = sub { sleep 1; print "drained\\n"; exit }; print "ready\\n"; sleep 300'; :
                """);
        awaitOutput("ready\n");
        group.terminate();
        group.onExit().get();
        assertThat(root.resolve("output")).content().isEqualTo("ready\ndrained\n");
    }

    @Test
    void shouldPauseResumeAndKillADaemonizedProcess() throws Exception {
        openSandbox("{}");
        ProcessGroup group = startScript("(env -i setsid sleep 300 & echo $! >/tmp/pid); echo ready; sleep 300");
        awaitOutput("ready\n");
        String printState = "cut -d ' ' -f 3 /proc/$(</tmp/pid)/stat";

        assertThat(group.pause()).isTrue();
        assertThat(runScript(printState)).isEqualTo("T\n");
        group.resume();
        await().until(() -> runScript(printState).equals("S\n"));
        assertThat(group.kill()).isTrue();
        assertThat(group.onExit().get()).isEqualTo(137);
        await().until(() -> runScript(printState).isEmpty());
    }

    @Test
    void shouldKillAnUntraceableProcessWhenClosed() throws Exception {
        openSandbox("{}");
        startScript("(exec 3>\"$DATA/lock\"; flock 3; env -i setsid sleep 300 >/dev/null &) ; echo ready; sleep 300");
        awaitOutput("ready\n");
        ProcessBuilder tryLock = new ProcessBuilder(
                "flock", "--nonblock", root.resolve("data/process/lock").toString(), "true");
        assertThat(tryLock.start().waitFor()).isOne();

        sandbox.close();
        assertThat(tryLock.start().waitFor()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            memoryMib ! for i in 1 2 3 4; do (printf -v text %10000000s; sleep 300; :) & done
            logMib    ! head -c 40M /dev/zero >$LOGS/file
            logMib    ! truncate -s 40M $LOGS/file
            logMib    ! touch $LOGS/{1..8000}
            dataMib   ! head -c 20M /dev/zero | tee $DATA/file >/tmp/file
            dataMib   ! exec 3>$DATA/file; rm $DATA/file; head -c 40M /dev/zero >&3
            dataMib   ! touch $DATA/file; fallocate --keep-size --length 40M $DATA/file
            threads   ! for i in {1..35}; do sleep 300 & done
            openFiles ! for i in {1..35}; do exec {descriptor}</dev/null; done
            """)
    void shouldReportTheExceededLimit(String limit, String script) throws Exception {
        openSandbox("{\"" + limit + "\": 30}");
        CompletableFuture<LimitExceeded> event = new CompletableFuture<>();
        sandbox.startMonitor(event::complete, event::completeExceptionally);
        startScript(script + "; sleep 300");
        assertThat(event.get().limit()).isEqualTo(limit);
    }

    @Test
    void shouldKeepManyBusyThreadsOnHalfOfTheProcessors() throws Exception {
        openSandbox("{}");
        int processorCount = Integer.parseInt(runScript("nproc").strip());
        ProcessGroup group = startScript("""
                for i in 1 2; do (until [[ -e /tmp/stop ]]; do :; done; exec sleep 300) & done
                echo $! >/tmp/busy; echo $$ >/tmp/idle; echo ready; wait
                """);
        awaitOutput("ready\n");
        long memberPid = ProcessHandle.of(group.getPid())
                .orElseThrow()
                .children()
                .findFirst()
                .orElseThrow()
                .pid();
        BusyThreadLimiter limiter = new BusyThreadLimiter(memberPid, 1);

        await().atMost(Duration.ofSeconds(50))
                .until(() -> countAllowedProcessors(limiter, "busy") == Math.ceilDiv(processorCount, 2));
        await().atMost(Duration.ofSeconds(50)).until(limiter::updateAffinities);
        assertThat(countAllowedProcessors(limiter, "idle")).isEqualTo(processorCount);

        runScript("touch /tmp/stop");
        await().atMost(Duration.ofSeconds(50)).until(() -> countAllowedProcessors(limiter, "busy") == processorCount);
    }

    /** Until its processes are ready, a run is not stopped, and each of its sessions weighs as much as another run's host. */
    @Test
    void knownIssueBusyThreadsKeepTheirPriority() throws Exception {
        openSandbox("{}");
        ProcessGroup group =
                startScript("for i in 1 2; do (while :; do :; done) & done; echo $! >/tmp/busy; echo ready; wait");
        awaitOutput("ready\n");
        ProcessHandle member = ProcessHandle.of(group.getPid())
                .orElseThrow()
                .children()
                .findFirst()
                .orElseThrow();
        await().atMost(Duration.ofSeconds(50)).until(new BusyThreadLimiter(member.pid(), 1)::updateAffinities);

        String niceValues = runScript("cd /proc/$(</tmp/busy); cut -d ' ' -f 19 stat; grep -o 'nice.*' autogroup");

        assertThat(niceValues).isNotEmpty();
        assertThatThrownBy(() -> assertThat(niceValues).as("nice values").containsPattern("[1-9]"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("nice values");
    }

    private int countAllowedProcessors(BusyThreadLimiter limiter, String pidFile) throws Exception {
        limiter.updateAffinities();
        String mask = runScript("sed -n 's/Cpus_allowed://p' /proc/$(</tmp/%s)/status".formatted(pidFile));
        return new BigInteger(mask.replaceAll("\\W", ""), 16).bitCount();
    }

    @Test
    void shouldCountOnlyTheAllocatedBlocksOfSparseData() throws Exception {
        openSandbox("{}");
        runScript("head -c 3M /dev/urandom >$DATA/file; truncate -s 2G $DATA/file");

        assertThat(DiskUsage.measureMib(List.of(root.resolve("data")), 100, false))
                .isBetween(3L, 5L);
    }

    @Test
    void shouldLetAProcessOpenItsOutputByName() throws Exception {
        openSandbox("{}");
        startCommand(null, "sh", "-c", "echo first >/dev/stdout; echo second >/dev/stderr")
                .onExit()
                .get();

        assertThat(root.resolve("output")).content().isEqualTo("first\nsecond\n");
    }

    @Test
    void shouldRefuseAConfigThatExposesTheLabOrHasAnInvalidLimit() {
        assertThatThrownBy(() -> openSandbox("{\"readOnlyPaths\": [\"" + root + "\"]}"))
                .hasMessageContaining("overlaps the lab's " + root);
        assertThatThrownBy(() -> openSandbox("{\"logMib\": 0}"))
                .hasMessageContaining("isolation.logMib: must be positive");
    }

    @Test
    void shouldStartProcessesIfTheDefaultThreadLimitExceedsThatOfTheMachine() throws Exception {
        openSandbox("{}", List.of(), 100_000);

        assertThat(runScript("echo started")).isEqualTo("started\n");
    }

    @Test
    void shouldKeepTheThreadLimitBelowThatOfTheMachine() {
        ResourceLimits limits = IsolationConfig.DEFAULT.resolveLimits(200, 31_000);
        assertThat(limits.threads()).isEqualTo(15_500);
        assertThat(limits.kernelThreads()).isEqualTo(31_000);

        IsolationConfig config = new IsolationConfig(true, null, null, null, 31_000, null, null, null, null);
        assertThatThrownBy(() -> config.resolveLimits(1, 31_000)).hasMessageContainingAll("isolation.threads", "31000");
    }
}
