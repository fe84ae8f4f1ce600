package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.checker.RecoveryTallies;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the cells of a run show, before the verdict discards what incomplete evidence voids.
 *
 * @param experiments those that were planned or started, by id
 * @param findings the clearest first
 * @param tallies those of the scenarios, by cell
 * @param coverage null if the run has no experiments
 */
public record JudgedCells(
        List<CellEvidence> cells,
        SortedMap<String, ExperimentResult> experiments,
        List<RowFinding> findings,
        SortedMap<Integer, RecoveryTallies> tallies,

        long abandonedStepCount,
        Coverage.@Nullable Experiments coverage) {
    public static final JudgedCells NONE =
            new JudgedCells(List.of(), Collections.emptySortedMap(), List.of(), Collections.emptySortedMap(), 0, null);

    public record RowFinding(Requirement requirement, Finding finding) {}

    public Optional<ExperimentResult> findExperiment(Finding finding) {
        return Optional.ofNullable(finding.experiment() == null ? null : experiments.get(finding.experiment()));
    }

    /** Finds an attempt among {@code envelopes} that no cell's view has, as when a lost agent did not store its declaration. */
    public Optional<Finding> findUnjudgedAttempt(List<Recorded<InCell>> envelopes) {
        Set<RecordId> judged = cells.stream()
                .flatMap(cell -> cell.getRecords().stream())
                .filter(record -> record.event() instanceof Attempt)
                .map(EvidenceRecord::id)
                .collect(Collectors.toSet());
        return envelopes.stream()
                .filter(envelope -> envelope.event().event() instanceof Attempt && !judged.contains(envelope.id()))
                .findFirst()
                .map(envelope -> Finding.createForRun(
                        Reason.EVIDENCE_INCOMPLETE,
                        "An attempt in cell %s cannot be judged, because an earlier declaration is missing."
                                .formatted(envelope.event().cell()),
                        envelope.id()));
    }

    public int countLanded() {
        return (int) experiments.values().stream()
                .filter(ExperimentResult::hasLanded)
                .count();
    }
}
