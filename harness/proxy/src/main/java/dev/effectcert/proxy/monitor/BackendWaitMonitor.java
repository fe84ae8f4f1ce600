package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.MemberEvent.BackendDelayed;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/** Records the periods in which a member waits for another service. No host waits for a server that pushes. Thread-safe. */
public final class BackendWaitMonitor {
    private final Recorder recorder;
    private final long thresholdNs;
    private final Executor delayedExecutor;

    /** Oldest first. */
    private final SequencedMap<Object, Long> startTimesByConnection = new LinkedHashMap<>();

    private long recordedUntilNs = Long.MIN_VALUE;
    private boolean isCheckScheduled;
    private boolean isStopped;

    /** {@code delayedExecutor} runs each task after {@code threshold}, which is the shortest wait that is recorded. */
    public BackendWaitMonitor(Recorder recorder, Duration threshold, Executor delayedExecutor) {
        this.recorder = recorder;
        this.delayedExecutor = delayedExecutor;
        thresholdNs = threshold.toNanos();
    }

    public synchronized void stopMonitoring() {
        isStopped = true;
    }

    synchronized void startWait(Object connection) {
        startTimesByConnection.putIfAbsent(connection, recorder.getTimeNs());
        scheduleCheck();
    }

    synchronized void endWait(Object connection) {
        Long startNs = startTimesByConnection.remove(connection);
        // The next check covers this wait if an older one is still open.
        if (startNs != null
                && (startTimesByConnection.isEmpty()
                        || startNs < startTimesByConnection.firstEntry().getValue())) {
            recordWait(startNs);
        }
    }

    /** A wait is on record while it lasts, since a repeat can come before its end. */
    private synchronized void checkOpenWaits() {
        isCheckScheduled = false;
        if (!startTimesByConnection.isEmpty()) {
            recordWait(startTimesByConnection.firstEntry().getValue());
            scheduleCheck();
        }
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !isStopped) {
            isCheckScheduled = true;
            delayedExecutor.execute(this::checkOpenWaits);
        }
    }

    /** A busy server ends many slow requests at once, so the records are at least a tenth of the threshold apart. */
    private void recordWait(long startNs) {
        long nowNs = recorder.getTimeNs();
        if (!isStopped && nowNs - startNs >= thresholdNs && recordedUntilNs <= nowNs - thresholdNs / 10) {
            recordedUntilNs = nowNs;
            recorder.recordEvent(new BackendDelayed(nowNs - startNs));
        }
    }
}
