package dev.effectcert.lab.control;

import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels the runs that take far longer than their estimates promised. It adds up the intervals of one epoch, and reads no clock, so
 * that no outage or pause of the lab is charged to a run. Confined to one thread.
 */
final class RunTimeouts {
    private static final Logger LOG = LoggerFactory.getLogger(RunTimeouts.class);

    private final RunStore store;
    private final LabLimits limits;
    private final Map<String, Duration> runningTimesByRun = new HashMap<>();

    RunTimeouts(RunStore store, LabLimits limits) {
        this.store = store;
        this.limits = limits;
    }

    /** {@code isWorking} tells by a run's id whether it has had a task during {@code interval}. */
    void addInterval(Duration interval, Predicate<String> isWorking) {
        List<RunRecord> runs = store.listRuns(RunState.RUNNING)
                .filter(run -> !run.cancelRequested())
                .toList();
        runningTimesByRun.keySet().retainAll(runs.stream().map(RunRecord::getId).toList());
        for (RunRecord run : runs) {
            Duration timeout = TeamLimits.resolveLimits(limits, run.getTeam()).getRunTimeout();
            if (isWorking.test(run.getId())
                    && runningTimesByRun
                                    .merge(run.getId(), interval, Duration::plus)
                                    .compareTo(timeout)
                            > 0) {
                String canceller = "the lab, after " + Durations.format(timeout) + " (twice limits.runDuration)";
                LOG.warn("Run {} is cancelled by {}", run.getId(), canceller);
                store.cancelRun(run.getId(), canceller);
            }
        }
    }
}
