package dev.effectcert.experiment.run;

import dev.effectcert.plan.Plan;
import dev.effectcert.supervisor.task.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Repeats one probe, and keeps the time of its latest evidence. Confined to one thread. */
final class ProbeScheduler {
    private static final int ATTEMPTS_PER_GAP = 4;
    /** Attempts overlap because one can be lost, but more of them would overload a store that answers slowly. */
    private static final int MAX_PENDING_ATTEMPTS = 3;

    private final LivenessProbe probe;
    private final TaskScope tasks;
    private final long maxGapNs;
    private final List<CompletableFuture<Boolean>> attempts = new ArrayList<>();
    private long lastEvidenceNs;
    private long lastAttemptNs;

    ProbeScheduler(LivenessProbe probe, TaskScope tasks, Duration maxGap, long startNs) {
        this.probe = probe;
        this.tasks = tasks;
        maxGapNs = maxGap.toNanos();
        lastEvidenceNs = startNs;
        lastAttemptNs = startNs;
    }

    LivenessProbe getProbe() {
        return probe;
    }

    /** Returns the time of the latest answer, or of the latest traffic that replaces one. */
    long pollEvidence(long nowNs, long waitsSinceNs) {
        boolean hasEvidence = probe.pollTraffic(waitsSinceNs);
        for (int index = attempts.size() - 1; index >= 0; index--) {
            if (attempts.get(index).isDone()) {
                hasEvidence |= attempts.remove(index).join();
            }
        }
        if (hasEvidence) {
            lastEvidenceNs = nowNs;
        }
        return lastEvidenceNs;
    }

    void startDueAttempt(long nowNs, Plan plan) {
        boolean isDue = attempts.isEmpty()
                ? nowNs - lastAttemptNs >= maxGapNs / ATTEMPTS_PER_GAP
                : nowNs - Math.max(lastAttemptNs, lastEvidenceNs) > maxGapNs;
        if (isDue && attempts.size() < MAX_PENDING_ATTEMPTS) {
            lastAttemptNs = nowNs;
            attempts.add(tasks.forkCall(() -> probe.sendProbe(plan)));
        }
    }
}
