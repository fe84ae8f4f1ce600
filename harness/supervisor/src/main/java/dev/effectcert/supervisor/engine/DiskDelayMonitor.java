package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.DiskDelayed;
import java.time.Duration;

/** Records the periods in which the test writes to a disk were slow, although none of them stalled. Not thread-safe. */
final class DiskDelayMonitor {
    /** Each record costs every task of the agent a sync, perhaps on this disk. */
    static final int WRITES_PER_RECORD = 4;

    /** A healthy disk has single writes of this share of the threshold, but no such average. */
    private static final int DELAYS_PER_THRESHOLD = 10;

    private final long minDelayNs;
    private final Recorder recorder;
    private long startNs;
    private long delayNs;
    private int writeCount;

    DiskDelayMonitor(Duration stallThreshold, Recorder recorder) {
        minDelayNs = WRITES_PER_RECORD * stallThreshold.toNanos() / DELAYS_PER_THRESHOLD;
        this.recorder = recorder;
        startNs = recorder.getTimeNs();
    }

    void addWrite(long durationNs) {
        delayNs += durationNs;
        if (++writeCount == WRITES_PER_RECORD) {
            long nowNs = recorder.getTimeNs();
            if (delayNs >= minDelayNs) {
                recorder.recordEvent(new DiskDelayed(nowNs - startNs, delayNs));
            }
            startNs = nowNs;
            delayNs = 0;
            writeCount = 0;
        }
    }
}
