package dev.effectcert.agent;

import dev.effectcert.agent.api.Progress.Failure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers an outage of an agent that holds only cells. One of {@code timeout} expires the harness's own waits in the cells, so the
 * agent must be dropped even if no coordinator was there to see it. Thread-safe.
 */
final class OutageDetector {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

    // As in the coordinator. A profile may have a barrierTimeout as short as SAMPLE_INTERVAL.
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

    private final int agentIndex;
    private final Duration timeout;
    private long lastSampleNs;
    private long lastPollNs;
    private @Nullable Failure failure;

    OutageDetector(int agentIndex, Duration timeout, long startNs) {
        this.agentIndex = agentIndex;
        this.timeout = Collections.max(List.of(timeout, MIN_TIMEOUT));
        lastSampleNs = startNs;
        lastPollNs = startNs;
    }

    /** {@code hasCellWork} is whether an experiment may have been running since the previous sample. */
    synchronized void recordSample(long nowNs, Duration witnessUnavailable, boolean hasCellWork) {
        Duration pause = Duration.ofNanos(nowNs - lastSampleNs);
        lastSampleNs = Math.max(lastSampleNs, nowNs);
        if (!hasCellWork || failure != null) {
            return;
        }
        if (pause.compareTo(timeout) >= 0) {
            failure = createFailure("did not run", pause);
        } else if (witnessUnavailable.compareTo(timeout) >= 0 && nowNs - lastPollNs > MAX_POLL_INTERVAL.toNanos()) {
            // A coordinator that polls decides this itself, since it knows whether the other agents share the outage.
            failure = createFailure("reached no witness majority", witnessUnavailable);
        }
    }

    /** Returns the first outage so far, if any. */
    synchronized @Nullable Failure recordPoll(long nowNs) {
        lastPollNs = nowNs;
        return failure;
    }

    private Failure createFailure(String problem, Duration duration) {
        return new Failure(
                Failure.Kind.HARNESS, "agent " + agentIndex + " " + problem + " for " + duration.toMillis() + " ms");
    }
}
