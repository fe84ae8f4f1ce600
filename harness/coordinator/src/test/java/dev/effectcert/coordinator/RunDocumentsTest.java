package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunDocumentsTest {
    private static final int MAX_DOCUMENT_BYTES = 256 << 10;
    private static final int MAX_ITEMS_PER_TASK = 256;

    private final SortedMap<String, String> registry = new TreeMap<>();

    @Test
    void shouldStoreFollowUpsThatAreAddedToAStoredReport() {
        List<WorkItem> items = createItems("item", 3);
        RunDocuments first = new RunDocuments();
        storeDocument(
                first,
                first.encodeRun(new ScheduledRun(
                        "run",
                        "red",
                        Instant.EPOCH,
                        items,
                        List.of(),
                        ScheduledRun.LoadPolicy.EXCLUSIVE,
                        Duration.ZERO)));
        for (int count = 1; count <= 2; count++) {
            WorkReport report = new WorkReport(false, false, items.subList(1, 1 + count));
            storeDocument(
                    first,
                    first.encodeTask(new TaskRecord(
                            new TaskId("run", 1),
                            List.of(),
                            TaskRecord.State.DRAINING,
                            List.of(new TaskRecord.Attempt(items.getFirst(), report, null)),
                            List.of())));
        }

        RunDocuments successor = new RunDocuments();
        List<TaskRecord> loaded = new ArrayList<>();
        registry.forEach(
                (name, value) -> successor.loadDocument(new RunDocuments.Write(name, value), _ -> {}, loaded::add));

        assertThat(loaded.getFirst().attempts().getFirst().report())
                .isEqualTo(new WorkReport(false, false, items.subList(1, 3)));
    }

    @Test
    void shouldKeepEveryDocumentOfAHugeRunWithinTheLimitAndLoadItAgain() {
        ScheduledRun run = new ScheduledRun(
                "run",
                "red",
                Instant.EPOCH,
                createItems("initial", 5000),
                List.of(8),
                ScheduledRun.LoadPolicy.EXCLUSIVE,
                Duration.ofHours(1));
        List<TaskRecord.Attempt> attempts = run.items().stream()
                .limit(MAX_ITEMS_PER_TASK)
                .map(item -> new TaskRecord.Attempt(
                        item, new WorkReport(false, false, createItems(item.id(), 300)), WorkResult.PASSED))
                .toList();
        List<StreamSeal> seals = IntStream.range(0, 5000)
                .mapToObj(agent -> new StreamSeal(new StreamId(agent, 0, 0), 1, "0".repeat(64), true))
                .toList();
        TaskRecord task = new TaskRecord(
                new TaskId("run", 7), List.of(new TaskMember("agent", 1)), TaskRecord.State.JUDGED, attempts, seals);
        RunDocuments first = new RunDocuments();
        storeDocument(first, first.encodeRun(run));
        storeDocument(first, first.encodeTask(task));
        Map<String, String> stored = Map.copyOf(registry);

        RunDocuments successor = new RunDocuments();
        List<Object> loaded = new ArrayList<>();
        registry.forEach(
                (name, value) -> successor.loadDocument(new RunDocuments.Write(name, value), loaded::add, loaded::add));
        storeDocument(successor, successor.encodeRun(run));
        storeDocument(successor, successor.encodeTask(task));

        assertThat(registry.values()).allMatch(value -> Json.encode(value).length < MAX_DOCUMENT_BYTES);
        assertThat(loaded.equals(List.of(run, task)))
                .as("the loaded records equal the stored ones")
                .isTrue();
        assertThat(registry.equals(stored))
                .as("a successor adds no chunk for what is stored")
                .isTrue();
    }

    private void storeDocument(RunDocuments documents, RunDocuments.Write write) {
        documents.storeNewChunks(chunk -> registry.put(chunk.name(), chunk.value()));
        registry.put(write.name(), write.value());
    }

    private static List<WorkItem> createItems(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new WorkItem(prefix + "/" + index + "x".repeat(40), 0))
                .toList();
    }
}
