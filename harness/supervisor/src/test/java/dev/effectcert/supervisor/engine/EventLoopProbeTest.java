package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.supervisor.task.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventLoopProbeTest {
    private static final Duration THRESHOLD = Duration.ofMillis(100);

    private final FakeRecorder recorder = new FakeRecorder();

    @ParameterizedTest
    @CsvSource({"PT3S, true", "PT0.1S, false"})
    void shouldRecordDelayOfOneEventLoopOnlyAboveThreshold(Duration delay, boolean isStall) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (ScheduledThreadPoolExecutor idleLoop = new ScheduledThreadPoolExecutor(1);
                ScheduledThreadPoolExecutor blockedLoop = new ScheduledThreadPoolExecutor(1);
                TaskScope tasks = new TaskScope(Throwable::printStackTrace)) {
            blockedLoop.execute(release::join);
            try {
                await().until(() -> blockedLoop.getQueue().isEmpty());
                tasks.startTask(() -> EventLoopProbe.recordStalls(List.of(idleLoop, blockedLoop), THRESHOLD, recorder));
                await().until(() -> !blockedLoop.getQueue().isEmpty());
                recorder.timeNs = delay.toNanos();
            } finally {
                release.complete(true);
            }
            // The blocking task, the delayed probe and a later one.
            await().until(() -> blockedLoop.getCompletedTaskCount() >= 3);
        }

        assertThat(recorder.events).isEqualTo(isStall ? List.of(new AgentStalled(delay.toNanos())) : List.of());
    }
}
