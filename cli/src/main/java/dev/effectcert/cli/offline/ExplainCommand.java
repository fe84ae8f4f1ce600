package dev.effectcert.cli.offline;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.text.LostDispatches;
import dev.effectcert.report.text.StepDescriber;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.history.StepHistories;
import dev.effectcert.verdict.history.StepHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Prints the history of one step from a run's evidence.")
public final class ExplainCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "The output directory of a run.")
    Path outputDirectory = Path.of("");

    @Parameters(index = "1", paramLabel = "STEP", description = "The step's index, as findings give it.")
    int step;

    @Option(names = "--all", description = "Lists every dispatch. Default: a series of lost dispatches is summarized.")
    boolean shouldListAll;

    @Override
    public Integer call() throws IOException {
        Bundle bundle = RunOutput.openEvidence(outputDirectory);
        ForkJoinTask<?> hashing = ForkJoinTask.adapt(bundle::hashStreams).fork();
        Plan plan = bundle.getPlan();
        RunOutput.checkSchedule(outputDirectory, bundle);
        hashing.join();
        DefectCollector evidence = new DefectCollector(bundle);
        StepHistory history = StepHistories.loadHistories(evidence, plan, List.of(step))
                .firstEntry()
                .getValue();

        List<StepEvent> events = StepDescriber.describeHistory(plan, history);
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("TIME", "RECORD", "ACTOR", "EVENT"));
        for (StepEvent event : shouldListAll ? events : LostDispatches.collapseSeries(events, Set.of())) {
            rows.add(List.of(event.formatTime(), event.getId().toString(), event.formatActor(), event.description()));
        }
        if (evidence.hasDefects()) {
            // On standard output, so that a saved or pasted history keeps the warning.
            System.out.println("NOT VERIFIED: the evidence is defective, so records may be missing or altered.\n");
        }
        System.out.println(StepDescriber.describePlan(plan, step) + "\n");
        System.out.print(TerminalText.escapeControls(TerminalText.formatTable(rows)));
        return evidence.reportDefects();
    }
}
