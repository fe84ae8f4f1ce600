package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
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
        Coverage.@Nullable Experiments coverage,
        Discarded discarded) {
    public static final JudgedCells NONE = new JudgedCells(
            List.of(), Collections.emptySortedMap(), List.of(), Collections.emptySortedMap(), 0, null, Discarded.NONE);

    public record RowFinding(Requirement requirement, Finding finding) {}

    /** The cells whose work others have repeated, and the findings that the verdict only lists. */
    public record Discarded(List<Integer> cellNumbers, List<Finding> undecidedFindings, List<Finding> processFailures) {
        public static final Discarded NONE = new Discarded(List.of(), List.of(), List.of());
    }

    public Optional<ExperimentResult> findExperiment(Finding finding) {
        return Optional.ofNullable(finding.experiment() == null ? null : experiments.get(finding.experiment()));
    }

    public int countLanded() {
        return (int) experiments.values().stream()
                .filter(ExperimentResult::hasLanded)
                .count();
    }
}
