package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.trace.IdleTraffic;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the cells of one run on one agent have observed of the engine, so that later cells need not. Thread-safe. */
public final class SharedObservations {
    private final IdleTraffic idleTraffic = new IdleTraffic();
    private final Map<WorkflowShape, DryRun> dryRuns = new ConcurrentHashMap<>();
    private int workerCount;
    private int limitedProbeCount;

    /** Returns what cells have observed before their traces. */
    IdleTraffic getIdleTraffic() {
        return idleTraffic;
    }

    Map<WorkflowShape, DryRun> getDryRuns() {
        return dryRuns;
    }

    /** Returns the most workers of a host that a probe has found. */
    synchronized int getWorkerCount() {
        return workerCount;
    }

    /** A stall can make a probe count too few, so a limit holds only once two have found it. */
    synchronized boolean needsProbe(int neededCount) {
        return neededCount > workerCount && (limitedProbeCount < 2 || workerCount == 0);
    }

    synchronized void addProbe(int foundCount, int maxCount) {
        if (foundCount > workerCount) {
            workerCount = foundCount;
            limitedProbeCount = 0;
        }
        if (foundCount == workerCount && foundCount < maxCount) {
            limitedProbeCount++;
        }
    }
}
