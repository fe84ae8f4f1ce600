package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sums the agents' counts for a listener. Confined to the run's thread. */
final class ProgressReporter {
    interface EvidenceFollower {
        /** Called after each poll of the agents. Returns a violation that the evidence so far shows. */
        Optional<Finding> followEvidence(Phase phase, long effectCount, Duration quietAccrued);
    }

    private final Consumer<RunProgress> listener;
    private final EvidenceFollower follower;
    private final RemainingTimeEstimator estimator;
    private Progress.Counts totals = RunProgress.STARTING.counts();
    private @Nullable Finding violation;
    private boolean isPublished;

    ProgressReporter(Plan plan, Consumer<RunProgress> listener, EvidenceFollower follower) {
        this.follower = follower;
        estimator = new RemainingTimeEstimator(plan.getStepCount(), plan.getTotalQuiet());
        this.listener = listener;
    }

    void reportPhase(Phase phase, List<Progress> agents, @Nullable Duration quietRemaining) {
        totals = agents.stream()
                .map(Progress::counts)
                .reduce(Progress.Counts::addCounts)
                .orElseThrow();
        violation = follower.followEvidence(phase, totals.effects(), Progress.computeCommonQuiet(agents))
                .orElse(null);
        Duration remaining = estimator
                .estimateRemainingTime(phase, totals, System.nanoTime())
                .orElse(quietRemaining);
        listener.accept(new RunProgress(selectStage(phase), totals, quietRemaining, remaining, violation, null));
    }

    /** Has no effect after {@link #reportPublished}. */
    void reportStage(String stage) {
        if (!isPublished) {
            listener.accept(new RunProgress(stage, totals, null, null, violation, null));
        }
    }

    void reportPublished(Outcome outcome) {
        isPublished = true;
        listener.accept(RunProgress.createPublished(totals, outcome));
    }

    /** The healing phase lasts until the experiments have ended. */
    private String selectStage(Phase phase) {
        Progress.ExperimentCounts experiments = totals.experiments();
        return phase == Phase.HEALING && experiments != null && experiments.finished() < experiments.planned()
                ? "experiments"
                : Json.MAPPER.convertValue(phase, String.class);
    }
}
