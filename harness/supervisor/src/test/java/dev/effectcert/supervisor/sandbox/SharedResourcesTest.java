package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedResourcesTest extends SandboxFixture {
    private static final long MIN_FREE_BYTES = 40 << 20;

    private final AtomicLong availableBytes = new AtomicLong(Long.MAX_VALUE);
    private final SharedResources resources = new SharedResources(
            new Machine() {
                @Override
                public long measureAvailableBytes() {
                    return availableBytes.get();
                }
            },
            20);
    private final SandboxFixture neighbor = new SandboxFixture() {};
    private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    private ProcessGroup heavyProcess;

    @BeforeEach
    void startTwoRuns() throws Exception {
        Isolation isolation = Isolation.createEnabled(IsolationConfig.DEFAULT, resources);
        neighbor.root = createDirectory("neighbor");
        neighbor.openSandbox(isolation);
        neighbor.sandbox.startMonitor(_ -> {}, _ -> {});
        openSandbox(isolation);
        sandbox.startMonitor(_ -> {}, failure::complete);
        heavyProcess = startScript("printf -v text %30000000s; head -c 48M /dev/urandom >$DATA/file; sleep 300; :");
        await().atMost(Duration.ofSeconds(50))
                .until(() -> ((NamespaceSandbox) sandbox).getMonitor().getDataMib() >= 48);
    }

    @AfterEach
    void closeNeighbor() {
        neighbor.closeSandbox();
    }

    @Test
    void shouldStopOnlyTheHeaviestRunWhenMemoryRunsOut() throws Exception {
        assertThat(failure).isNotDone();
        availableBytes.set(10 << 20);

        assertThat(failure.get()).hasMessageContaining("10 MiB of memory available");
        assertOnlyNeighborRuns();
    }

    /** As with the buffers of PostgreSQL, each of the neighbor's 40 processes maps the same 5 MB. */
    @Test
    void shouldCountSharedMemoryOnceWhenItChoosesTheRunToStop() throws Exception {
        neighbor.startScript(
                "printf -v text %5000000s; for i in {1..40}; do (sleep 300; :) & done; touch $DATA/started; wait");
        await().atMost(Duration.ofSeconds(50))
                .until(() -> Files.exists(neighbor.root.resolve("data/process/started"))
                        && ((NamespaceSandbox) neighbor.sandbox).getMonitor().measureMemoryMib(Long.MAX_VALUE) >= 190);

        availableBytes.set(10 << 20);

        assertThat(failure.get()).hasMessageContaining("10 MiB of memory available");
        assertThat(neighbor.runScript("echo running")).isEqualTo("running\n");
    }

    @Test
    void shouldStopABusyRunUnlessItIsAlone() throws Exception {
        resources.stopBusyRun((NamespaceSandbox) sandbox);
        resources.stopBusyRun((NamespaceSandbox) neighbor.sandbox);

        assertThat(failure.get()).hasMessageContaining("never sleep");
        assertOnlyNeighborRuns();
    }

    @Test
    void shouldNotStopABusyRunWhileItsProcessesStart() {
        boolean isStopped = sandbox.trackStart(() -> {
            resources.stopBusyRun((NamespaceSandbox) sandbox);
            return failure.isDone();
        });

        assertThat(isStopped).isFalse();
    }

    @Test
    void shouldDeleteTheDataOfOnlyTheHeaviestRunWhenTheDiskFills() throws Exception {
        assertThat(resources.reclaimDiskSpace(() -> MIN_FREE_BYTES, MIN_FREE_BYTES))
                .isFalse();
        assertThat(failure).isNotDone();

        assertThat(reclaimDiskSpace(MIN_FREE_BYTES - 1)).isTrue();
        assertThat(failure.get()).hasMessageContaining("free bytes");
        assertOnlyNeighborRuns();
    }

    /** They must not continue once a write can have failed, so only a quota for each run would fix this. */
    @Test
    void knownIssueAllocationOfTheWholeDiskEndsOtherRuns() {
        assertThatThrownBy(() -> assertThat(reclaimDiskSpace(0))
                        .as("other runs continue")
                        .isTrue())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("other runs continue");
    }

    private boolean reclaimDiskSpace(long freeBytes) {
        return resources.reclaimDiskSpace(
                () -> freeBytes + (Files.exists(root.resolve("data/process/file")) ? 0 : 48 << 20), MIN_FREE_BYTES);
    }

    private void assertOnlyNeighborRuns() throws Exception {
        heavyProcess.onExit().get();
        resources.checkMemory();
        assertThat(neighbor.runScript("echo running")).isEqualTo("running\n");
    }
}
