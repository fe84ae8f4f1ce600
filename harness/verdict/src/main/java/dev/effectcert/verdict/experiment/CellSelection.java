package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.result.Retention;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides the cells of a run into those that count, and those whose work other cells have repeated. A sealed cell that gives no
 * coverage still counts if nothing has replaced it, so that its findings say why the run does not pass.
 */
record CellSelection(List<JudgedCell> counted, List<JudgedCell> discarded) {
    /** This many failures of a process in one experiment are the engine's. */
    private static final int MIN_PROCESS_FAILURE_COUNT = 2;

    static CellSelection selectCells(List<JudgedCell> cells) {
        Set<Experiment> repeated = cells.stream()
                .filter(JudgedCell::givesCoverage)
                .flatMap(CellSelection::streamExperiments)
                .collect(Collectors.toSet());
        List<String> failedExperiments = cells.stream()
                .filter(cell -> !cell.isLost())
                .flatMap(cell -> cell.findStop().map(Finding::experiment).stream())
                .toList();
        Predicate<JudgedCell> hasRecurringFailure = cell -> cell.findStop()
                .map(Finding::experiment)
                .filter(id -> Collections.frequency(failedExperiments, id) >= MIN_PROCESS_FAILURE_COUNT)
                .isPresent();
        Map<Boolean, List<JudgedCell>> cellsByCounting = cells.stream()
                .collect(Collectors.partitioningBy(cell -> !cell.isLost()
                        && (cell.givesCoverage() || hasRecurringFailure.test(cell) || !isReplaced(cell, repeated))));
        return new CellSelection(
                cellsByCounting.getOrDefault(true, List.of()), cellsByCounting.getOrDefault(false, List.of()));
    }

    private static boolean isReplaced(JudgedCell cell, Set<Experiment> repeated) {
        return cell.getAttempts().isEmpty()
                ? cell.findStop().isPresent()
                : streamExperiments(cell).allMatch(repeated::contains);
    }

    private static Stream<Experiment> streamExperiments(JudgedCell cell) {
        return cell.getAttempts().stream().map(ExperimentAttempt::experiment);
    }

    Stream<JudgedCell.RankedFinding> streamCountedFindings() {
        return Stream.concat(
                counted.stream().flatMap(cell -> cell.getFindings().stream()),
                discarded.stream()
                        .flatMap(cell -> cell.getFindings().stream())
                        .filter(ranked -> ranked.retention() == Retention.COUNTED));
    }

    JudgedCells.Discarded describeDiscarded() {
        return new JudgedCells.Discarded(
                discarded.stream().map(cell -> cell.getCell().getCell()).toList(),
                Stream.concat(discarded.stream(), counted.stream())
                        .flatMap(cell -> cell.getUndecidedFindings().stream())
                        .toList(),
                discarded.stream().flatMap(cell -> cell.findStop().stream()).toList());
    }
}
