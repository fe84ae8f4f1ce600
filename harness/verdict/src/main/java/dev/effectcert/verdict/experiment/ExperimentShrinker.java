package dev.effectcert.verdict.experiment;

import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the smallest experiment that shows a finding. It needs no trial, because a run tries each fault by itself. */
public final class ExperimentShrinker {
    /** Among experiments with equally many faults, the first has the least that could distract from the defect. */
    static final Comparator<Experiment> SIMPLICITY_ORDER = Comparator.<Experiment, Boolean>comparing(
                    experiment -> experiment.selectCellKind() != CellKind.ORDINARY
                            || experiment.workflow().waitKind() != null)
            .thenComparingInt(experiment -> experiment.workflow().stepCount())
            .thenComparing(Experiment::precondition)
            .thenComparingInt(ExperimentShrinker::measureFaults);

    private static final Comparator<Experiment> SIZE_ORDER = Comparator.<Experiment>comparingInt(
                    experiment -> experiment.injections().size())
            .thenComparing(SIMPLICITY_ORDER);

    private ExperimentShrinker() {}

    /** Any action keeps a step running, and a race or a fault at a message also does what a simpler fault would. */
    private static int measureFaults(Experiment experiment) {
        return experiment.injections().stream()
                .mapToInt(injection -> (injection.point().kind().isMessage() ? 4 : 0)
                        + switch (injection.action()) {
                            case HOLD_STEP -> 0;
                            case CRASH_HOST, PAUSE_HOST, DELAY_MESSAGE -> 1;
                            case RACE_POLLS,
                                    STAGGER_POLLS,
                                    OCCUPY_WORKERS,
                                    SATURATE_HOST,
                                    HOLD_STEP_ON_EVERY_HOST,
                                    CRASH_SERVICES,
                                    CRASH_UNREPLICATED_MEMBER,
                                    FAIL_OVER_UNREPLICATED_MEMBER,
                                    FAIL_BODY -> 3;
                            default -> 2;
                        })
                .sum();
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
