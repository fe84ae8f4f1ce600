package dev.effectcert.cli.replay;

import dev.effectcert.cli.offline.StoredRun;
import dev.effectcert.evidence.experiment.BatchPosition;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentShrinker;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The experiments that reproduce a finding.
 *
 * @param experiments to be tried in order until one fails; empty if only the whole run reproduces the finding
 * @param explanation whole lines that say why these were chosen
 */
record ReplaySelection(List<Experiment> experiments, String explanation) {
    private static final int MAX_ALTERNATIVES = 3;

    /** Lists experiments with the reason of {@code finding} and other actions. Actions that failed most often come first. */
    List<Experiment> listAlternatives(Finding finding, JudgedCells cells) {
        Map<List<ActionKind>, List<Experiment>> failuresByActions = cells.experiments().values().stream()
                .filter(result -> result.hasReason(finding.reason()))
                .map(ExperimentResult::experiment)
                .collect(Collectors.groupingBy(ReplaySelection::listActions, LinkedHashMap::new, Collectors.toList()));
        experiments.forEach(experiment -> failuresByActions.remove(listActions(experiment)));
        return failuresByActions.values().stream()
                .sorted(Comparator.comparingInt(failures -> -failures.size()))
                .limit(MAX_ALTERNATIVES)
                .map(List::getFirst)
                .toList();
    }

    /** Returns the batch in which {@code result} got its first finding against the engine, or an empty list if it was alone then. */
    static List<Experiment> findBatch(ExperimentResult result) {
        return result.findings().stream()
                .filter(ReplayWindow::isAgainstEngine)
                .flatMap(finding -> result.attempts().stream()
                        .filter(entry -> Integer.valueOf(entry.cell().getCell()).equals(finding.cell()))
                        .map(ExperimentResult.CellAttempt::attempt)
                        .filter(attempt -> attempt.records().stream()
                                .anyMatch(record ->
                                        Integer.valueOf(record.getStep()).equals(finding.step()))))
                .findFirst()
                .map(ExperimentAttempt::batch)
                .map(BatchPosition::experiments)
                .orElse(List.of());
    }

    private static List<ActionKind> listActions(Experiment experiment) {
        return experiment.injections().stream().map(Injection::action).toList();
    }

    static ReplaySelection selectForFinding(Finding finding, StoredRun run) {
        Experiment original = run.getVerdict().findExperiment(finding).orElse(null);
        // This needs no evidence, whose cells take seconds to judge.
        if (original != null && ExperimentShrinker.isMinimal(original)) {
            return new ReplaySelection(List.of(original), "");
        }
        String name = "%s (%s)".formatted(finding.id(), finding.reason().getCode());
        Experiment smallest =
                ExperimentShrinker.findSmallest(finding, run.getCells()).orElse(original);
        if (smallest == null) {
            return new ReplaySelection(
                    List.of(),
                    "No experiment has the reason of %s, so only the whole run reproduces it:\n".formatted(name));
        }
        if (original == null) {
            return new ReplaySelection(
                    List.of(smallest),
                    "%s is not from an experiment, but experiment %s has the same reason.\n"
                            .formatted(name, smallest.computeId()));
        }
        if (original.equals(smallest)) {
            return new ReplaySelection(
                    List.of(original),
                    "No fault of experiment %s shows %s alone.\n".formatted(finding.experiment(), name));
        }
        return new ReplaySelection(
                List.of(smallest, original),
                "%s is from experiment %s, which shrinks to experiment %s.\n"
                        .formatted(name, finding.experiment(), smallest.computeId()));
    }
}
