package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.RunEvent.ProgramStarted;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.checker.CheckerSuite;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepReader;
import dev.effectcert.verdict.result.LabStallCounter;
import dev.effectcert.verdict.result.ResultTable;
import dev.effectcert.verdict.text.Summary;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Judges evidence. The result depends on nothing else: no clock, stream order or thread timing.
 *
 * <p>A parallel first pass ({@link RunHistory}) sets aside the steps that have one attempt with ids of its own. A second
 * pass ({@link StepReader}) loads every other step in full and hands it to each requirement's checker. Canaries
 * and control races take the same path, ahead of the engine's steps. The calling thread owns all state here. Repeats
 * are classified in parallel, so no query of {@link RunHistory} may change it.
 */
public final class Judge {
    /** About 100 MB of records with ids of ordinary length. */
    public static final int BATCH_RECORD_LIMIT = 250_000;

    private Judge() {}

    /** Returns the verdict, with a {@code totalMs} of 0. Missing or damaged streams give a verdict too. */
    public static Verdict judgeEvidence(EvidenceSource source) {
        return judgeEvidence(source, (_, _) -> {});
    }

    /** Also passes {@code listener} every finding, of which the verdict keeps only a few. */
    public static Verdict judgeEvidence(EvidenceSource source, FindingListener listener) {
        return judgeEvidence(source, listener, BATCH_RECORD_LIMIT);
    }

    static Verdict judgeEvidence(EvidenceSource source, FindingListener listener, int batchRecordLimit) {
        Plan plan = source.getPlan();
        CompletableFuture<String> scheduleDigest = CompletableFuture.supplyAsync(plan::computeScheduleDigest);
        RunHistory history = RunHistory.scanEvidence(source, plan);
        ResultTable results = new ResultTable(history, listener);
        CheckerSuite suite = new CheckerSuite(history, results);
        try {
            suite.runCheckers(source, batchRecordLimit);
        } catch (RuntimeException e) {
            results.failUnfinishedRows(e.toString());
        }

        RunDescription run = history.run();
        Manifest manifest = run.manifest();
        List<RequirementResult> rows = results.createResults();
        Outcome outcome = Outcome.fromStatuses(
                rows.stream().map(RequirementResult::status).toList());
        Coverage coverage = suite.createCoverage();
        Verdict.Counts counts = suite.createCounts();
        return new Verdict(
                Verdict.FORMAT_VERSION,
                Verdict.RULES_VERSION,
                outcome,
                manifest.guarantee(),
                Summary.summarizeResults(outcome, run, rows, counts, coverage),
                plan.isStillCertifying(),
                run.runId(),
                new Verdict.Engine(manifest.name(), manifest.version()),
                run.harnessVersion(),
                run.profile().name(),
                run.seed(),
                run.buildDigest(),
                scheduleDigest.join(),
                source.getDigest(),
                rows,
                suite.describeExperiments(rows),
                counts,
                coverage,
                suite.getDetectionPower(),
                LabStallCounter.countStalls(history),
                listPrograms(history),
                new Verdict.RunTimings(0, plan.getTotalQuiet().toMillis(), 0));
    }

    private static List<ProgramStarted> listPrograms(RunHistory history) {
        return history.log().listEvents(ProgramStarted.class).stream()
                .map(Recorded::event)
                .distinct()
                .sorted(Comparator.comparing(ProgramStarted::path).thenComparing(ProgramStarted::digest))
                .toList();
    }
}
