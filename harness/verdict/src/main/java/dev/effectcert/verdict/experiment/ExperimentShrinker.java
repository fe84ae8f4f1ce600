package dev.effectcert.verdict.experiment;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.verdict.Finding;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the smallest experiment that shows a finding. It needs no trial, because a run tries each fault by itself. */
public final class ExperimentShrinker {
    private static final Comparator<Experiment> SIZE_ORDER = Comparator.<Experiment>comparingInt(
                    experiment -> experiment.injections().size())
            .thenComparingInt(ExperimentShrinker::measureSetup);

    private ExperimentShrinker() {}

    /** Orders experiments by their workflow's length, and then by whether they have a precondition. */
    static int measureSetup(Experiment experiment) {
        return 2 * experiment.workflow().stepCount() + (experiment.precondition() == Precondition.NONE ? 0 : 1);
    }

    public static boolean isMinimal(Experiment experiment) {
        return experiment.injections().size() == 1;
    }

    /** The result has the reason of {@code finding} and, if that is from an experiment, only faults of that experiment. */
    public static Optional<Experiment> findSmallest(Finding finding, JudgedCells cells) {
        Optional<Experiment> original = cells.findExperiment(finding).map(ExperimentResult::experiment);
        if (original.filter(ExperimentShrinker::isMinimal).isPresent()) {
            return original;
        }
        Stream<Experiment> others = cells.findings().stream()
                .map(JudgedCells.RowFinding::finding)
                .filter(other -> other.reason() == finding.reason())
                .flatMap(other -> cells.findExperiment(other).stream())
                .map(ExperimentResult::experiment)
                .filter(other ->
                        original.isEmpty() || original.get().injections().containsAll(other.injections()));
        return Stream.concat(original.stream(), others).min(SIZE_ORDER);
    }
}
