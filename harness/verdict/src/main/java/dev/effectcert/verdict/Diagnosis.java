package dev.effectcert.verdict;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a verdict means for its reader. It follows from the requirements and the coverage, and no outcome depends on it.
 *
 * @param causes empty for a pass
 */
public record Diagnosis(Duplicates duplicates, List<Cause> causes) {
    private static final Set<Reason> FORBIDDEN_REPEATS = Set.of(Reason.REPEATED_EFFECT, Reason.UNJUSTIFIED_REPEAT);
    private static final Set<Reason> UNDETERMINED_REPEATS =
            Set.of(Reason.UNDETERMINED_REPEAT, Reason.UNDECLARED_SETTING, Reason.REPEAT_DURING_LAB_NOISE);

    /** With one of these, the judge drops the findings of some repeats, or cannot see them. */
    private static final Set<Reason> CONCEALING_REASONS = Set.of(
            Reason.NOT_JUDGED,
            Reason.CHECKER_FAILED,
            Reason.EVIDENCE_INCOMPLETE,
            Reason.LIMIT_EXCEEDED,
            Reason.EXECUTION_ID_REUSED);

    private static final int MAX_NAMED_FINDINGS = 5;

    /** Whether any step had a second effect. {@code message} begins with the description of {@code status}. */
    public record Duplicates(DuplicateStatus status, String message) {}

    /** Of several, the first applies. */
    public enum DuplicateStatus {
        FORBIDDEN("A duplicate was found."),
        UNDETERMINED("A step ran again, and the evidence does not show whether the guarantee permits that."),
        UNKNOWN("The run does not show whether there was a duplicate."),
        EXPLAINED("No duplicate was found: the guarantee permits each repeat."),
        NONE("No duplicate was found.");

        private final String description;

        DuplicateStatus(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    public static Diagnosis diagnoseResults(List<RequirementResult> rows, Coverage coverage) {
        List<Cause> causes = Cause.listCauses(rows);
        return new Diagnosis(describeDuplicates(rows, coverage, /* isPass= */ causes.isEmpty()), causes);
    }

    private static Duplicates describeDuplicates(List<RequirementResult> rows, Coverage coverage, boolean isPass) {
        List<Finding> findings = Finding.listDistinctFindings(rows);
        List<Finding> forbidden = selectFindings(findings, FORBIDDEN_REPEATS);
        if (!forbidden.isEmpty()) {
            return createDuplicates(DuplicateStatus.FORBIDDEN, formatReference(forbidden));
        }
        List<Finding> undetermined = selectFindings(findings, UNDETERMINED_REPEATS);
        if (!undetermined.isEmpty()) {
            return createDuplicates(DuplicateStatus.UNDETERMINED, formatReference(undetermined));
        }
        List<Finding> undecided = coverage.tasks() == null
                ? List.of()
                : coverage.tasks().undecidedFindings().stream()
                        .filter(finding -> FORBIDDEN_REPEATS.contains(finding.reason())
                                || UNDETERMINED_REPEATS.contains(finding.reason()))
                        .toList();
        if (!undecided.isEmpty()) {
            return createDuplicates(
                    DuplicateStatus.UNDETERMINED,
                    " It did so in work that was interrupted." + formatReference(undecided));
        }
        if (rows.stream().anyMatch(row -> CONCEALING_REASONS.contains(row.reason()))
                || !selectFindings(findings, CONCEALING_REASONS).isEmpty()) {
            return createDuplicates(DuplicateStatus.UNKNOWN, "");
        }
        String caveat = isPass ? "" : " A run that does not pass may have missed a duplicate.";
        return coverage.explainedRepeatCount() == 0
                ? createDuplicates(DuplicateStatus.NONE, caveat)
                : createDuplicates(
                        DuplicateStatus.EXPLAINED,
                        String.format(
                                Locale.ROOT,
                                " Steps that ran again to replace a lost execution: %,d.%s",
                                coverage.explainedRepeatCount(),
                                caveat));
    }

    private static Duplicates createDuplicates(DuplicateStatus status, String detail) {
        return new Duplicates(status, status.getDescription() + detail);
    }

    private static List<Finding> selectFindings(List<Finding> findings, Set<Reason> reasons) {
        return findings.stream()
                .filter(finding -> reasons.contains(finding.reason()))
                .toList();
    }

    /** The findings of the first releases have no id. */
    private static String formatReference(List<Finding> findings) {
        String ids = findings.stream()
                .map(Finding::id)
                .filter(Objects::nonNull)
                .limit(MAX_NAMED_FINDINGS)
                .collect(Collectors.joining(", "));
        return ids.isEmpty() ? "" : " See " + ids + (findings.size() > MAX_NAMED_FINDINGS ? " and others." : ".");
    }
}
