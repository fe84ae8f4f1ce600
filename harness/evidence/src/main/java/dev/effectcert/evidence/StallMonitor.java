package dev.effectcert.evidence;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Records the periods in which an event loop read nothing, GC pauses included. Confined to that event loop. */
public final class StallMonitor {
    private static final int CHECKS_PER_THRESHOLD = 10;

    private final long thresholdNs;
    private final Consumer<Event> recorder;
    private final LongSupplier clock;
    private long lastReadingNs;

    /** The last stall that was too short to record by itself. */
    private long shortStallStartNs;

    private long shortStallEndNs;
    private boolean isReadingPaused;
    private volatile @Nullable Future<?> checks;

    public StallMonitor(Duration threshold, Consumer<Event> recorder) {
        this(threshold, recorder, System::nanoTime);
    }

    StallMonitor(Duration threshold, Consumer<Event> recorder, LongSupplier clock) {
        thresholdNs = threshold.toNanos();
        this.recorder = recorder;
        this.clock = clock;
        lastReadingNs = clock.getAsLong();
        shortStallEndNs = lastReadingNs - thresholdNs;
    }

    /** Checks {@code eventLoop} until it shuts down, or until {@link #stopMonitoring}. */
    public void monitorEventLoop(ScheduledExecutorService eventLoop) {
        checks = TimerAlignment.schedulePeriodicTask(
                eventLoop, this::checkEventLoop, Duration.ofNanos(thresholdNs / CHECKS_PER_THRESHOLD));
    }

    public void stopMonitoring() {
        if (checks != null) {
            checks.cancel(false);
        }
    }

    public boolean isReadingPaused() {
        return isReadingPaused;
    }

    public void setReadingPaused(boolean isPaused) {
        recordStall();
        isReadingPaused = isPaused;
    }

    /** Back-pressure is recorded however short it is, because its delay adds to that of the ack. */
    public void recordStall() {
        long nowNs = clock.getAsLong();
        if (isReadingPaused || nowNs - lastReadingNs > thresholdNs) {
            recorder.accept(new AgentStalled(nowNs - lastReadingNs));
        } else if (nowNs - lastReadingNs > thresholdNs / 2) {
            // A request can wait through one stall and its reply through the next, so two in a row count as one.
            if (lastReadingNs - shortStallEndNs < thresholdNs / 2) {
                recorder.accept(new AgentStalled(nowNs - shortStallStartNs));
            }
            shortStallStartNs = lastReadingNs;
            shortStallEndNs = nowNs;
        }
        lastReadingNs = nowNs;
    }

    private void checkEventLoop() {
        if (!isReadingPaused) {
            recordStall();
        }
    }
}
