package dev.effectcert.cli.selftest;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.verdict.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The results of {@code selftest}, which is also its JSON output. */
record SelftestReport(int runCount, int unexpectedCount, List<Trial> runs) {
    /**
     * One run of one engine.
     *
     * @param name the name of its {@link TestCase}
     * @param outputDirectory null if the run's output was deleted
     */
    record Trial(
            String name,
            Expectation expected,
            long seed,
            Outcome outcome,
            boolean matches,
            String summary,
            long totalMs,
            @Nullable String outputDirectory) {
        String formatLine() {
            String line = "%s, seed %s: %s in %s"
                    .formatted(name, seed, outcome.getCode(), TerminalText.formatSeconds(totalMs));
            return TerminalText.escapeControls(
                    matches
                            ? line
                            : "%s, but expected %s\n  %s\n  %s"
                                    .formatted(line, expected.formatResult(), summary, outputDirectory));
        }
    }

    static SelftestReport fromTrials(List<Trial> trials) {
        int unexpectedCount =
                (int) trials.stream().filter(trial -> !trial.matches()).count();
        return new SelftestReport(trials.size(), unexpectedCount, trials);
    }

    String formatMatrix() {
        List<Outcome> outcomes = Arrays.stream(Outcome.values())
                .sorted(Comparator.comparingInt(Outcome::getExitCode))
                .toList();
        List<List<String>> rows = new ArrayList<>();
        rows.add(createRow("ENGINE", outcomes.stream().map(Outcome::name), "UNEXPECTED", "EXPECTED"));
        runs.stream()
                .collect(Collectors.groupingBy(Trial::expected, LinkedHashMap::new, Collectors.toList()))
                .forEach((expected, trials) -> rows.add(createRow(
                        expected.getName(),
                        outcomes.stream()
                                .map(outcome ->
                                        formatCell(trials.stream().filter(trial -> trial.outcome() == outcome))),
                        formatCell(trials.stream().filter(trial -> !trial.matches())),
                        expected.formatResult())));
        return "%s\n%s of %s runs gave the expected result.\n"
                        .formatted(TerminalText.formatTable(rows), runCount - unexpectedCount, runCount)
                + runs.stream()
                        .filter(trial -> !trial.matches())
                        .map(trial -> trial.formatLine() + "\n")
                        .collect(Collectors.joining());
    }

    private static List<String> createRow(
            String engine, Stream<String> outcomeCells, String unexpected, String expected) {
        return Stream.of(Stream.of(engine), outcomeCells, Stream.of(unexpected, expected))
                .flatMap(cells -> cells)
                .toList();
    }

    private static String formatCell(Stream<Trial> trials) {
        long trialCount = trials.count();
        return trialCount == 0 ? "-" : Long.toString(trialCount);
    }
}
