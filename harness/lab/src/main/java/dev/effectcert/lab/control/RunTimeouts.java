package dev.effectcert.lab.control;

import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.RunningTimes;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels the runs that take far longer than their estimates promised. It adds up intervals, and reads no clock, so that no outage or
 * pause of the lab is charged to a run. Confined to one thread.
 */
final class RunTimeouts {
    private static final Logger LOG = LoggerFactory.getLogger(RunTimeouts.class);

    // Bounds what a takeover forgets.
    private static final Duration STORE_INTERVAL = Duration.ofSeconds(10);

    private final RegistrySession session;
    private final RunStore store;
    private final LabLimits limits;
    private final Map<String, Duration> runningTimesByRun = new HashMap<>();
    private boolean isLoaded;
    private Duration unstoredTime = Duration.ZERO;

    RunTimeouts(RegistrySession session, RunStore store, LabLimits limits) {
        this.session = session;
        this.store = store;
        this.limits = limits;
    }

    /** {@code timeShares} gives for a run's id the part of {@code interval}, from 0 to 1, in which it has not been waiting. */
    void addInterval(Duration interval, ToDoubleFunction<String> timeShares) {
        if (!isLoaded) {
            runningTimesByRun.putAll(RunningTimes.loadTimes(session).timesByRun());
            isLoaded = true;
        }
        List<RunRecord> runs = store.listRuns(RunState.RUNNING)
                .filter(run -> !run.cancelRequested())
                .toList();
        runningTimesByRun.keySet().retainAll(runs.stream().map(RunRecord::getId).toList());
        Duration longestCharge = Duration.ZERO;
        for (RunRecord run : runs) {
            Duration charge = Duration.ofNanos((long) (interval.toNanos() * timeShares.applyAsDouble(run.getId())));
            longestCharge = Collections.max(List.of(longestCharge, charge));
            Duration timeout = TeamLimits.resolveLimits(limits, run.getTeam()).getRunTimeout();
            if (runningTimesByRun.merge(run.getId(), charge, Duration::plus).compareTo(timeout) > 0) {
                String canceller = "the lab, after " + Durations.format(timeout) + " (twice limits.runDuration)";
                LOG.warn("Run {} is cancelled by {}", run.getId(), canceller);
                store.cancelRun(run.getId(), canceller);
            }
        }
        unstoredTime = unstoredTime.plus(longestCharge);
        if (unstoredTime.compareTo(STORE_INTERVAL) >= 0) {
            new RunningTimes(runningTimesByRun).storeTimes(session);
            unstoredTime = Duration.ZERO;
        }
    }
}
