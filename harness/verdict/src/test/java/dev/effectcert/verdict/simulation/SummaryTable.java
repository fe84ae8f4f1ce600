package dev.effectcert.verdict.simulation;

import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.simulation.Incidents.Exposure;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the judge's outcomes over many histories as Markdown tables. */
record SummaryTable(List<JudgedHistory> histories) {

    String formatSummary() {
        var text = new StringBuilder("%s histories, %s with a wrong verdict%n%n"
                .formatted(
                        histories.size(),
                        countHistories(history -> !history.errors().isEmpty())));
        text.append("| Histories | Count | fail | blocked | pass | Blocked share |\n|---|---|---|---|---|---|\n");
        Predicate<JudgedHistory> isCorrect = JudgedHistory::isCorrectEngine;
        Predicate<JudgedHistory> hasViolation = JudgedHistory::hasViolation;

        text.append(formatRow("Correct engine", isCorrect));
        for (Guarantee guarantee : Guarantee.values()) {
            text.append(formatRow(
                    "Correct engine, " + formatName(guarantee),
                    isCorrect.and(history -> history.design().guarantee() == guarantee)));
        }
        text.append(formatRow("Correct engine, with a repeat", isCorrect.and(JudgedHistory::hasRepeat)))
                .append(formatRow(
                        "Correct engine, with a repeat and no noise",
                        isCorrect.and(JudgedHistory::hasRepeat).and(history -> !history.hasNoise())))
                .append(formatRow(
                        "Correct engine, with a repeat or an abandonment, and planned faults",
                        isCorrect.and(history ->
                                (history.hasRepeat() || history.hasMissingEffect()) && !history.hasOnlyNoise())))
                .append(formatRow(
                        "Correct engine, with an abandonment", isCorrect.and(JudgedHistory::hasMissingEffect)))
                .append(formatRow(
                        "Mutant, no violation", isCorrect.or(hasViolation).negate()));
        for (Exposure exposure : Exposure.values()) {
            text.append(formatRow(
                    "Violation, exposure " + formatName(exposure), history -> history.hasViolationWith(exposure)));
        }
        text.append(formatRow(
                "Violation, exposure fault, no noise",
                history -> history.hasViolationWith(Exposure.FAULT) && !history.hasNoise()));
        text.append("\n| Mutant | Histories | Violating | fail/blocked/pass |\n|---|---|---|---|\n");
        for (Mutation mutation : histories.stream()
                .map(history -> history.design().mutation())
                .distinct()
                .sorted()
                .toList()) {
            Predicate<JudgedHistory> isMutant = history -> history.design().hasMutation(mutation);
            text.append("| %s | %s | %s | %s |%n"
                    .formatted(
                            formatName(mutation),
                            countHistories(isMutant),
                            countHistories(isMutant.and(hasViolation)),
                            formatOutcomes(isMutant.and(hasViolation), "/")));
        }
        return text.toString();
    }

    private String formatRow(String title, Predicate<JudgedHistory> condition) {
        long count = countHistories(condition);
        long blockedCount = countHistories(condition.and(history -> history.getOutcome() == Outcome.BLOCKED));
        return String.format(
                Locale.ROOT,
                "| %s | %s | %s | %.2f%% |%n",
                title,
                count,
                formatOutcomes(condition, " | "),
                100.0 * blockedCount / Math.max(1, count));
    }

    private String formatOutcomes(Predicate<JudgedHistory> condition, String separator) {
        return Stream.of(Outcome.FAIL, Outcome.BLOCKED, Outcome.PASS)
                .map(outcome ->
                        Long.toString(countHistories(condition.and(history -> history.getOutcome() == outcome))))
                .collect(Collectors.joining(separator));
    }

    private long countHistories(Predicate<JudgedHistory> condition) {
        return histories.stream().filter(condition).count();
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
