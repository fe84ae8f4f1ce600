package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.PlannedExperiments;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects a run's experiments again from its budget and its traces, so that one that the cells never planned is missed too. */
final class BudgetCoverage {
    private final BudgetedSelection selection;
    private final Set<Experiment> scenarios;
    private final List<Trace> traces;
    private final Map<Experiment, Boolean> isRequiredByExperiment = new HashMap<>();

    private BudgetCoverage(BudgetedSelection selection, Collection<Scenario> scenarios, List<Trace> traces) {
        this.selection = selection;
        this.scenarios = scenarios.stream().map(Scenario::experiment).collect(Collectors.toSet());
        this.traces = traces;
        addExperiments(selection.getInitialExperiments());
        traces.forEach(trace -> addExperiments(selection.selectFollowUps(trace)));
    }

    /** Returns empty if {@code run} has no budget. */
    static Optional<BudgetCoverage> create(RunDescription run, Collection<Scenario> scenarios, List<Trace> traces) {
        return run.selectWithinBudget(scenarios).map(selection -> new BudgetCoverage(selection, scenarios, traces));
    }

    List<Experiment> listBases() {
        return selection.listBases();
    }

    /** {@code planned} maps each experiment to whether a pass needs it. */
    void addSelectedExperiments(Map<Experiment, Boolean> planned) {
        isRequiredByExperiment.forEach(
                (experiment, isRequired) -> planned.merge(experiment, isRequired, Boolean::logicalOr));
    }

    Coverage.Budget describeBudget(Collection<ExperimentResult> results) {
        Set<Experiment> selected = isRequiredByExperiment.keySet();
        List<Experiment> omitted = selection.collectCandidates(traces).stream()
                .filter(experiment -> !selected.contains(experiment) && !scenarios.contains(experiment))
                .toList();
        Set<ActionKind> omittedActions = collectActions(omitted.stream());
        omittedActions.removeAll(collectActions(Stream.concat(selected.stream(), scenarios.stream())));
        Set<Experiment> landed = results.stream()
                .filter(ExperimentResult::hasLanded)
                .map(ExperimentResult::experiment)
                .collect(Collectors.toSet());
        return new Coverage.Budget(
                selection.getBudget().toSeconds(),
                selected.size(),
                omitted.size(),
                selection.countOmittedBases(),
                List.copyOf(omittedActions),
                selection.getEarlierFindings().size(),
                selection.getEarlierFindings().stream()
                        .filter(experiment -> !landed.contains(experiment))
                        .map(Experiment::computeId)
                        .toList());
    }

    private void addExperiments(PlannedExperiments experiments) {
        experiments.required().forEach(experiment -> isRequiredByExperiment.put(experiment, true));
        experiments.optional().forEach(experiment -> isRequiredByExperiment.putIfAbsent(experiment, false));
    }

    private static Set<ActionKind> collectActions(Stream<Experiment> experiments) {
        return experiments
                .flatMap(experiment -> experiment.injections().stream())
                .map(Injection::action)
                .collect(Collectors.toCollection(() -> EnumSet.noneOf(ActionKind.class)));
    }
}
