package dev.effectcert.report;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** Creates a {@code runner_blocked} verdict that says nothing about the engine. */
public final class UnjudgedVerdict {
    private static final String ABANDONED_SUMMARY =
            "The outcome is runner_blocked, because no coordinator finished judging the evidence.";

    private static final String UPGRADED_SUMMARY =
            "The outcome is runner_blocked, because the lab was upgraded during the run.";

    private UnjudgedVerdict() {}

    /** Returns the verdict that a lab publishes if it cannot judge {@code evidence}. */
    public static Verdict createAbandoned(Bundle evidence) {
        boolean isCurrent = evidence.hasCurrentFormat();
        return createVerdict(
                evidence.getRun(),
                evidence.getPlan(),
                evidence.getDigest(),
                isCurrent ? ABANDONED_SUMMARY : UPGRADED_SUMMARY,
                isCurrent
                        ? "judging this run timed out, or ended several coordinators in a row; their heap may be too small"
                        : "harness %s recorded the evidence, which lacks records that rules version %s needs"
                                .formatted(evidence.getRun().harnessVersion(), Verdict.RULES_VERSION));
    }

    /** Returns the verdict of a cancelled run, in which a violation and a failure of the harness stand. */
    public static Verdict applyCancellation(Verdict judged) {
        return judged.outcome() == Outcome.PASS || judged.outcome() == Outcome.BLOCKED
                ? createCancelled(judged)
                : judged;
    }

    /** Withdraws the results of {@code judged}. Its counts and coverage remain true. */
    static Verdict createCancelled(Verdict judged) {
        return new Verdict(
                judged.formatVersion(),
                judged.rulesVersion(),
                Outcome.RUNNER_BLOCKED,
                judged.guarantee(),
                "The outcome is runner_blocked, because the run was cancelled.",
                false,
                judged.runId(),
                judged.engine(),
                judged.harnessVersion(),
                judged.profile(),
                judged.seed(),
                judged.buildDigest(),
                judged.scheduleDigest(),
                judged.evidenceDigest(),
                listUnjudgedRows("the run was cancelled before its verdict was published"),
                null,
                judged.counts(),
                judged.coverage(),
                judged.detectionPower(),
                judged.labStalls(),
                judged.programs(),
                judged.timings());
    }

    /** Returns whether {@code verdict} claims to be one of {@link #createCancelled}. Only the judge measures stalls. */
    static boolean isCancelled(Verdict verdict) {
        return isAbandoned(verdict) && verdict.labStalls() != null;
    }

    /** Returns whether {@code verdict} claims to be one of {@link #createAbandoned} or {@link #createCancelled}. The judge never skips every row. */
    public static boolean isAbandoned(Verdict verdict) {
        return !verdict.requirements().isEmpty()
                && verdict.requirements().stream().allMatch(row -> row.reason() == Reason.NOT_JUDGED);
    }

    public static Verdict createVerdict(
            RunDescription run, Plan plan, String evidenceDigest, String summary, String cause) {
        return new Verdict(
                Verdict.FORMAT_VERSION,
                Verdict.RULES_VERSION,
                Outcome.RUNNER_BLOCKED,
                run.manifest().guarantee(),
                summary,
                false,
                run.runId(),
                new Verdict.Engine(run.manifest().name(), run.manifest().version()),
                run.harnessVersion(),
                run.profile().name(),
                run.seed(),
                run.buildDigest(),
                plan.computeScheduleDigest(),
                evidenceDigest,
                listUnjudgedRows(cause),
                null,
                new Verdict.Counts(run.profile().hosts(), run.profile().workflows(), plan.getStepCount(), 0, 0, 0, 0),
                new Coverage(
                        new TreeMap<>(),
                        List.of(),
                        List.of(),
                        new Coverage.Controls(0, 0, 0, 0),
                        0,
                        0,
                        0,
                        List.of(),
                        0,
                        0,
                        false,
                        null,
                        null),
                null,
                null,
                null,
                new Verdict.RunTimings(0, 0, 0));
    }

    private static List<RequirementResult> listUnjudgedRows(String cause) {
        return Arrays.stream(Requirement.values())
                .map(id -> new RequirementResult(id, Status.RUNNER_BLOCKED, Reason.NOT_JUDGED, cause, 0, List.of()))
                .toList();
    }
}
