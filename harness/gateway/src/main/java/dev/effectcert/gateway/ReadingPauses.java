package dev.effectcert.gateway;

import java.util.function.LongConsumer;

/**
 * Measures how long requests can have waited unread on one connection. Each read takes only a part of a backlog, so
 * pauses in quick succession count as one. Confined to the connection's {@link ConnectionLoop}.
 */
final class ReadingPauses {
    private static final int GAPS_PER_THRESHOLD = 10;

    private final long thresholdNs;
    private final LongConsumer durationRecorder;
    private boolean isPaused;
    private boolean hasPaused;
    private long startNs;
    private long endNs;
    private long lastRecordNs;

    /** {@code durationRecorder} receives the length so far of a pause that exceeds {@code thresholdNs}. */
    ReadingPauses(long thresholdNs, LongConsumer durationRecorder) {
        this.thresholdNs = thresholdNs;
        this.durationRecorder = durationRecorder;
    }

    boolean isPaused() {
        return isPaused;
    }

    long getStartNs() {
        return startNs;
    }

    void setPaused(boolean paused, long nowNs) {
        long maxGapNs = thresholdNs / GAPS_PER_THRESHOLD;
        if (isPaused) {
            // Each record reaches the end of the backlog so far, within one gap.
            if (nowNs - startNs > thresholdNs && nowNs - lastRecordNs > maxGapNs) {
                durationRecorder.accept(nowNs - startNs);
                lastRecordNs = nowNs;
            }
            endNs = nowNs;
        } else if (paused && (!hasPaused || nowNs - endNs > maxGapNs)) {
            hasPaused = true;
            startNs = nowNs;
            lastRecordNs = nowNs;
        }
        isPaused = paused;
    }
}
