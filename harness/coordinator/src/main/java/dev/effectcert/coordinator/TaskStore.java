package dev.effectcert.coordinator;

import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskPorts;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.registry.Document;
import dev.effectcert.registry.RegistryClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The runs and tasks in the registry, for one epoch. Reads return what is known to be stored, from memory. A failed write must end
 * the epoch. Thread-safe, if the callers serialize the writes of each run.
 */
public final class TaskStore {
    private static final String KEY_PREFIX = "schedule/";

    private static final class RunEntry {
        volatile @Nullable ScheduledRun run;
        final Map<Integer, TaskRecord> tasks = new ConcurrentSkipListMap<>();
        final RunDocuments documents = new RunDocuments();
        final Map<String, Long> versionsByKey = new ConcurrentHashMap<>();
    }

    private final RegistryClient registry;
    private final long epoch;
    private final Map<String, RunEntry> entries = new ConcurrentHashMap<>();

    TaskStore(RegistryClient registry, long epoch) {
        this.registry = registry;
        this.epoch = epoch;

        registry.listDocuments(KEY_PREFIX).forEach(this::loadDocument);
    }

    public Set<String> listRunIds() {
        return Set.copyOf(entries.keySet());
    }

    public Optional<ScheduledRun> findRun(String runId) {
        return Optional.ofNullable(entries.get(runId)).map(entry -> entry.run);
    }

    /** Lists the run's tasks by number. */
    public List<TaskRecord> listTasks(String runId) {
        RunEntry entry = entries.get(runId);
        return entry == null ? List.of() : List.copyOf(entry.tasks.values());
    }

    TaskPorts.Records listUnfinishedRecords() {
        List<ScheduledRun> runs = listRunIds().stream()
                .flatMap(runId -> findRun(runId).stream())
                .filter(run -> run.outcome() == null)
                .toList();
        return new TaskPorts.Records(
                runs,
                runs.stream().flatMap(run -> listTasks(run.runId()).stream()).toList());
    }

    /** Blocks. Stores the new chunks first, and then the records concurrently. */
    void storeRecords(TaskPorts.Records records, Executor executor) {
        List<Runnable> writes = new ArrayList<>();
        for (ScheduledRun run : records.runs()) {
            writes.add(prepareWrite(run.runId(), documents -> documents.encodeRun(run), entry -> entry.run = run));
        }
        for (TaskRecord task : records.tasks()) {
            writes.add(prepareWrite(
                    task.id().runId(),
                    documents -> documents.encodeTask(task),
                    entry -> entry.tasks.put(task.id().number(), task)));
        }
        CompletableFuture.allOf(writes.stream()
                        .map(write -> CompletableFuture.runAsync(write, executor))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    void deleteRun(String runId) {
        registry.deleteDocuments(epoch, KEY_PREFIX + runId + "/");
        entries.remove(runId);
    }

    private Runnable prepareWrite(
            String runId, Function<RunDocuments, RunDocuments.Write> encoder, Consumer<RunEntry> completion) {
        RunEntry entry = getEntry(runId);
        RunDocuments.Write write = encoder.apply(entry.documents);
        entry.documents.storeNewChunks(chunk -> putDocument(runId, chunk));
        return () -> {
            putDocument(runId, write);
            completion.accept(entry);
        };
    }

    private void putDocument(String runId, RunDocuments.Write write) {
        Map<String, Long> versions = getEntry(runId).versionsByKey;
        String key = KEY_PREFIX + runId + "/" + write.name();
        versions.put(
                key,
                registry.putDocument(epoch, key, versions.getOrDefault(key, 0L), write.value())
                        .version());
    }

    private void loadDocument(Document document) {
        String[] keyParts = document.key().split("/", 3);
        RunEntry entry = getEntry(keyParts[1]);
        entry.versionsByKey.put(document.key(), document.version());
        entry.documents.loadDocument(
                new RunDocuments.Write(keyParts[2], document.value()),
                run -> entry.run = run,
                task -> entry.tasks.put(task.id().number(), task));
    }

    private RunEntry getEntry(String runId) {
        return entries.computeIfAbsent(runId, _ -> new RunEntry());
    }
}
