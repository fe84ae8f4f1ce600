package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;

/**
 * Records delays on the agent's side of its calls to hosts, which would otherwise appear only as stalls of those hosts.
 * Like a call, each probe goes from a virtual thread to an event loop and back.
 */
public final class EventLoopProbe {
    private static final int PROBES_PER_THRESHOLD = 10;

    private EventLoopProbe() {}

    /** Probes {@code eventLoops} until the calling thread is interrupted. */
    public static void recordStalls(List<? extends ExecutorService> eventLoops, Duration threshold, Recorder recorder) {
        long startNs = recorder.getTimeNs();
        while (true) {
            Waits.sleepFor(threshold.dividedBy(PROBES_PER_THRESHOLD));
            awaitEventLoops(eventLoops);
            long durationNs = recorder.getTimeNs() - startNs;
            if (durationNs > threshold.toNanos()) {
                recorder.recordEvent(new AgentStalled(durationNs));
            }
            startNs += durationNs;
        }
    }

    /** Blocks until each of {@code eventLoops} has run a new task. */
    public static void awaitEventLoops(List<? extends ExecutorService> eventLoops) {
        eventLoops.stream()
                .map(eventLoop -> eventLoop.submit(() -> true))
                .toList()
                .forEach(Waits::awaitResult);
    }
}
