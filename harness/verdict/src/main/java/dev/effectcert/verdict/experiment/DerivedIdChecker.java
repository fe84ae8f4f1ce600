package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.text.Messages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Cells reuse workflow ids, so they run the same step independently even if the engine never repeats one. Equal ids in all of
 * those runs, whichever host made them, are a function of the step, under which a repeat would count as a retry.
 */
public final class DerivedIdChecker {
    private record CellAttempt(int cell, RecordId id, Attempt attempt) {}

    private DerivedIdChecker() {}

    public static Optional<Finding> checkCells(List<CellEvidence> cells) {
        Map<String, CellAttempt> firstAttempts = new HashMap<>();
        Optional<Finding> finding = Optional.empty();
        for (CellEvidence cell : cells) {
            for (EvidenceRecord record : cell.getRecords()) {
                if (!(record.event() instanceof Attempt attempt)
                        || !attempt.sender().isEngineHost()) {
                    continue;
                }
                CellAttempt first = firstAttempts.computeIfAbsent(
                        attempt.logicalId(), _ -> new CellAttempt(cell.getCell(), record.id(), attempt));
                if (!first.attempt().executionId().equals(attempt.executionId())
                        || !first.attempt().deliveryId().equals(attempt.deliveryId())) {
                    return Optional.empty();
                }
                if (finding.isEmpty()
                        && first.cell() != cell.getCell()
                        && first.attempt().sender().host() != attempt.sender().host()) {
                    finding = Optional.of(Finding.createForRun(
                            Reason.EXECUTION_ID_REUSED,
                            "Cells %s and %s ran the logicalId %s under the same executionId %s, and no logicalId had two, so the id is derived from the step."
                                    .formatted(
                                            first.cell(),
                                            cell.getCell(),
                                            Messages.quoteId(attempt.logicalId()),
                                            Messages.quoteId(attempt.executionId())),
                            first.id(),
                            record.id()));
                }
            }
        }
        return finding;
    }
}
