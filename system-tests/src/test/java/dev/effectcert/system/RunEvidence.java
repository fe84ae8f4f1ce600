package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.experiment.JudgedCell;
import dev.effectcert.verdict.result.ExperimentResult;
import dev.effectcert.verdict.timeline.Recorded;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** All records of one deployment of a run, in memory. */
final class RunEvidence {
    final Bundle bundle;
    final EvidenceSource source;
    final Plan plan;
    private final SortedMap<RecordId, EvidenceRecord> records = new TreeMap<>();

    /** Reads the last task of the main deployment, or else the last cell task without its cell. */
    RunEvidence(Path outputDirectory) throws IOException {
        this(Bundle.open(outputDirectory.resolve("evidence")));
    }

    private RunEvidence(Bundle bundle) {
        this(
                bundle,
                bundle.findMainTask()
                        .map(EvidenceSource.class::cast)
                        .orElseGet(() -> bundle.listTasks().getLast()));
    }

    private RunEvidence(Bundle bundle, EvidenceSource source) {
        this.bundle = bundle;
        this.source = source;
        plan = source.getPlan();
        for (StreamId stream : source.getRun().listStreams()) {
            assertThat(source.readStream(stream, record -> records.put(record.id(), record)))
                    .isEmpty();
        }
    }

    /** Reads the cells that give coverage. */
    List<RunEvidence> readCells() {
        return bundle.listTasks().stream()
                .flatMap(task -> ExperimentJudge.judgeTask(task, CellEvidence.readCells(task)).stream())
                .filter(JudgedCell::givesCoverage)
                .map(cell -> new RunEvidence(bundle, cell.getCell()))
                .toList();
    }

    /** Returns the directory of this deployment's logs within {@code outputDirectory}. */
    Path resolveLogs(Path outputDirectory) {
        return outputDirectory
                .resolve("logs")
                .resolve(RunDescription.formatTaskDirectory(source.getRun().findTaskNumber()));
    }

    ExperimentResult judgeScenario(String name) {
        Scenario scenario = plan.getScenarios().stream()
                .filter(planned -> planned.name().equals(name))
                .findFirst()
                .orElseThrow();
        return ExperimentJudge.judgeCells(bundle)
                .experiments()
                .get(scenario.experiment().computeId());
    }

    /** Returns only the records of the attempt in which the scenario {@code name} landed. */
    RunEvidence readScenario(String name) {
        ExperimentResult.CellAttempt landed = judgeScenario(name).attempts().stream()
                .filter(entry -> entry.attempt().status() == ExperimentAttempt.Status.LANDED)
                .findFirst()
                .orElseThrow();
        RunEvidence evidence = new RunEvidence(bundle, landed.cell());
        evidence.records.values().retainAll(landed.attempt().records());
        return evidence;
    }

    <E extends Event> List<Recorded<E>> listEvents(Class<E> type, Predicate<E> condition) {
        return records.values().stream()
                .filter(record -> type.isInstance(record.event()))
                .map(record -> new Recorded<>(record.id(), record.timeNs(), type.cast(record.event())))
                .filter(record -> condition.test(record.event()))
                .toList();
    }

    <E extends Event> long getFirstTimeNs(Class<E> type, Predicate<E> condition) {
        List<Recorded<E>> events = listEvents(type, condition);
        assertThat(events).as(type.getSimpleName()).isNotEmpty();
        return events.getFirst().timeNs();
    }
}
