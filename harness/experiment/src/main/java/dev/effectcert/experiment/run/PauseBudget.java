package dev.effectcert.experiment.run;

import java.time.Duration;

/**
 * Says when to pause the services in search of a bypass. The pauses become rarer as their total nears a limit, so that
 * the services' own connections cannot end the search. Not thread-safe.
 */
final class PauseBudget {
    private static final Duration MAX_TOTAL_PAUSE = Duration.ofSeconds(10);
    /** A connection that ends with a reset is seen only by chance, and one pause may meet no further one. */
    private static final int PAUSES_PER_CONNECTION = 20;

    private long remainingNs = MAX_TOTAL_PAUSE.toNanos();
    private int duePauseCount;

    /** {@code hasNewConnection} is whether one that the proxy did not open has appeared since the last call. */
    boolean needsPause(boolean hasNewConnection) {
        if (hasNewConnection) {
            duePauseCount = PAUSES_PER_CONNECTION;
        }
        return duePauseCount > 0 && remainingNs > 0;
    }

    /** Returns the least time until the next pause. */
    Duration addPause(Duration pause) {
        duePauseCount--;
        double depletion = (double) MAX_TOTAL_PAUSE.toNanos() / remainingNs;
        remainingNs -= pause.toNanos();
        return Duration.ofNanos((long) (pause.toNanos() * depletion * depletion));
    }
}
