package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.verdict.timeline.AgentActivity;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the repeats of a cell that follow from a pause of its agent, in an attempt that does not count. */
record PausedRepeats(CellEvidence cell, Collection<ExperimentAttempt> attempts, AgentActivity activity) {
    private static final Set<Class<?>> LOSS_RECORDS = Set.of(
            FaultLanded.class, MessageHeld.class, ConnectionsReset.class, AckAnomaly.class, AttemptRefused.class);

    /** Each repeat still needs a loss of its own, between {@code declarationNs}, that of its workflow, and the last execution. */
    boolean followsPause(int step, long declarationNs) {
        List<EvidenceRecord> effects = listEffects(step);
        if (effects.size() < 2 || !isAttemptRepeated(declarationNs)) {
            return false;
        }
        TimeRange period = new TimeRange(declarationNs, effects.getLast().timeNs());
        long pauseCount = activity.countPauses(period);
        long recordedCount = cell.getRecords().stream()
                .filter(record -> record.timeNs() >= period.minNs()
                        && LOSS_RECORDS.contains(record.event().getClass())
                        && findStartNs(record) <= period.maxNs())
                .count();
        return pauseCount > 0 && effects.size() - 1 <= pauseCount + recordedCount;
    }

    private boolean isAttemptRepeated(long declarationNs) {
        return activity.isLost()
                || attempts.stream()
                        .filter(attempt -> attempt.records().getFirst().timeNs() <= declarationNs)
                        .reduce((_, later) -> later)
                        .filter(ExperimentAttempt::needsRetry)
                        .isPresent();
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
}
