package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.AttemptSeries;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.HostSurvival;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.SurvivedFaults;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.ItemResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.checker.JudgedCells;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives the results of the work items of one cell, by the rules that {@link CoverageChecker} applies to the whole run. */
public final class CellItems {
    private CellItems() {}

    /** Maps {@link WorkIds} to results. An item that is absent is inconclusive. */
    public static Map<String, ItemResult> evaluateItems(JudgedCell cell) {
        List<AttemptOutcome> outcomes =
                listOutcomes(cell.getAttempts(), cell.getCell().getRecords());
        Map<String, ItemResult> results = new HashMap<>();
        if (cell.givesCoverage()) {
            results.putAll(evaluateExperiments(outcomes));
            addTraces(cell.getCell(), outcomes, results);
        }
        Optional<String> failedId = cell.findStop().map(Finding::experiment);
        Map<String, List<Status>> statusesById = cell.listLastingFindings().stream()
                .map(JudgedCells.RowFinding::finding)
                .collect(Collectors.groupingBy(
                        finding -> Objects.requireNonNullElse(finding.experiment(), ""),
                        Collectors.mapping(finding -> finding.reason().getStatus(), Collectors.toList())));
        for (Experiment experiment :
                outcomes.stream().map(AttemptOutcome::experiment).collect(Collectors.toSet())) {
            List<Status> statuses = statusesById.getOrDefault(experiment.computeId(), List.of());
            for (String id : List.of(
                    WorkIds.forExperiment(experiment),
                    WorkIds.forRestaging(experiment),
                    WorkIds.forTrace(experiment))) {
                if (failedId.filter(experiment.computeId()::equals).isPresent()) {
                    results.put(id, ItemResult.PROCESS_FAILED);
                } else if (!statuses.isEmpty()
                        && (results.get(id) == ItemResult.SETTLED || results.get(id) == ItemResult.ERASED)) {
                    // An item that lacks coverage runs again. Its findings count all the same.
                    results.put(id, statuses.contains(Status.UNMET) ? ItemResult.VIOLATED : ItemResult.BLOCKED);
                }
            }
        }
        return results;
    }

    /** Returns whether a process of {@code cell} failed before its first experiment. */
    public static boolean hasFailedToStart(JudgedCell cell) {
        return cell.findStop().filter(stop -> stop.experiment() == null).isPresent();
    }

    /** {@code attempts} are those among {@code cellRecords}. */
    public static List<AttemptOutcome> listOutcomes(
            Collection<ExperimentAttempt> attempts, List<EvidenceRecord> cellRecords) {
        HostSurvival survival = new HostSurvival(cellRecords);
        return attempts.stream()
                .map(attempt -> new AttemptOutcome(attempt, survival.isErased(attempt)))
                .toList();
    }

    /** Maps the {@link WorkIds} of the experiments among a cell's {@code outcomes}, and of their restagings, to results. */
    static Map<String, ItemResult> evaluateExperiments(List<AttemptOutcome> outcomes) {
        Map<String, ItemResult> results = new HashMap<>();
        outcomes.stream()
                .collect(Collectors.groupingBy(AttemptOutcome::experiment))
                .forEach((experiment, own) -> {
                    AttemptSeries all = createSeries(own, _ -> true);
                    ItemResult result = evaluateSeries(all);
                    if (SurvivedFaults.containsExperiment(experiment)) {
                        AttemptSeries surviving = createSeries(own, outcome -> !outcome.isErased());
                        ItemResult restaging = evaluateSeries(surviving);
                        boolean isErased = restaging == ItemResult.INCONCLUSIVE && !surviving.equals(all);
                        results.put(WorkIds.forRestaging(experiment), isErased ? ItemResult.ERASED : restaging);
                        result = all.hasLanded() && !surviving.isCovered() ? ItemResult.ERASED : result;
                    }
                    results.put(WorkIds.forExperiment(experiment), result);
                });
        return results;
    }

    private static AttemptSeries createSeries(List<AttemptOutcome> outcomes, Predicate<AttemptOutcome> isIncluded) {
        return new AttemptSeries(
                outcomes.getFirst().experiment(),
                outcomes.stream()
                        .filter(isIncluded.and(AttemptOutcome::isCounted))
                        .map(AttemptOutcome::status)
                        .toList());
    }

    private static ItemResult evaluateSeries(AttemptSeries series) {
        if (series.isCovered()) {
            return ItemResult.SETTLED;
        }
        return series.lacksUndisturbedAttempt()
                        || AttemptSeries.isDisturbed(
                                series.experiment(), series.statuses().getLast())
                ? ItemResult.INCONCLUSIVE
                : ItemResult.MISSED;
    }

    /** Returns whether the lab may be why a trace of {@code base} has failed on the cell with {@code outcomes}. */
    public static boolean isTraceDisturbed(Experiment base, List<AttemptOutcome> outcomes) {
        return outcomes.stream()
                .anyMatch(outcome ->
                        outcome.experiment().equals(base) && outcome.status() == ExperimentAttempt.Status.LAB_NOISE);
    }

    private static void addTraces(CellEvidence cell, List<AttemptOutcome> outcomes, Map<String, ItemResult> results) {
        for (EvidenceRecord record : cell.getRecords()) {
            if (record.event() instanceof WorkflowTraced(Trace trace)) {
                results.put(WorkIds.forTrace(trace.base()), ItemResult.SETTLED);
            } else if (record.event() instanceof TraceFailed failure && !isTraceDisturbed(failure.base(), outcomes)) {
                results.putIfAbsent(WorkIds.forTrace(failure.base()), ItemResult.MISSED);
            }
        }
    }
}
