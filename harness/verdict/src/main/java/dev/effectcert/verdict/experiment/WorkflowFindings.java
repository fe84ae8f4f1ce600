package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.checker.LateResends;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.classifier.RepeatClassifier;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Judges single workflows of a cell that may still be running. */
public final class WorkflowFindings {
    private WorkflowFindings() {}

    /** Returns whether a wait for the store leaves a repeat of {@code attempt} undetermined, so that another attempt may prove it. */
    public static boolean hasRepeatInDoubtByWait(CellEvidence cell, ExperimentAttempt attempt) {
        RecordId start = attempt.records().getFirst().id();
        Set<RecordId> waits = cell.getRecords().stream()
                .filter(record ->
                        record.event() instanceof ServiceDelayed && record.id().compareTo(start) > 0)
                .map(EvidenceRecord::id)
                .collect(Collectors.toSet());
        List<PlannedWorkflow> workflows = new ArrayList<>();
        for (EvidenceRecord record : attempt.records()) {
            if (record.event() instanceof WorkflowDeclared declared) {
                workflows.add(declared.workflow());
            }
        }
        BitSet steps = selectRepeatedOrAbandonedSteps(cell);
        workflows.removeIf(workflow -> RunHistory.streamSteps(workflow).noneMatch(steps::get));
        return !waits.isEmpty()
                && !workflows.isEmpty()
                && listFindings(cell, workflows).stream()
                        .anyMatch(finding -> finding.reason() == Reason.UNDETERMINED_REPEAT
                                && !Collections.disjoint(finding.records(), waits));
    }

    static BitSet selectRepeatedOrAbandonedSteps(CellEvidence cell) {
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

    /** Returns the steps that have a longer gap between two attempts than {@code redeliveryHorizon}. */
    static BitSet selectStepsWithLongSilence(CellEvidence cell) {
        long horizonNs =
                cell.getPlan().getManifest().timings().redeliveryHorizon().toNanos();
        BitSet steps = new BitSet();
        Map<Integer, Long> lastAttemptTimesNs = new HashMap<>();
        for (EvidenceRecord record : cell.getRecords()) {
            if (record.event() instanceof Attempt attempt && attempt.step() >= 0) {
                Long previousNs = lastAttemptTimesNs.put(attempt.step(), record.timeNs());
                if (previousNs != null && record.timeNs() - previousNs > horizonNs) {
                    steps.set(attempt.step());
                }
            }
        }
        return steps;
    }

    /** Returns those {@code steps} that have a late resend, as {@link LateResends#hasLateResend} defines it. */
    static BitSet selectLateResends(CellEvidence cell, BitSet steps, boolean countsOtherSteps) {
        BitSet lateSteps = new BitSet();
        if (!steps.isEmpty()) {
            RunHistory history = RunHistory.scanEvidence(cell, cell.getPlan());
            new StepReader(cell, history, steps.stream(), Integer.MAX_VALUE)
                    .readSteps(
                            steps.cardinality(),
                            Function.identity(),
                            step -> lateSteps.set(
                                    step.getStep(), LateResends.hasLateResend(history, step, countsOtherSteps)));
        }
        return lateSteps;
    }

    static List<Finding> listFindings(CellEvidence cell, Collection<PlannedWorkflow> workflows) {
        RunHistory history = RunHistory.scanEvidence(cell, cell.getPlan());
        RepeatClassifier repeats = new RepeatClassifier(history);
        // The cell need not have had its quiet window, so a missing effect may still come.
        MissingEffectClassifier missingEffects = new MissingEffectClassifier(history, /* isDrained= */ _ -> false);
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
