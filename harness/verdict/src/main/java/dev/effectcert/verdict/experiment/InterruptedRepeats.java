package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the repeats of a stopped cell whose loss may have no record. The stop records none of its own kills, and interrupts the
 * experiment, whose holds and rejections are recorded as periods only when they end.
 */
final class InterruptedRepeats {
    private InterruptedRepeats() {}

    /** Returns whether an execution of {@code step} first sent its effect after the stop, or after an interrupted hold had begun. */
    static boolean mayLackLossRecord(CellEvidence cell, int step) {
        Set<List<String>> executions = new HashSet<>();
        boolean isStopped = false;
        boolean hasHold = false;
        boolean isAffected = false;
        for (EvidenceRecord record : cell.getRecords()) {
            switch (record.event()) {
                case CellStopped _ -> isStopped = true;
                case MessageHoldStarted _, RequestRejected _ -> hasHold = true;
                case ExperimentEnded _ -> {
                    hasHold = false;
                    isAffected = false;
                }
                case Attempt attempt
                when attempt.step() == step -> {
                    boolean isNew = executions.add(List.of(attempt.deliveryId(), attempt.executionId()));
                    isAffected |= isNew && (hasHold || isStopped);
                }
                default -> {}
            }
        }
        return isStopped && isAffected;
    }
}
