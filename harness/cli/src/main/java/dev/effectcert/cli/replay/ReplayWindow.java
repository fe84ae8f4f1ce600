package dev.effectcert.cli.replay;

import dev.effectcert.cli.offline.StoredRun;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Status;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** Chooses a quiet window in which a replay can see what the stored run saw. */
final class ReplayWindow {
    private ReplayWindow() {}

    /** A run observes a cell during all later experiments too, so a finding can take longer than its quiet window. */
    static Duration computeQuietFloor(StoredRun run, Experiment experiment) {
        long longestSpanNs = Stream.ofNullable(run.getCells().experiments().get(experiment.computeId()))
                .flatMapToLong(result -> result.findings().stream()
                        .filter(ReplayWindow::isAgainstEngine)
                        .mapToLong(finding -> measureSpanNs(run.getCells().cells(), finding)))
                .max()
                .orElse(0);
        return run.getEvidence()
                .getPlan()
                .getQuietWindow()
                .plusSeconds(Duration.ofNanos(longestSpanNs).toSeconds());
    }

    static boolean isAgainstEngine(Finding finding) {
        Status status = finding.reason().getStatus();
        return status == Status.UNMET || status == Status.UNOBSERVABLE;
    }

    /** The records of one cell share a clock. */
    private static long measureSpanNs(List<CellEvidence> cells, Finding finding) {
        LongSummaryStatistics times = cells.stream()
                .filter(cell -> Integer.valueOf(cell.getCell()).equals(finding.cell()))
                .flatMap(cell -> cell.getRecords().stream())
                .filter(record -> finding.records().contains(record.id()))
                .mapToLong(EvidenceRecord::timeNs)
                .summaryStatistics();
        return times.getCount() == 0 ? 0 : times.getMax() - times.getMin();
    }
}
