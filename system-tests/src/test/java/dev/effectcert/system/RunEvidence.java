package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import dev.effectcert.verdict.history.Recorded;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** All records in a run's output directory, in memory. Those of a replay are the records of its cell. */
final class RunEvidence {
    final Bundle bundle;
    final EvidenceSource source;
    final Plan plan;
    private final SortedMap<RecordId, EvidenceRecord> records = new TreeMap<>();

    RunEvidence(Path outputDirectory) throws IOException {
        bundle = Bundle.open(outputDirectory.resolve("evidence"));
        source = bundle.getRun().replay() == null
                ? bundle
                : CellEvidence.readCells(bundle).getFirst();
        plan = source.getPlan();
        for (StreamId stream : bundle.getRun().listStreams()) {
            assertThat(source.readStream(stream, record -> records.put(record.id(), record)))
                    .isEmpty();
        }
    }

    <E extends Event> List<Recorded<E>> listEvents(Class<E> type, Predicate<E> condition) {
        return records.values().stream()
                .filter(record -> type.isInstance(record.event()))
                .map(record -> new Recorded<>(record.id(), record.timeNs(), type.cast(record.event())))
                .filter(record -> condition.test(record.event()))
                .toList();
    }

    List<Scenario> listStagedScenarios() {
        return listEvents(ScenarioEnded.class, end -> end.result() == ScenarioResult.STAGED).stream()
                .map(record -> plan.getScenariosAndSpares().get(record.event().scenario()))
                .toList();
    }

    <E extends Event> long getFirstTimeNs(Class<E> type, Predicate<E> condition) {
        List<Recorded<E>> events = listEvents(type, condition);
        assertThat(events).as(type.getSimpleName()).isNotEmpty();
        return events.getFirst().timeNs();
    }
}
