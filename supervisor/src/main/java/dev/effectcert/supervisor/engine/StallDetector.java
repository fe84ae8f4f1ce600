package dev.effectcert.supervisor.engine;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Sender;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Records the intervals in which no health check proves that a ready host was responsive. Thread-safe. */
public final class StallDetector {
    private final Recorder recorder;
    private final long thresholdNs;
    private @Nullable Sender readySender;
    private long intervalStartNs;

    public StallDetector(Recorder recorder, Duration threshold) {
        this.recorder = recorder;
        thresholdNs = threshold.toNanos();
    }

    public synchronized void startDetection(Sender sender) {
        readySender = sender;
        intervalStartNs = recorder.getTimeNs();
    }

    /** The host answered at an unknown time after {@code sentNs}, so the next interval is measured from there. */
    public synchronized void noteHealthyCheck(Sender sender, long sentNs) {
        if (sender.equals(readySender)) {
            recordCurrentStall();
            intervalStartNs = Math.max(sentNs, intervalStartNs);
        }
    }

    public synchronized void recordCurrentStall() {
        long durationNs = recorder.getTimeNs() - intervalStartNs;
        if (readySender != null && durationNs > thresholdNs) {
            recorder.recordEvent(new HostStalled(readySender, durationNs));
            intervalStartNs += durationNs;
        }
    }

    public synchronized void stopDetection() {
        recordCurrentStall();
        readySender = null;
    }
}
