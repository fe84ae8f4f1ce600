package dev.effectcert.cli.compare;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.report.VerdictComparison;
import dev.effectcert.report.text.Formats;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Formats the differences between two runs for a terminal. */
final class RunComparison {
    private RunComparison() {}

    static String compareVerdicts(Verdict before, Verdict after) {
        Map<String, Function<Verdict, Object>> fields = new LinkedHashMap<>();
        fields.put("outcome", verdict -> verdict.outcome().getCode());
        fields.put(
                "engine",
                verdict -> verdict.engine().name() + " "
                        + Objects.toString(verdict.engine().version(), ""));
        fields.put("build", verdict -> "%.19s".formatted(verdict.buildDigest()));
        fields.put("guarantee", verdict -> Formats.formatConstant(verdict.guarantee()));
        fields.put("profile", Verdict::profile);
        fields.put("seed", Verdict::seed);
        fields.put("rules version", Verdict::rulesVersion);
        fields.put("experiments landed", verdict -> verdict.counts().experiments());
        fields.put("explained repeats", verdict -> verdict.coverage().explainedRepeatCount());
        fields.put("avoidable repeats", verdict -> verdict.coverage().avoidableRepeatCount());
        List<List<String>> rows = new ArrayList<>(List.of(List.of("", "BEFORE", "AFTER")));
        fields.forEach((name, field) -> rows.add(
                List.of(name, field.apply(before).toString(), field.apply(after).toString())));

        List<String> changes = Stream.of(Requirement.values())
                .filter(id -> !findRow(before, id)
                        .map(RequirementResult::reason)
                        .equals(findRow(after, id).map(RequirementResult::reason)))
                .sorted(Comparator.comparing(
                        id -> findRow(after, id).map(RequirementResult::status).orElse(Status.INAPPLICABLE)))
                .map(id -> "  %s: %s -> %s\n".formatted(id.getCode(), describeRow(before, id), describeRow(after, id)))
                .toList();
        return "%s\nRequirements: %s changed\n%s"
                .formatted(TerminalText.formatTable(rows), changes.size(), String.join("", changes));
    }

    /** Lists the worst new results first. An experiment of only one run is listed if anything went wrong in it. */
    static String compareExperiments(
            SortedMap<String, ExperimentResult> before, SortedMap<String, ExperimentResult> after) {
        List<ExperimentResult> common = after.values().stream()
                .filter(result -> before.containsKey(result.id()))
                .toList();
        List<String> changes = new ArrayList<>();
        for (ExperimentResult result : sortByGrade(common)) {
            ExperimentResult previous = Objects.requireNonNull(before.get(result.id()));
            if (previous.getGrade() != result.getGrade()) {
                changes.add(formatLine(formatGrade(previous) + " -> " + formatGrade(result), result));
            }
        }
        return "\nExperiments in both runs: %s, of which %s changed\n".formatted(common.size(), changes.size())
                + String.join("", changes)
                + formatUnmatched("BEFORE", before, after)
                + formatUnmatched("AFTER", after, before);
    }

    /** A verdict of an earlier release lacks some rows. */
    private static Optional<RequirementResult> findRow(Verdict verdict, Requirement id) {
        return verdict.requirements().stream().filter(row -> row.id() == id).findFirst();
    }

    private static String describeRow(Verdict verdict, Requirement id) {
        return findRow(verdict, id).map(VerdictComparison::describeRow).orElse("absent");
    }

    private static String formatUnmatched(
            String name, SortedMap<String, ExperimentResult> own, SortedMap<String, ExperimentResult> other) {
        List<ExperimentResult> unmatched = own.values().stream()
                .filter(result -> !other.containsKey(result.id()))
                .toList();
        List<String> lines = sortByGrade(unmatched).stream()
                .filter(result -> !result.findings().isEmpty())
                .map(result -> formatLine(formatGrade(result), result))
                .toList();
        return unmatched.isEmpty()
                ? ""
                : "\nExperiments only in %s: %s, of which %s had a finding or a repeat\n%s"
                        .formatted(name, unmatched.size(), lines.size(), String.join("", lines));
    }

    private static List<ExperimentResult> sortByGrade(List<ExperimentResult> results) {
        return results.stream()
                .sorted(Comparator.comparing(ExperimentResult::getGrade))
                .toList();
    }

    private static String formatGrade(ExperimentResult result) {
        return Formats.formatConstant(result.getGrade());
    }

    private static String formatLine(String grades, ExperimentResult result) {
        return "  %s: %s. %s\n"
                .formatted(result.id(), grades, result.experiment().describeExperiment());
    }
}
