package dev.effectcert.cli.terminal;

import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.text.BudgetText;
import dev.effectcert.report.text.CauseText;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.report.text.VerdictText;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Diagnosis;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** The closing text of {@code run}. */
public final class RunSummary {
    private static final List<String> OUTPUT_ENTRIES = List.of(
            "verdict.json", "report.html", "junit.xml", RunExecution.EVIDENCE_DIRECTORY, RunExecution.LOG_DIRECTORY);

    private static final int MAX_DISCARDED_TASK_COUNT = 3;

    private RunSummary() {}

    public static String formatSummary(RunResult result, Path outputDirectory) {
        Verdict verdict = result.verdict();
        List<String> sections = new ArrayList<>(List.of(formatHeadline(result)));
        if (result.isPublished()) {
            sections.add(formatRequirements(verdict));
            sections.add(formatCounts(verdict.counts()) + formatCoverage(verdict) + formatTimings(result));
        }
        if (verdict.outcome() != Outcome.PASS) {
            sections.add(formatDiagnosis(verdict, outputDirectory));
        }
        sections.add(formatPaths(outputDirectory));
        return TerminalText.escapeControls(String.join("\n", sections));
    }

    private static String formatHeadline(RunResult result) {
        Verdict verdict = result.verdict();
        // The paragraph of a cause may quote the same output of a process.
        String abortCause =
                result.abortCause() == null ? "" : result.abortCause().strip();
        String firstLine = abortCause.lines().findFirst().orElse("");
        boolean isQuoted = verdict.diagnoseResults().causes().stream()
                .anyMatch(cause -> cause.example().contains(firstLine));
        return "%s: %s (engine %s, profile %s, seed %s, %s)\n%s\n%s"
                .formatted(
                        verdict.outcome().getCode(),
                        Json.MAPPER.convertValue(verdict.guarantee(), String.class),
                        verdict.engine().name(),
                        verdict.profile(),
                        verdict.seed(),
                        verdict.certifying() ? "certifying" : "not certifying",
                        verdict.summary(),
                        result.abortCause() == null
                                ? ""
                                : "The run was aborted: " + (isQuoted ? firstLine : abortCause) + "\n");
    }

    private static String formatRequirements(Verdict verdict) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of("REQUIREMENT", "STATUS", "REASON", "FINDINGS")));
        for (RequirementResult result : verdict.requirements()) {
            rows.add(List.of(
                    result.id().getCode(),
                    result.status().getCode(),
                    result.reason().getCode(),
                    result.findingCount() == 0 ? "" : TerminalText.formatCount(result.findingCount())));
        }
        return TerminalText.formatTable(rows);
    }

    /** Returns whether a duplicate was found, and a paragraph for each cause. */
    public static String formatDiagnosis(Verdict verdict, Path outputDirectory) {
        Diagnosis diagnosis = verdict.diagnoseResults();
        List<Finding> findings = Finding.listDistinctFindings(verdict.requirements());
        StringBuilder text = new StringBuilder(diagnosis.duplicates().message()).append('\n');
        for (int index = 0; index < diagnosis.causes().size(); index++) {
            Reason reason = diagnosis.causes().get(index).reason();
            text.append('\n')
                    .append(CauseText.formatCause(diagnosis.causes(), index))
                    .append(formatCommands(
                            findings.stream()
                                    .filter(finding -> finding.reason() == reason)
                                    .toList(),
                            outputDirectory));
        }
        return text.toString();
    }

    private static String formatCommands(List<Finding> findings, Path outputDirectory) {
        return findings.stream()
                        .filter(finding -> finding.step() != null)
                        .findFirst()
                        .map(finding -> "  History: " + RunCommands.formatExplain(outputDirectory, finding) + "\n")
                        .orElse("")
                + findings.stream()
                        .filter(finding -> finding.experiment() != null)
                        .findFirst()
                        .map(finding -> "  Replay: "
                                + RunCommands.formatCommand("replay", outputDirectory, String.valueOf(finding.id()))
                                + "\n")
                        .orElse("");
    }

    private static String formatCounts(Verdict.Counts counts) {
        return String.format(
                Locale.ROOT,
                "%,d hosts, %,d workflows, %,d effects in %,d attempts, %,d proven races up to %d wide\n",
                counts.hosts(),
                counts.workflows(),
                counts.effects(),
                counts.attempts(),
                counts.provenRaces(),
                counts.maxProvenWidth());
    }

    private static String formatCoverage(Verdict verdict) {
        StringBuilder text = new StringBuilder();
        if (verdict.coverage().experiments() != null) {
            text.append(VerdictText.describeExperiments(verdict.coverage().experiments()))
                    .append('\n');
        }
        Optional.ofNullable(verdict.coverage().experiments())
                .map(Coverage.Experiments::budget)
                .ifPresent(budget -> BudgetText.listExclusions(budget)
                        .forEach(exclusion -> text.append("Not tested: " + exclusion + "\n")));
        Coverage.Tasks tasks = verdict.coverage().tasks();
        if (tasks != null && tasks.discarded() > 0) {
            text.append("%s of %s tasks gave no coverage, because they were lost, disturbed or stopped\n"
                    .formatted(tasks.discarded(), tasks.total()));
            if (tasks.discardedTasks() != null) {
                tasks.discardedTasks().stream()
                        .limit(MAX_DISCARDED_TASK_COUNT)
                        .forEach(task -> text.append("  " + task.formatDescription() + "\n"));
            } else if (tasks.firstLossCause() != null) {
                text.append("First lost task: %s\n".formatted(tasks.firstLossCause()));
            }
        }
        if (verdict.detectionPower() != null) {
            text.append(VerdictText.describeDetectionPower(verdict.detectionPower()))
                    .append('\n');
        }
        if (verdict.labStalls() != null && verdict.labStalls().count() > 0) {
            text.append("Lab stalls: ")
                    .append(VerdictText.describeStalls(verdict.labStalls()))
                    .append('\n');
        }
        return text.toString();
    }

    private static String formatTimings(RunResult result) {
        Verdict.RunTimings timings = result.verdict().timings();
        String totalTime = TerminalText.formatSeconds(timings.totalMs());
        if (result.abortCause() != null) {
            return "Total time " + totalTime + ", with no quiet window\n";
        }
        return "Harness time %s, total time %s, quiet window %s\n"
                .formatted(
                        TerminalText.formatSeconds(timings.harnessMs()),
                        totalTime,
                        TerminalText.formatSeconds(timings.quietWindowMs()));
    }

    private static String formatPaths(Path outputDirectory) {
        Path labDirectory = outputDirectory.resolve(OutputDirectories.LAB_DIRECTORY);
        return OUTPUT_ENTRIES.stream()
                        .map(outputDirectory::resolve)
                        .filter(Files::exists)
                        .map(path -> path + "\n")
                        .collect(Collectors.joining())
                + (Files.exists(labDirectory)
                        ? labDirectory + " (witness data, kept because the bundle may be incomplete)\n"
                        : "");
    }
}
