package dev.effectcert.experiment.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Sender;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the intervals in which a ready host sent nothing, not even a health response, and whether the machine starved it
 * meanwhile. Thread-safe.
 */
final class StallDetector {
    // An ordinary virtual machine loses up to 15% all the time, which explains no silence.
    private static final double MIN_STARVED_SHARE = 1.0 / 3;
    // A thread waits for a few time slices even on a machine with idle processors.
    private static final double MIN_STARVED_SHARE_OF_THRESHOLD = 0.2;

    private record Measurement(long startNs, LongSupplier waitMeter) {}

    private final Recorder recorder;
    private final long thresholdNs;
    private final Runnable starvationListener;
    private @Nullable Sender readySender;
    private long intervalStartNs;
    /** Null unless the current silence is suspiciously long. */
    private @Nullable Measurement measurement;

    /** {@code starvationListener} learns of each silence in which the host was starved, even of one below {@code threshold}. */
    StallDetector(Recorder recorder, Duration threshold, Runnable starvationListener) {
        this.starvationListener = starvationListener;
        this.recorder = recorder;
        thresholdNs = threshold.toNanos();
    }

    synchronized void startDetection(Sender sender) {
        readySender = sender;
        measurement = null;
        intervalStartNs = recorder.getTimeNs();
    }

    synchronized void noteTraffic(Sender sender) {
        if (sender.equals(readySender)) {
            Long starvedNs = measureStarvationNs();
            recordStall(starvedNs);
            intervalStartNs = recorder.getTimeNs();
            measurement = null;
            if (starvedNs != null) {
                starvationListener.run();
            }
        }
    }

    /** Measures the host's waits for a processor until it next sends, if it has been silent for {@code minSilence}. */
    void measureWaitsIfSilent(Duration minSilence, Supplier<LongSupplier> meterFactory) {
        if (needsMeasurement(minSilence)) {
            // This reads /proc, for which the event loops must not wait.
            LongSupplier waitMeter = meterFactory.get();
            synchronized (this) {
                if (needsMeasurement(minSilence)) {
                    measurement = new Measurement(recorder.getTimeNs(), waitMeter);
                }
            }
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
        recordStall(measureStarvationNs());
    }

    synchronized void stopDetection() {
        recordCurrentStall();
        readySender = null;
    }

    private void recordStall(@Nullable Long starvedNs) {
        long durationNs = recorder.getTimeNs() - intervalStartNs;
        if (readySender != null && durationNs > thresholdNs) {
            recorder.recordEvent(new HostStalled(readySender, durationNs, starvedNs));
            intervalStartNs += durationNs;
            measurement = null;
        }
    }

    private synchronized boolean needsMeasurement(Duration minSilence) {
        return measurement == null && measureSilence().compareTo(minSilence) >= 0;
    }

    private @Nullable Long measureStarvationNs() {
        if (measurement == null) {
            return null;
        }
        // The kernel accounts a wait when it ends, so it may have begun before this silence.
        long waitNs = Math.min(measurement.waitMeter().getAsLong(), recorder.getTimeNs() - intervalStartNs);
        double minWaitNs = Math.max(
                MIN_STARVED_SHARE * (recorder.getTimeNs() - measurement.startNs()),
                MIN_STARVED_SHARE_OF_THRESHOLD * thresholdNs);
        return waitNs >= minWaitNs ? waitNs : null;
    }
}
