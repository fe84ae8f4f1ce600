package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.experiment.BatchPosition;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Denies coverage to an experiment of a batch that has a repeat, or an abandoned step, which its own faults do not explain. A sibling's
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
        BitSet steps = selectStepsThatNeedAnExcuse(cell);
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
        Set<PlannedWorkflow> unexplained = new HashSet<>();
        workflowsBySiblingFaults.forEach((siblingFaults, workflows) ->
                unexplained.addAll(selectWorkflows(cell.withoutSiblings(siblingFaults), workflows, Status.MET, false)));
        // A violation has had no excuse, and so needs no further attempt.
        unexplained.removeAll(selectWorkflows(cell, unexplained, Status.UNMET, true));
        return attempts.stream()
                .map(attempt -> attempt.batch() != null
                                && unexplained.contains(attempt.batch().workflow())
                        ? attempt.withStatus(
                                ExperimentAttempt.Status.UNEXPLAINED_IN_BATCH,
                                "its own faults do not explain a repeat or an abandoned step")
                        : attempt)
                .toList();
    }

    private static BitSet selectStepsThatNeedAnExcuse(CellEvidence cell) {
        BitSet steps = new BitSet();
        Map<Integer, Attempt> firstAttempts = new HashMap<>();
        cell.getRecords().forEach(record -> {
            if (record.event() instanceof Attempt attempt && attempt.step() >= 0) {
                Attempt first = firstAttempts.computeIfAbsent(attempt.step(), _ -> attempt);
                if (!first.deliveryId().equals(attempt.deliveryId())
                        || !first.executionId().equals(attempt.executionId())) {
                    steps.set(attempt.step());
                }
            } else if (record.event() instanceof WorkflowCompleted completion) {
                completion.abandonedSteps().stream().filter(step -> step >= 0).forEach(steps::set);
            }
        });
        return steps;
    }

    /** Returns those {@code workflows} that have a finding with {@code status} if {@code isEqual}, or else with another status. */
    private static Set<PlannedWorkflow> selectWorkflows(
            CellEvidence cell, Collection<PlannedWorkflow> workflows, Status status, boolean isEqual) {
        return workflows.isEmpty()
                ? Set.of()
                : listFindings(cell, workflows).stream()
                        .filter(finding -> (finding.reason().getStatus() == status) == isEqual)
                        .map(finding -> cell.getPlan().getWorkflowOfStep(Objects.requireNonNull(finding.step())))
                        .collect(Collectors.toSet());
    }

    private static List<Finding> listFindings(CellEvidence cell, Collection<PlannedWorkflow> workflows) {
        RunHistory history = RunHistory.scanEvidence(cell, cell.getPlan());
        RepeatClassifier repeats = new RepeatClassifier(history);
        // The cell need not have had its quiet window, so a missing effect may still come.
        MissingEffectClassifier missingEffects = new MissingEffectClassifier(history, /* isDrained= */ false);
        BitSet ownSteps = new BitSet();
        workflows.stream().flatMapToInt(RunHistory::streamSteps).forEach(ownSteps::set);
        BitSet readSteps = (BitSet) ownSteps.clone();
        readSteps.or(missingEffects.getRequiredSteps());
        List<Finding> findings = new ArrayList<>();
        new StepReader(cell, history, readSteps.stream(), Integer.MAX_VALUE)
                .readSteps(readSteps.cardinality(), Function.identity(), step -> {
                    missingEffects.addStep(step);
                    if (ownSteps.get(step.getStep())) {
                        repeats.classifyStep(step).ifPresent(findings::add);
                    }
                });
        ownSteps.stream()
                .filter(missingEffects.getRequiredSteps()::get)
                .forEach(step -> missingEffects.classifyStep(step).ifPresent(findings::add));
        return findings;
    }
}
