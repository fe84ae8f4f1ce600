package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatewayAcceptTest extends GatewayFixture {
    private static final int CONNECTIONS_PER_LOOP = 20;

    private final CompletableFuture<EventExecutor> blockedLoop = new CompletableFuture<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final CompletableFuture<Long> attemptCount = new CompletableFuture<>();

    /** Time in the accept queue is not recorded, so it must not exceed an iteration, whose delay is recorded. */
    @Test
    void shouldAcceptWholeBacklogInOneIteration() throws IOException {
        startGateway(new GatewayHooks() {
            @Override
            public void onAttemptAcked(Attempt attempt) {
                if (blockedLoop.complete(ThreadExecutorMap.currentExecutor())) {
                    release.join();
                    countAttemptsAfter(5);
                }
            }
        });
        // The last connection of each round goes to the loop that also accepts.
        for (int index = 1; index < connectionLoopCount; index++) {
            openClient();
        }
        openClient().sendBytes(formatAttempt("blocking"));
        blockedLoop.join();
        for (int index = 0; index < CONNECTIONS_PER_LOOP * connectionLoopCount; index++) {
            openClient().sendBytes(formatAttempt("queued"));
        }

        release.complete(null);

        assertThat(attemptCount.join()).isGreaterThan(CONNECTIONS_PER_LOOP);
    }

    private void countAttemptsAfter(int iterationCount) {
        if (iterationCount == 0) {
            attemptCount.complete(gateway.getCounters().attemptCount());
        } else {
            // A tail task runs once the iteration's other tasks have ended, so its own task waits for the next poll.
            var loop = (SingleThreadEventLoop) blockedLoop.join();
            loop.executeAfterEventLoopIteration(() -> loop.execute(() -> countAttemptsAfter(iterationCount - 1)));
        }
    }
}
