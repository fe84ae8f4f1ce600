package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.experiment.AttemptRules;
import dev.effectcert.verdict.experiment.CellItems;
import dev.effectcert.verdict.experiment.JudgedCell;
import dev.effectcert.verdict.experiment.WorkflowFindings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives from the records of a running cell what the judge will make of its attempts. Not thread-safe. */
final class CellOutcomes {
    private record AttemptKey(RecordId start, Experiment experiment) {
        AttemptKey(ExperimentAttempt attempt) {
            this(attempt.records().getFirst().id(), attempt.experiment());
        }
    }

    private final RunDescription run;
    private final Plan plan;

    /** The rules scan the whole cell, so they see each attempt once, and again in {@link #judgeRecords}. */
    private final Map<AttemptKey, Status> statusesByRules = new HashMap<>();

    CellOutcomes(RunDescription run, Plan plan) {
        this.run = run;
        this.plan = plan;
    }

    List<AttemptOutcome> listOutcomes(List<EvidenceRecord> cellRecords) {
        List<ExperimentAttempt> attempts = ExperimentAttempt.listAttempts(cellRecords, plan.getStallThreshold());
        List<ExperimentAttempt> unchecked = attempts.stream()
                .filter(attempt -> needsRules(attempt) && !statusesByRules.containsKey(new AttemptKey(attempt)))
                .toList();
        if (!unchecked.isEmpty()) {
            CellEvidence cell = CellEvidence.createForRunningCell(run, plan, cellRecords);
            AttemptRules.applyRules(cell, unchecked)
                    .forEach(attempt -> statusesByRules.put(new AttemptKey(attempt), attempt.status()));
        }
        return CellItems.listOutcomes(
                attempts.stream().map(this::applyRuleStatus).toList(), cellRecords);
    }

    /** Applies the judge itself, which also sees a repeat that came after its attempt. Returns false if the cell gives no coverage. */
    boolean judgeRecords(List<EvidenceRecord> cellRecords) {
        JudgedCell cell = JudgedCell.judgeRunningCell(CellEvidence.createForRunningCell(run, plan, cellRecords));
        cell.getAttempts().forEach(attempt -> statusesByRules.put(new AttemptKey(attempt), attempt.status()));
        return !cell.isDisturbedBeforeWindow();
    }

    private ExperimentAttempt applyRuleStatus(ExperimentAttempt attempt) {
        return needsRules(attempt)
                ? attempt.withStatus(
                        statusesByRules.getOrDefault(new AttemptKey(attempt), attempt.status()), attempt.cause())
                : attempt;
    }

    /** Returns whether a wait for the store leaves a repeat of the last attempt undetermined. */
    boolean hasRepeatInDoubtByWait(List<EvidenceRecord> cellRecords) {
        return WorkflowFindings.hasRepeatInDoubtByWait(
                CellEvidence.createForRunningCell(run, plan, cellRecords),
                ExperimentAttempt.listAttempts(cellRecords, plan.getStallThreshold())
                        .getLast());
    }

    private static boolean needsRules(ExperimentAttempt attempt) {
        return attempt.status() == Status.LANDED;
    }
}
