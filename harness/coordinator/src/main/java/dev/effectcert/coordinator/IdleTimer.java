package dev.effectcert.coordinator;

import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.Optional;

/** Measures how long a run has had no task while no agent worked for another run either. */
final class IdleTimer {
    // Long enough for an agent's restart on a busy machine.
    private static final int OUTAGE_TIMEOUTS_WITHOUT_AGENT = 3;

    private final Duration outageTimeout;
    private Duration labIdleTime = Duration.ZERO;

    IdleTimer(Duration outageTimeout) {
        this.outageTimeout = outageTimeout;
    }

    /** {@code hasBusyAgent} is whether a responding agent has a task of any run. */
    void addInterval(Duration interval, boolean hasUnjudgedTask, boolean hasBusyAgent) {
        labIdleTime = hasUnjudgedTask || hasBusyAgent ? Duration.ZERO : labIdleTime.plus(interval);
    }

    /** Returns why a local run must end. A lab waits instead, since an agent can join it. */
    Optional<String> findAbortCause() {
        Duration timeout = outageTimeout.multipliedBy(OUTAGE_TIMEOUTS_WITHOUT_AGENT);
        return labIdleTime.compareTo(timeout) > 0
                ? Optional.of("no agent took a task within " + Durations.format(timeout))
                : Optional.empty();
    }
}
