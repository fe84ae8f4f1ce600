package dev.effectcert.cli.offline;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.experiment.BatchPosition;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.text.CellHistories;
import dev.effectcert.report.text.FindingHistory;
import dev.effectcert.report.text.Formats;
import dev.effectcert.report.text.LogExcerpt;
import dev.effectcert.report.text.LostDispatches;
import dev.effectcert.report.text.StepDescriber;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepHistories;
import dev.effectcert.verdict.history.StepHistory;
import dev.effectcert.verdict.result.ExperimentResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Prints the history of one step, finding or experiment from a run's evidence.")
public final class ExplainCommand implements Callable<Integer> {
    private static final String UNJUDGED_NOTICE =
            "An earlier release recorded this evidence, so its records are listed but not judged again.\n";

    @Parameters(index = "0", paramLabel = "DIR", description = "The output directory of a run.")
    Path outputDirectory = Path.of("");

    @Parameters(
            index = "1",
            paramLabel = "STEP|FINDING",
            description =
                    "The index of a step of the main deployment, the id of a finding, such as F1, or the id of an experiment.")
    String target = "";

    @Option(names = "--all", description = "Lists every dispatch. Default: a series of lost dispatches is summarized.")
    boolean shouldListAll;

    @Override
    public Integer call() throws IOException {
        if (target.matches("-?\\d{1,9}")) {
            return explainStep(Integer.parseInt(target));
        }
        StoredRun run = new StoredRun(outputDirectory);
        Finding finding = run.findFinding(target).orElse(null);
        if (finding == null) {
            return printText(run.getEvidence(), explainExperiment(run));
        }
        return printText(
                run.getEvidence(),
                run.hasCurrentFormat() ? explainFinding(run, finding) : explainUnjudgedFinding(run, finding));
    }

    private int explainStep(int step) throws IOException {
        Bundle bundle = RunOutput.openEvidence(outputDirectory);
        ForkJoinTask<?> hashing = ForkJoinTask.adapt(bundle::hashStreams).fork();
        Plan plan = bundle.getPlan();

        hashing.join();
        DefectCollector evidence = new DefectCollector(bundle);
        EvidenceSource mainTask = evidence.findMainTask()
                .orElseThrow(() -> new InvalidInputException(
                        "step: is %s, but this run has no main deployment; name a finding or an experiment"
                                .formatted(step)));
        if (!bundle.hasCurrentFormat()) {
            return printText(
                    evidence,
                    UNJUDGED_NOTICE + "\n" + formatEvents(UnjudgedEvidence.describeStep(mainTask, step, List.of())));
        }
        StepHistory history = StepHistories.loadHistories(mainTask, plan, List.of(step))
                .firstEntry()
                .getValue();
        return printText(
                evidence,
                StepDescriber.describePlan(plan, step) + "\n\n"
                        + formatEvents(StepDescriber.describeHistory(plan, history)));
    }

    private String explainFinding(StoredRun run, Finding finding) throws IOException {
        FindingHistory history =
                FindingHistory.loadHistory(run.getEvidence(), run.getCells().cells(), finding);
        String experiment = run.getCells()
                .findExperiment(finding)
                .map(result -> "Experiment %s. %s\n"
                        .formatted(result.id(), result.experiment().describeExperiment()))
                .orElse("");
        Set<RecordId> citedRecords = Set.copyOf(finding.records());
        List<String> logLines = LogExcerpt.selectLines(outputDirectory, history);
        return history.formatSummary()
                + experiment
                + (history.events().isEmpty()
                        ? "Cited records: " + finding.records() + "\n"
                        : "\n" + history.plannedStep() + " The finding cites the records with a *.\n\n"
                                + formatTable(
                                        history.insertRequests(selectEvents(history.events(), citedRecords)),
                                        citedRecords))
                + (logLines.isEmpty()
                        ? ""
                        : "\nThe engine's output about this step:\n" + String.join("\n", logLines) + "\n");
    }

    private String explainUnjudgedFinding(StoredRun run, Finding finding) {
        List<StepEvent> events = UnjudgedEvidence.describeFinding(run.getEvidence(), finding);
        Set<RecordId> citedRecords = Set.copyOf(finding.records());
        return "%s%s (%s): %s\n"
                        .formatted(
                                UNJUDGED_NOTICE, finding.id(), finding.reason().getCode(), finding.message())
                + (events.isEmpty()
                        ? "Cited records: " + finding.records() + "\n"
                        : "\nThe finding cites the records with a *.\n\n"
                                + formatTable(selectEvents(events, citedRecords), citedRecords));
    }

    private String explainExperiment(StoredRun run) {
        ExperimentResult result = run.listExperiments(target).getFirst();
        boolean isJudged = run.hasCurrentFormat();
        StringBuilder text = new StringBuilder(isJudged ? "" : UNJUDGED_NOTICE)
                .append("Experiment %s%s. %s\n"
                        .formatted(
                                target,
                                isJudged ? ": " + Formats.formatConstant(result.getGrade()) : "",
                                result.experiment().describeExperiment()));
        result.findings().forEach(finding -> text.append(finding.message()).append('\n'));
        for (ExperimentResult.CellAttempt entry : result.attempts()) {
            text.append("\nOn cell %s%s%s\n"
                            .formatted(
                                    entry.cell().getCell(),
                                    describeBatch(entry.attempt().batch()),
                                    isJudged
                                            ? ": "
                                                    + Formats.formatConstant(
                                                            entry.attempt().status())
                                            : ""))
                    .append(formatEvents(CellHistories.describeAttempt(entry.cell(), entry.attempt())));
        }
        return text.toString();
    }

    private static String describeBatch(@Nullable BatchPosition batch) {
        return batch == null ? "" : ", in a batch of " + batch.experiments().size();
    }

    private String formatEvents(List<StepEvent> events) {
        return formatTable(selectEvents(events, Set.of()), Set.of());
    }

    private List<StepEvent> selectEvents(List<StepEvent> events, Set<RecordId> citedRecords) {
        return shouldListAll ? events : LostDispatches.collapseSeries(events, citedRecords);
    }

    private static String formatTable(List<StepEvent> events, Set<RecordId> citedRecords) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("TIME", "RECORD", "ACTOR", "EVENT"));
        for (StepEvent event : events) {
            rows.add(List.of(
                    event.formatTime(),
                    event.getId() + (citedRecords.contains(event.getId()) ? " *" : ""),
                    event.formatActor(),
                    event.description()));
        }
        return TerminalText.formatTable(rows);
    }

    private static int printText(DefectCollector evidence, String text) {
        if (evidence.hasDefects()) {
            // On standard output, so that a saved or pasted history keeps the warning.
            System.out.println("NOT VERIFIED: the evidence is defective, so records may be missing or altered.\n");
        }
        System.out.print(TerminalText.escapeControls(text));
        return evidence.reportDefects();
    }
}
