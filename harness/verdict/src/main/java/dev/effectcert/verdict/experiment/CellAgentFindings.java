package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what a finding counts for in a cell of an agent that holds only cells. The failure of such an agent must neither
 * block a correct engine nor hide a violation, so a repeat is discarded only where the harness did cause a loss.
 */
record CellAgentFindings(
        CellEvidence cell, boolean isAgentDropped, Collection<ExperimentAttempt> attempts, AgentPauses pauses) {
    private static final Set<ActionKind> MESSAGE_HOLDS =
            Set.of(ActionKind.DELAY_MESSAGE, ActionKind.RACE_POLLS, ActionKind.STAGGER_POLLS);
    private static final Set<ActionKind> ACK_HOLDS = Set.of(
            ActionKind.WITHHOLD_ACK,
            ActionKind.WITHHOLD_ALL_ACKS,
            ActionKind.STOP_HOST_BEFORE_ACK,
            ActionKind.HOLD_INCOMING_TRAFFIC);
    private static final Set<Class<?>> LOSS_RECORDS = Set.of(
            FaultLanded.class,
            MessageHeld.class,
            ConnectionsReset.class,
            AckAnomaly.class,
            AttemptRefused.class,
            RequestRejected.class);

    /** Returns empty for a finding that is discarded. Its experiment is repeated, because this attempt does not count. */
    Optional<Finding> resolveFinding(Requirement requirement, Finding finding) {
        Integer step = finding.step();
        Status status = finding.reason().getStatus();
        if (ResultTable.PROVEN_BY_PRESENCE.contains(finding.reason())) {
            return Optional.of(finding);
        }
        boolean isRepeat = requirement == Requirement.SINGLE_EFFECT && status != Status.MET;
        if (step != null && isRepeat && followsLossWithoutRecord(step, finding.reason())) {
            return Optional.empty();
        }
        if (!isAgentDropped || (step != null && isProvenUnjustified(step, finding.reason()))) {
            return Optional.of(finding);
        }
        // The records end early, so any other violation denies a pass, but does not fail.
        return step != null && (isRepeat || (status == Status.UNMET && wasObservedBeyondHorizon(finding)))
                ? Optional.of(new Finding(
                        Reason.EVIDENCE_INCOMPLETE,
                        step,
                        finding.message() + " Its agent was lost, and an excuse may have been lost with it.",
                        finding.records()))
                : Optional.empty();
    }

    private boolean isProvenUnjustified(int step, Reason reason) {
        return reason == Reason.UNJUSTIFIED_REPEAT
                && new RecordedExcuses(cell, attempts, pauses.gaplessEndNs())
                        .areComplete(step, findDeclarationNs(step), listEffects(step));
    }

    /** Each repeat still needs a loss of its own, between the workflow's declaration and the start of the last execution. */
    private boolean followsLossWithoutRecord(int step, Reason reason) {
        List<EvidenceRecord> effects = listEffects(step);
        if (effects.size() < 2) {
            return false;
        }
        TimeRange period =
                new TimeRange(findDeclarationNs(step), effects.getLast().timeNs());
        long pauseCount = reason == Reason.REPEAT_DURING_LAB_NOISE && isAttemptRepeated(period.minNs())
                ? pauses.periods().stream().filter(period::overlapsRange).count()
                : 0;
        long unrecordedCount = pauseCount + (isAgentDropped ? countUnreleasedHolds(period) : 0);
        long recordedCount = cell.getRecords().stream()
                .filter(record -> record.timeNs() >= period.minNs()
                        && LOSS_RECORDS.contains(record.event().getClass())
                        && findStartNs(record) <= period.maxNs())
                .count();
        return unrecordedCount > 0 && effects.size() - 1 <= unrecordedCount + recordedCount;
    }

    /** Returns whether the attempt to which a workflow that was declared at {@code declarationNs} belongs does not count. */
    private boolean isAttemptRepeated(long declarationNs) {
        return isAgentDropped
                || attempts.stream()
                        .filter(attempt -> attempt.records().getFirst().timeNs() <= declarationNs)
                        .reduce((_, later) -> later)
                        .filter(ExperimentAttempt::needsRetry)
                        .isPresent();
    }

    /** A hold is recorded at its release. None that is shorter than the stall threshold is a loss. */
    private long countUnreleasedHolds(TimeRange period) {
        long latestStartNs = period.maxNs() - cell.getPlan().getStallThreshold().toNanos();
        long holdCount = 0;
        for (ExperimentAttempt attempt : attempts) {
            if (attempt.status() == ExperimentAttempt.Status.UNFINISHED) {
                holdCount += countWithoutRecord(attempt, latestStartNs, MESSAGE_HOLDS, MessageHeld.class)
                        + countWithoutRecord(attempt, latestStartNs, ACK_HOLDS, AckAnomaly.class);
            }
        }
        return holdCount;
    }

    private static long countWithoutRecord(
            ExperimentAttempt attempt, long latestStartNs, Set<ActionKind> holds, Class<?> releaseType) {
        long holdCount = 0;
        for (EvidenceRecord record : attempt.records()) {
            if (record.event() instanceof PointReached point
                    && record.timeNs() <= latestStartNs
                    && holds.contains(attempt.experiment()
                            .injections()
                            .get(point.injection())
                            .action())) {
                holdCount++;
            } else if (releaseType.isInstance(record.event())) {
                // An earlier fault's record releases no later hold.
                holdCount = Math.max(0, holdCount - 1);
            }
        }
        return holdCount;
    }

    private static long findStartNs(EvidenceRecord record) {
        return record.timeNs()
                - switch (record.event()) {
                    case MessageHeld hold -> hold.durationNs();
                    case AckAnomaly anomaly -> anomaly.delayNs();
                    default -> 0;
                };
    }

    /** Lists the first attempt of each execution. */
    private List<EvidenceRecord> listEffects(int step) {
        Set<List<String>> executions = new HashSet<>();
        return cell.getRecords().stream()
                .filter(record -> record.event() instanceof Attempt attempt
                        && attempt.step() == step
                        && executions.add(List.of(attempt.deliveryId(), attempt.executionId())))
                .toList();
    }

    private long findDeclarationNs(int step) {
        int workflow = cell.getPlan().getWorkflowOfStep(step).index();
        return cell.getRecords().stream()
                .filter(record -> record.event() instanceof WorkflowDeclared declared
                        && declared.workflow().index() == workflow)
                .findFirst()
                .orElseThrow()
                .timeNs();
    }

    /** Until then, a missing effect may still have been on its way. */
    private boolean wasObservedBeyondHorizon(Finding finding) {
        long horizonNs =
                cell.getPlan().getManifest().timings().redeliveryHorizon().toNanos();
        long latestNs = cell.getRecords().getLast().timeNs() - 2 * horizonNs;
        return !finding.records().isEmpty()
                && cell.getRecords().stream()
                        .filter(record -> finding.records().contains(record.id()))
                        .allMatch(record -> record.timeNs() <= latestNs);
    }
}
