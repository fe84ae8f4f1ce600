package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Counts the engine's effects and attempts. The judging thread owns it. */
final class EffectCounter {
    private final RunHistory history;
    private long effectCount;
    private long attemptCount;
    private long retryCount;

    /** Starts from one attempt for each delivered step, which {@link #addStep} corrects where there are more. */
    EffectCounter(RunHistory history) {
        this.history = history;
        effectCount = history.steps().countDeliveredSteps(0, history.plan().getStepCount());
        attemptCount = effectCount;
    }

    void addStep(StepRecords step) {
        if (!step.getAttempts().isEmpty()) {
            effectCount += step.countEffects() - 1;
            attemptCount += step.getAttempts().size() - 1;
            retryCount += step.getAttempts().size() - step.getExecutions().size();
        }
    }

    long getEffectCount() {
        return effectCount;
    }

    long getAttemptCount() {
        return attemptCount;
    }

    long getRetryCount() {
        return retryCount;
    }

    /** Keeps a requirement about all effects from holding vacuously. */
    void requireEffects(Consumer<Finding> findings) {
        if (effectCount == 0) {
            findings.accept(
                    Finding.createForRun(Reason.NOTHING_DELIVERED, "No effect of the engine reached the witness."));
        }
    }

    long computeLoadRate() {
        Map<Integer, Long> startNsByAgent = new HashMap<>();
        for (Recorded<PhaseStarted> start : history.log().listEvents(PhaseStarted.class)) {
            if (start.event().phase() == Phase.LOAD) {
                startNsByAgent.putIfAbsent(start.getAgent(), start.timeNs());
            }
        }
        List<PlannedWorkflow> load = history.plan().getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD)
                .toList();
        long durationNs = load.stream()
                .flatMap(workflow -> history.log().findCompletion(workflow).stream())
                .mapToLong(end -> end.timeNs() - startNsByAgent.getOrDefault(end.getAgent(), end.timeNs()))
                .max()
                .orElse(0);
        long deliveredCount = load.stream()
                .mapToLong(workflow -> history.steps().countDeliveredSteps(workflow.firstStep(), workflow.stepCount()))
                .sum();
        return durationNs > 0 ? TimeUnit.SECONDS.toNanos(deliveredCount) / durationNs : 0;
    }
}
