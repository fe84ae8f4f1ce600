package dev.effectcert.supervisor.namespace;

import static dev.effectcert.supervisor.namespace.SpareSockets.MAX_BATCH_SIZE;
import static dev.effectcert.supervisor.namespace.SpareSockets.MAX_IDLE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SpareSocketsTest {
    private static final int LARGE_BURST_SIZE = 100;

    private final FakeProvider provider = new FakeProvider();
    private final Queue<Runnable> refills = new ArrayDeque<>();
    private final Queue<Runnable> idleChecks = new ArrayDeque<>();
    private final SpareSockets sockets = new SpareSockets(provider, this::scheduleTask, () -> this.descriptorUsage);
    private double descriptorUsage;

    @Test
    void shouldServeSingleRequestsWithoutAWaitBeforeAndAfterARelease() throws IOException {
        assertThat(countWaitsInBurst(1)).isOne();

        for (int requestCount = 1; requestCount < 10; requestCount++) {
            for (int request = 0; request < requestCount; request++) {
                assertThat(countWaitsInBurst(1)).isZero();
            }
            passIdlePeriod();
            assertThat(provider.spareSockets).hasSize(2);
        }
        assertThat(countWaitsInBurst(2)).isZero();
    }

    @Test
    void shouldGrowUpToTheLimitAndKeepItsSocketsWhileInUse() throws IOException {
        countWaitsInBurst(LARGE_BURST_SIZE);

        for (int round = 0; round < 5; round++) {
            idleChecks.remove().run();
            assertThat(provider.spareSockets).hasSizeBetween(MAX_BATCH_SIZE / 2, MAX_BATCH_SIZE * 3 / 2);
            assertThat(countWaitsInBurst(MAX_BATCH_SIZE / 2)).isZero();
            assertThat(idleChecks).hasSize(1);
        }
    }

    @Test
    void shouldReleaseAnIdleBatchAndRestoreItInTheBackground() throws IOException {
        countWaitsInBurst(LARGE_BURST_SIZE);

        for (int round = 0; round < 2; round++) {
            passIdlePeriod();
            assertThat(provider.spareSockets).hasSize(MAX_IDLE_COUNT);
            assertThat(countWaitsInBurst(MAX_IDLE_COUNT)).isZero();
            assertThat(countWaitsInBurst(MAX_BATCH_SIZE)).isZero();
        }
    }

    @Test
    void shouldShrinkItsBatchToOneSocketWhileDescriptorsAreScarce() throws IOException {
        countWaitsInBurst(LARGE_BURST_SIZE);
        descriptorUsage = SpareSockets.SCARCE_DESCRIPTOR_USAGE;

        idleChecks.remove().run();
        assertThat(provider.spareSockets).hasSize(1);

        for (int request = 0; request < 10; request++) {
            assertThat(countWaitsInBurst(1)).isZero();
            assertThat(provider.spareSockets).hasSizeBetween(1, 2);
        }
        assertThat(countWaitsInBurst(MAX_BATCH_SIZE)).isBetween(1, 4);
    }

    @Test
    void shouldCloseEverySocketIfItIsClosedDuringARefill() throws IOException {
        countWaitsInBurst(1);
        provider.onOpen = sockets::close;

        countWaitsInBurst(2);
        passIdlePeriod();

        assertThat(provider.spareSockets).isEmpty();
        assertThatThrownBy(sockets::takeSocket).hasMessage("the network namespace is closed");
    }

    private void scheduleTask(Runnable task, Duration delay) {
        (delay.isZero() ? refills : idleChecks).add(task);
    }

    /** The background refill runs only after the burst. */
    private int countWaitsInBurst(int size) throws IOException {
        provider.callCount = 0;
        for (int index = 0; index < size; index++) {
            assertThat(provider.spareSockets.remove(sockets.takeSocket())).isTrue();
        }
        int waitCount = provider.callCount;
        runTasks(refills);
        return waitCount;
    }

    private void passIdlePeriod() {
        runTasks(idleChecks);
    }

    private static void runTasks(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private static final class FakeProvider implements SpareSockets.Provider {
        final Set<Integer> spareSockets = new HashSet<>();
        int callCount;
        Runnable onOpen = () -> {};
        private int nextSocket;

        @Override
        public void openSockets(int count, Collection<Integer> sockets) {
            callCount++;
            onOpen.run();
            for (int index = 0; index < count; index++) {
                spareSockets.add(nextSocket);
                sockets.add(nextSocket++);
            }
        }

        @Override
        public void closeSocket(int socket) {
            assertThat(spareSockets.remove(socket)).isTrue();
        }
    }
}
