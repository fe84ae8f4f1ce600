package dev.effectcert.verdict.task;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds a repeat that the view of its cell lacks, because a lost agent did not store an earlier declaration. */
final class UnjudgedRepeats {
    private record CellStep(int cell, int step) {}

    private UnjudgedRepeats() {}

    static Optional<Finding> findRepeat(List<CellEvidence> cells, List<Recorded<InCell>> envelopes) {
        Set<RecordId> judged = cells.stream()
                .flatMap(cell -> cell.getRecords().stream())
                .filter(record -> record.event() instanceof Attempt)
                .map(EvidenceRecord::id)
                .collect(Collectors.toSet());
        Map<CellStep, Set<List<String>>> executionsByStep = new HashMap<>();
        for (Recorded<InCell> envelope : envelopes) {
            if (envelope.event() instanceof InCell(int cell, Attempt attempt)) {
                Set<List<String>> executions =
                        executionsByStep.computeIfAbsent(new CellStep(cell, attempt.step()), _ -> new HashSet<>());
                if (executions.add(List.of(attempt.deliveryId(), attempt.executionId()))
                        && executions.size() > 1
                        && !judged.contains(envelope.id())) {
                    return Optional.of(Finding.createForRun(
                            Reason.EVIDENCE_INCOMPLETE,
                            "A repeat in cell %s cannot be judged, because an earlier declaration is missing."
                                    .formatted(cell),
                            envelope.id()));
                }
            }
        }
        return Optional.empty();
    }
}
