package dev.effectcert.coordinator;

import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.Optional;

/** Measures how long a run has had no task, and tells a wait behind other runs from a lab without a working agent. */
final class IdleTimer {
    // Long enough for an agent's restart on a busy machine.
    private static final int OUTAGE_TIMEOUTS_WITHOUT_AGENT = 3;

    private final Duration outageTimeout;
    private Duration runIdleTime = Duration.ZERO;
    private Duration labIdleTime = Duration.ZERO;

    IdleTimer(Duration outageTimeout) {
        this.outageTimeout = outageTimeout;
    }

    /** {@code hasBusyAgent} is whether a responding agent has a task of any run. */
    void addInterval(Duration interval, boolean hasUnjudgedTask, boolean hasBusyAgent) {
        runIdleTime = hasUnjudgedTask ? Duration.ZERO : runIdleTime.plus(interval);
        labIdleTime = hasUnjudgedTask || hasBusyAgent ? Duration.ZERO : labIdleTime.plus(interval);
    }

    /** Returns why the run waits, once that has lasted for {@code outageTimeout}. */
    Optional<String> findProblem() {
        return Optional.of("no healthy agent has room for the run's next task")
                .filter(_ -> runIdleTime.compareTo(outageTimeout) > 0);
    }

    /** Returns why a local run must end. A lab waits instead, since an agent can join it. */
    Optional<String> findAbortCause() {
        Duration timeout = outageTimeout.multipliedBy(OUTAGE_TIMEOUTS_WITHOUT_AGENT);
        return labIdleTime.compareTo(timeout) > 0
                ? Optional.of("no agent took a task within " + Durations.format(timeout))
                : Optional.empty();
    }
}
