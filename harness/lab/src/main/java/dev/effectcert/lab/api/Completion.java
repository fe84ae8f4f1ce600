package dev.effectcert.lab.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The summary of a published verdict.
 *
 * @param abortCause why the run was sealed early; it may quote an engine's log
 * @param rerunId the run that the lab queued because this one could not be judged, or not by the current rules
 * @param rulesVersion that of the verdict; null if a release before 0.4.0 finished the run
 * @param warnings what the results lack, and why the verdict may be outdated
 * @param undecidedFindings the first repeats and missing effects that the verdict could neither excuse nor count
 */
public record Completion(
        Instant finishedAt,
        Outcome outcome,
        boolean certifying,
        String summary,
        String evidenceDigest,
        @Nullable String abortCause,
        @Nullable String rerunId,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> warnings,

        @Nullable Integer rulesVersion,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> undecidedFindings) {
    // An engine's text must not make the run's record too large for the registry.
    private static final int MAX_TEXT_LENGTH = 8192;
    private static final int MAX_WARNING_LENGTH = 512;
    private static final int MAX_WARNINGS = 32;

    private static final int MAX_UNDECIDED_FINDINGS = 5;
    private static final String OTHER_VERDICT_WARNING =
            "After a restore from older disks, this run has another verdict too: ";

    public Completion {
        summary = truncateText(summary, MAX_TEXT_LENGTH);
        abortCause = abortCause == null ? null : truncateText(abortCause, MAX_TEXT_LENGTH);
        warnings = warnings.stream()
                .limit(MAX_WARNINGS)
                .map(text -> truncateText(text, MAX_WARNING_LENGTH))
                .toList();
    }

    /** Creates a completion without a {@code rulesVersion}. */
    public Completion(
            Instant finishedAt,
            Outcome outcome,
            boolean certifying,
            String summary,
            String evidenceDigest,
            @Nullable String abortCause,
            @Nullable String rerunId,
            List<String> warnings) {
        this(finishedAt, outcome, certifying, summary, evidenceDigest, abortCause, rerunId, warnings, null, List.of());
    }

    public static Completion summarizeVerdict(
            Verdict verdict, @Nullable String abortCause, @Nullable String rerunId, List<String> warnings) {
        return new Completion(
                Instant.now(),
                verdict.outcome(),
                verdict.certifying(),
                verdict.summary(),
                verdict.evidenceDigest(),
                abortCause,
                rerunId,
                warnings,
                verdict.rulesVersion(),
                describeUndecidedFindings(verdict));
    }

    public Completion withWarning(String warning) {
        return new Completion(
                finishedAt,
                outcome,
                certifying,
                summary,
                evidenceDigest,
                abortCause,
                rerunId,
                Stream.concat(Stream.of(warning), warnings.stream()).toList(),
                rulesVersion,
                undecidedFindings);
    }

    public Completion withOtherVerdict(Outcome otherOutcome, String receiptName) {
        return withWarning(OTHER_VERDICT_WARNING + otherOutcome.getCode() + " (receipt " + receiptName + ").");
    }

    /** Returns whether this verdict is a failure, or one that a restore has lost was. */
    public boolean includesFailure() {
        return outcome == Outcome.FAIL
                || warnings.stream()
                        .anyMatch(warning -> warning.startsWith(OTHER_VERDICT_WARNING + Outcome.FAIL.getCode()));
    }

    public Completion withRerunId(@Nullable String newRerunId) {
        return new Completion(
                finishedAt,
                outcome,
                certifying,
                summary,
                evidenceDigest,
                abortCause,
                newRerunId,
                warnings,
                rulesVersion,
                undecidedFindings);
    }

    private static List<String> describeUndecidedFindings(Verdict verdict) {
        List<Finding> findings = Stream.concat(
                        Stream.ofNullable(verdict.coverage().tasks())
                                .flatMap(tasks -> tasks.undecidedFindings().stream()),
                        verdict.requirements().stream()
                                .flatMap(row -> row.findings().stream())
                                .filter(Finding::leavesStepUndecided))
                .toList();
        Stream<String> listed = findings.stream()
                .limit(MAX_UNDECIDED_FINDINGS)
                .map(finding -> truncateText(
                        "Run %s, finding %s: %s".formatted(verdict.runId(), finding.id(), finding.message()),
                        MAX_WARNING_LENGTH));
        return findings.size() > MAX_UNDECIDED_FINDINGS
                ? Stream.concat(
                                listed,
                                Stream.of("Run " + verdict.runId() + " has more such findings in its verdict.json."))
                        .toList()
                : listed.toList();
    }

    private static String truncateText(String text, int maxLength) {
        return text.substring(0, Math.min(text.length(), maxLength));
    }
}
