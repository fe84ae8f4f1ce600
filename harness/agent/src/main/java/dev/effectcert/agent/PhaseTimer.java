package dev.effectcert.agent;

import java.time.Duration;

/** Measures how long coordinators have polled one phase. Not thread-safe. */
final class PhaseTimer {
    private long lastPollNs;
    private long elapsedNs;

    PhaseTimer(long startNs) {
        lastPollNs = startNs;
    }

    /** Returns the time since {@code startNs}, less the interval that preceded each coordinator's first poll. */
    Duration recordPoll(long nowNs, boolean isFirstOfCoordinator) {
        if (!isFirstOfCoordinator) {
            elapsedNs += nowNs - lastPollNs;
        }
        lastPollNs = nowNs;
        return Duration.ofNanos(elapsedNs);
    }
}
