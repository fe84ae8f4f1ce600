package dev.effectcert.verdict;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An experiment, and the reason of its worst finding against the engine. */
public record ExperimentFailure(Experiment experiment, Reason reason) {
    /** Each count is that of the earlier failures with the same reason, and with the same step of one workflow or the same actions. */
    private record RankedFailure(ExperimentFailure failure, int sameStepCount, int sameActionsCount) {}

    /** The other findings are about the lab, or about a repeat that was explained. */
    public boolean isAgainstEngine() {
        return !experiment.injections().isEmpty()
                && (reason.getStatus() == Status.UNMET || reason.getStatus() == Status.UNOBSERVABLE);
    }

    /** Violations come first. One defect can fail many experiments, so those that differ from the earlier ones precede the others. */
    public static List<ExperimentFailure> sortByNovelty(List<ExperimentFailure> failures) {
        Map<List<?>, Integer> counts = new HashMap<>();
        List<RankedFailure> ranked = new ArrayList<>();
        for (ExperimentFailure failure : failures) {
            Experiment experiment = failure.experiment();
            List<Injection> injections = experiment.injections();
            List<?> stepKey = List.of(
                    failure.reason(),
                    experiment.workflow(),
                    injections.getFirst().point().step());
            List<?> actionsKey = List.of(
                    failure.reason(), injections.stream().map(Injection::action).toList());
            ranked.add(new RankedFailure(
                    failure,
                    counts.merge(stepKey, 1, Integer::sum) - 1,
                    counts.merge(actionsKey, 1, Integer::sum) - 1));
        }
        return ranked.stream()
                .sorted(Comparator.<RankedFailure, Status>comparing(
                                entry -> entry.failure().reason().getStatus())
                        .thenComparingInt(entry -> Math.min(entry.sameStepCount(), entry.sameActionsCount()))
                        .thenComparingInt(RankedFailure::sameStepCount))
                .map(RankedFailure::failure)
                .toList();
    }
}
