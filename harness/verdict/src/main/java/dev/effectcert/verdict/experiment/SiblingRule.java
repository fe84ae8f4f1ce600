package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.experiment.BatchPosition;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.history.RunHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Denies coverage to an experiment of a batch that has a repeat, an abandoned step or a late resend which its own faults do not explain. A sibling's
 * fault may have excused a violation there. The rule changes no finding. The agent applies it too, so that such an experiment
 * runs alone before the quiet window.
 */
public final class SiblingRule {
    private SiblingRule() {}

    /** Returns {@code attempts}, which are some of those of {@code cell}, with the status that this rule leaves them. */
    public static List<ExperimentAttempt> applyRule(CellEvidence cell, List<ExperimentAttempt> attempts) {
        if (attempts.stream().noneMatch(ExperimentAttempt::isBatched)) {
            return attempts;
        }
        Set<PlannedWorkflow> unexplained = new HashSet<>();
        groupWorkflows(attempts, WorkflowFindings.selectRepeatedOrAbandonedSteps(cell))
                .forEach((siblingFaults, workflows) -> unexplained.addAll(
                        selectWorkflows(cell.withoutSiblings(siblingFaults), workflows, Status.MET, false)));
        // A violation has had no excuse, and so needs no further attempt.
        unexplained.removeAll(selectWorkflows(cell, unexplained, Status.UNMET, true));
        unexplained.addAll(selectHiddenLateResends(cell, attempts));
        return attempts.stream()
                .map(attempt -> attempt.batch() != null
                                && unexplained.contains(attempt.batch().workflow())
                        ? attempt.withStatus(
                                ExperimentAttempt.Status.UNEXPLAINED_IN_BATCH,
                                "its own faults do not explain a repeat, an abandoned step or a late resend")
                        : attempt)
                .toList();
    }

    /** Returns the workflows with a silence that is permitted only because a sibling's fault, slow ack or refusal restarted it. */
    private static Set<PlannedWorkflow> selectHiddenLateResends(CellEvidence cell, List<ExperimentAttempt> attempts) {
        BitSet silentSteps = WorkflowFindings.selectStepsWithLongSilence(cell);
        BitSet lateSteps = new BitSet();
        groupWorkflows(attempts, silentSteps).forEach((siblingFaults, workflows) -> {
            BitSet steps = new BitSet();
            workflows.stream()
                    .flatMapToInt(RunHistory::streamSteps)
                    .filter(silentSteps::get)
                    .forEach(steps::set);
            lateSteps.or(WorkflowFindings.selectLateResends(
                    cell.withoutSiblings(siblingFaults), steps, /* countsOtherSteps= */ false));
        });
        lateSteps.andNot(WorkflowFindings.selectLateResends(cell, lateSteps, /* countsOtherSteps= */ true));
        return lateSteps.stream().mapToObj(cell.getPlan()::getWorkflowOfStep).collect(Collectors.toSet());
    }

    /** Groups the workflows that landed in a batch and have one of {@code steps}, by the faults of their siblings. */
    private static Map<Set<RecordId>, List<PlannedWorkflow>> groupWorkflows(
            List<ExperimentAttempt> attempts, BitSet steps) {
        Map<Set<RecordId>, List<PlannedWorkflow>> workflowsBySiblingFaults = new HashMap<>();
        for (ExperimentAttempt attempt : attempts) {
            BatchPosition position = attempt.batch();
            PlannedWorkflow workflow = position == null ? null : position.workflow();
            if (position != null
                    && workflow != null
                    && attempt.status() == ExperimentAttempt.Status.LANDED
                    && RunHistory.streamSteps(workflow).anyMatch(steps::get)) {
                workflowsBySiblingFaults
                        .computeIfAbsent(position.siblingFaults(), _ -> new ArrayList<>())
                        .add(workflow);
            }
        }
        return workflowsBySiblingFaults;
    }

    /** Returns those {@code workflows} that have a finding with {@code status} if {@code isEqual}, or else with another status. */
    private static Set<PlannedWorkflow> selectWorkflows(
            CellEvidence cell, Collection<PlannedWorkflow> workflows, Status status, boolean isEqual) {
        return workflows.isEmpty()
                ? Set.of()
                : WorkflowFindings.listFindings(cell, workflows).stream()
                        .filter(finding -> (finding.reason().getStatus() == status) == isEqual)
                        .map(finding -> cell.getPlan().getWorkflowOfStep(Objects.requireNonNull(finding.step())))
                        .collect(Collectors.toSet());
    }
}
