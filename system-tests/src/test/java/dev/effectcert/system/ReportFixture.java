package dev.effectcert.system;

import static dev.effectcert.system.Browser.MARKUP;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.CellEvent.CellStarted;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.judge.Judge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes the output directory of a scripted run, whose engine is named {@link Browser#MARKUP}. Records are 100 ms apart. */
final class ReportFixture {
    private final List<Event> events = new ArrayList<>();
    private int workflowCount;

    ReportFixture addEvents(Event... newEvents) {
        events.addAll(List.of(newEvents));
        return this;
    }

    /** The experiment gets a workflow of one step, whose index is that of the experiment. */
    ReportFixture addExperiment(Injection injection, Event... experimentEvents) {
        int index = workflowCount++;
        List<Event> cellEvents = new ArrayList<>(index == 0 ? List.of(new CellStarted(3)) : List.of());
        cellEvents.add(
                new ExperimentStarted(new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injection))));
        cellEvents.add(new WorkflowDeclared(
                new PlannedWorkflow(index, PlannedWorkflow.Purpose.SCENARIO, 0, 0, index, 1, false, false),
                "workflow-" + index,
                List.of(index)));
        cellEvents.addAll(List.of(experimentEvents));
        cellEvents.addAll(List.of(new WorkflowCompleted(index, List.of()), new ExperimentEnded()));
        cellEvents.forEach(event -> events.add(new InCell(0, event)));
        return this;
    }

    /** Returns the URL of the report. {@code verdictEditor} can change what the judge made of the records. */
    String writeReport(Path directory, Consumer<ObjectNode> verdictEditor) throws IOException {
        List<EvidenceRecord> records = IntStream.range(0, events.size())
                .mapToObj(index -> new EvidenceRecord(new RecordId(0, index), index * 100_000_000L, events.get(index)))
                .toList();
        Bundle evidence = BundleWriter.writeRecords(
                directory.resolve("evidence"), describeRun(), Map.of(new StreamId(0, 0, 0), records));
        return writeJudgedReport(directory, evidence, verdictEditor);
    }

    /** Reports on a recorded effectively-once pass, because a requirement is met only with complete evidence. */
    static String writeRecordedPass(Path directory) throws IOException {
        ArchiveExtractor.extractArchive(
                Path.of("../harness/cli/src/test/fixtures/0.4.0-pass.tar.gz"), directory, Long.MAX_VALUE);
        RunOutput.writeFiles(
                directory,
                RunOutput.readVerdict(directory).encodeJson(),
                SigningKey.generate(),
                new RunCommands(MARKUP, Path.of(MARKUP)));
        return directory.resolve("report.html").toUri().toString();
    }

    private static String writeJudgedReport(Path directory, Bundle evidence, Consumer<ObjectNode> verdictEditor)
            throws IOException {
        ObjectNode verdict = Json.MAPPER.valueToTree(Judge.judgeEvidence(evidence));
        verdictEditor.accept(verdict);
        RunOutput.writeFiles(
                directory, Json.encode(verdict), SigningKey.generate(), new RunCommands(MARKUP, Path.of(MARKUP)));
        return directory.resolve("report.html").toUri().toString();
    }

    static RunDescription describeRun() {
        ObjectNode manifest = Json.MAPPER.valueToTree(
                Manifests.load(CommandProcess.LAUNCHER.resolveSibling("engines/reference/engine.yaml")));
        manifest.put("name", MARKUP).put("version", MARKUP);
        return new RunDescription(
                "run",
                "test",
                "sha256:0",
                1,
                Json.decode(Json.encode(manifest), Manifest.class),
                Profiles.load(Profiles.THOROUGH),
                1,
                1,
                1);
    }
}
