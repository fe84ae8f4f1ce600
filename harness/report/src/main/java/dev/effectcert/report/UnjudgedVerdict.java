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

    private UnjudgedVerdict() {}

    /** Returns the verdict that a lab publishes when it abandons the judgment of {@code evidence}. */
    public static Verdict createAbandoned(Bundle evidence) {
        return createVerdict(
                evidence.getRun(),
                evidence.getPlan(),
                evidence.getDigest(),
                ABANDONED_SUMMARY,
                "judging this run timed out, or ended several coordinators in a row; their heap may be too small");
    }

    /** Returns the verdict that replaces a pass if the run was cancelled too late for {@code evidence} to show it. */
    public static Verdict createCancelled(Bundle evidence) {
        return createVerdict(
                evidence.getRun(),
                evidence.getPlan(),
                evidence.getDigest(),
                "The outcome is runner_blocked, because the run was cancelled.",
                "the run was cancelled before its verdict was published");
    }

    /** Returns whether {@code verdict} claims to be one of {@link #createAbandoned} or {@link #createCancelled}. The judge never skips every row. */
    public static boolean isAbandoned(Verdict verdict) {
        return !verdict.requirements().isEmpty()
                && verdict.requirements().stream().allMatch(row -> row.reason() == Reason.NOT_JUDGED);
    }

    public static Verdict createVerdict(
            RunDescription run, Plan plan, String evidenceDigest, String summary, String cause) {
        List<RequirementResult> requirements = Arrays.stream(Requirement.values())
                .map(id -> new RequirementResult(id, Status.RUNNER_BLOCKED, Reason.NOT_JUDGED, cause, 0, List.of()))
                .toList();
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
                requirements,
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
                        null),
                null,
                null,
                null,
                new Verdict.RunTimings(0, 0, 0));
    }
}
