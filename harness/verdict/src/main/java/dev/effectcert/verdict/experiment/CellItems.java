package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.HostSurvival;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.ItemResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Derives the results of the work items of one cell, by the rules that {@link CoverageChecker} applies to the whole run. */
public final class CellItems {
    private CellItems() {}

    /** Maps {@link WorkIds} to results. An item that is absent is inconclusive. */
    public static Map<String, ItemResult> evaluateItems(JudgedCell cell) {
        Map<String, ItemResult> results = new HashMap<>();
        Map<Experiment, List<ExperimentResult.CellAttempt>> attempts = cell.getAttempts().stream()
                .map(attempt -> new ExperimentResult.CellAttempt(cell.getCell(), attempt))
                .collect(Collectors.groupingBy(entry -> entry.attempt().experiment()));
        if (cell.givesCoverage()) {
            Map<Integer, HostSurvival> survivalByCell = new HashMap<>();
            attempts.forEach((experiment, own) -> {
                String id = WorkIds.forExperiment(experiment);
                results.put(
                        id,
                        evaluateExperiment(
                                new ExperimentResult(id, experiment, false, own, List.of()), survivalByCell));
            });
            addTraces(cell.getCell(), attempts, results);
        }
        Optional<String> failedId = cell.findStop().map(Finding::experiment);
        Map<String, List<Status>> statusesById = cell.listLastingFindings().stream()
                .map(JudgedCells.RowFinding::finding)
                .collect(Collectors.groupingBy(
                        finding -> Objects.requireNonNullElse(finding.experiment(), ""),
                        Collectors.mapping(finding -> finding.reason().getStatus(), Collectors.toList())));
        for (Experiment experiment : attempts.keySet()) {
            List<Status> statuses = statusesById.getOrDefault(experiment.computeId(), List.of());
            for (String id : List.of(WorkIds.forExperiment(experiment), WorkIds.forTrace(experiment))) {
                if (failedId.filter(experiment.computeId()::equals).isPresent()) {
                    results.put(id, ItemResult.PROCESS_FAILED);
                } else if (!statuses.isEmpty()) {
                    // An item that lacks coverage runs again. Its findings count all the same.
                    results.replace(
                            id,
                            ItemResult.SETTLED,
                            statuses.contains(Status.UNMET) ? ItemResult.VIOLATED : ItemResult.BLOCKED);
                }
            }
        }
        return results;
    }

    /** Returns whether a process of {@code cell} failed before its first experiment. */
    public static boolean hasFailedToStart(JudgedCell cell) {
        return cell.findStop().filter(stop -> stop.experiment() == null).isPresent();
    }

    private static ItemResult evaluateExperiment(ExperimentResult all, Map<Integer, HostSurvival> survivalByCell) {
        ExperimentResult result =
                SurvivalCoverage.needsSurvival(all) ? SurvivalCoverage.removeErasedAttempts(all, survivalByCell) : all;
        if (result.isCovered()) {
            return ItemResult.SETTLED;
        }
        return all.hasLanded()
                        || result.lacksUndisturbedAttempt()
                        || result.isDisturbed(
                                result.listCountedAttempts().getLast().attempt())
                ? ItemResult.INCONCLUSIVE
                : ItemResult.MISSED;
    }

    private static void addTraces(
            CellEvidence cell,
            Map<Experiment, List<ExperimentResult.CellAttempt>> attempts,
            Map<String, ItemResult> results) {
        for (EvidenceRecord record : cell.getRecords()) {
            if (record.event() instanceof WorkflowTraced(Trace trace)) {
                results.put(WorkIds.forTrace(trace.base()), ItemResult.SETTLED);
            } else if (record.event() instanceof TraceFailed failure
                    && attempts.getOrDefault(failure.base(), List.of()).stream()
                            .noneMatch(entry -> entry.attempt().status() == ExperimentAttempt.Status.LAB_NOISE)) {
                results.putIfAbsent(WorkIds.forTrace(failure.base()), ItemResult.MISSED);
            }
        }
    }
}
