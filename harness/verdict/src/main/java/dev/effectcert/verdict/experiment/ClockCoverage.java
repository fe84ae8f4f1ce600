package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.HostEvent.ClockShiftMissed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.verdict.Coverage.ClockFault;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives which clock faults a run covered. */
final class ClockCoverage {
    private ClockCoverage() {}

    static List<ClockFault> listClockFaults(Collection<ExperimentResult> results) {
        return Stream.of(ActionKind.values())
                .filter(action -> action.getClockMode() != ClockMode.REAL)
                .map(action -> countClockFault(
                        action,
                        results.stream()
                                .filter(result ->
                                        result.experiment().findClockAction().orElse(null) == action)
                                .toList()))
                .toList();
    }

    /** An engine may be unable to read a shifted clock, but a missing library is the lab's omission. */
    static Optional<Finding> checkLibrary(Collection<ExperimentResult> results) {
        return results.stream()
                .filter(result -> !result.hasLanded())
                .flatMap(result -> result.attempts().stream())
                .flatMap(entry -> entry.attempt().records().stream())
                .filter(record -> record.event().equals(new ClockShiftMissed(ClockMode.MISSING_LIBRARY)))
                .findFirst()
                .map(record -> Finding.createForRun(
                        Reason.PLAN_INCOMPLETE,
                        "A clock fault was not applied, because agent %s lacks libfaketime. Install it on each agent."
                                .formatted(record.id().agent()),
                        record.id()));
    }

    private static ClockFault countClockFault(ActionKind action, List<ExperimentResult> results) {
        int landedCount = (int) results.stream()
                .filter(result -> result.attempts().stream()
                        .anyMatch(entry -> entry.attempt().status() == ExperimentAttempt.Status.LANDED
                                && (!action.isClockJump() || hasClosed(entry.cell()))))
                .count();
        String cause = results.stream()
                .flatMap(result -> result.attempts().stream())
                .flatMap(entry -> entry.attempt().records().stream())
                .flatMap(record ->
                        record.event() instanceof ClockShiftMissed miss ? Stream.of(miss.cause()) : Stream.empty())
                .findFirst()
                .orElse(results.isEmpty() ? "no such experiment was planned" : "no such experiment landed");
        if (results.stream().anyMatch(ExperimentResult::hasLanded)) {
            cause = "the cell completed no workflow after the jump, so a hang may have hidden a duplicate";
        }
        return new ClockFault(action, landedCount, landedCount > 0 ? null : cause);
    }

    /** Returns whether the last closing workflow of {@code cell} completed {@code redeliveryHorizon} before its records end. */
    private static boolean hasClosed(CellEvidence cell) {
        PlannedWorkflow last = cell.getPlan().getWorkflows().getLast();
        long latestNs = cell.getRecords().getLast().timeNs()
                - cell.getPlan().getManifest().timings().redeliveryHorizon().toNanos();
        return last.isClosing()
                && cell.getRecords().stream()
                        .anyMatch(record -> record.event() instanceof WorkflowCompleted completed
                                && completed.workflow() == last.index()
                                && record.timeNs() <= latestNs);
    }
}
