package dev.effectcert.experiment.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Sender;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Records the intervals in which a ready host sent nothing, not even a health response. Thread-safe. */
final class StallDetector {
    private final Recorder recorder;
    private final long thresholdNs;
    private @Nullable Sender readySender;
    private long intervalStartNs;

    StallDetector(Recorder recorder, Duration threshold) {
        this.recorder = recorder;
        thresholdNs = threshold.toNanos();
    }

    synchronized void startDetection(Sender sender) {
        readySender = sender;
        intervalStartNs = recorder.getTimeNs();
    }

    synchronized void noteTraffic(Sender sender) {
        if (sender.equals(readySender)) {
            recordCurrentStall();
            intervalStartNs = recorder.getTimeNs();
        }
    }

    /** Returns how long the host has sent nothing, since the last recorded stall. */
    synchronized Duration measureSilence() {
        return Duration.ofNanos(recorder.getTimeNs() - intervalStartNs);
    }

    /** Returns a time before which every stall is on record. */
    synchronized long findCompleteNs() {
        return readySender == null ? recorder.getTimeNs() : intervalStartNs;
    }

    synchronized void recordCurrentStall() {
        long durationNs = recorder.getTimeNs() - intervalStartNs;
        if (readySender != null && durationNs > thresholdNs) {
            recorder.recordEvent(new HostStalled(readySender, durationNs));
            intervalStartNs += durationNs;
        }
    }

    synchronized void stopDetection() {
        recordCurrentStall();
        readySender = null;
    }
}
