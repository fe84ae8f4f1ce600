package dev.effectcert.coordinator;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskPorts;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.protocol.Json;
import dev.effectcert.registry.Document;
import dev.effectcert.registry.RegistryClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The runs and tasks in the registry, for one epoch. Reads return what is known to be stored, from memory. A failed write must end
 * the epoch. Thread-safe, if the callers serialize the writes of each run.
 */
public final class TaskStore {
    private static final String KEY_PREFIX = "schedule/";
    private static final String RUN_KEY = "run";
    private static final String ITEMS_KEY = "items";
    private static final String TASK_KEY = "task";

    // Escaping can double the size, which must stay below the registry's limit of 256 KiB.
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private static final DocumentFormat<ScheduledRun> RUN_FORMAT = new DocumentFormat<>(ScheduledRun.class, 1);
    private static final DocumentFormat<ItemChunk> ITEMS_FORMAT = new DocumentFormat<>(ItemChunk.class, 1);
    private static final DocumentFormat<StoredTask> TASK_FORMAT = new DocumentFormat<>(StoredTask.class, 1);

    record ItemChunk(List<WorkItem> items) {}

    private static final class RunEntry {
        volatile @Nullable ScheduledRun run;
        final Map<Integer, TaskRecord> tasks = new ConcurrentSkipListMap<>();
        final List<WorkItem> items = new ArrayList<>();
        final Map<WorkItem, Integer> itemIndexes = new HashMap<>();
        final Map<String, Long> versionsByKey = new ConcurrentHashMap<>();
        int storedItemCount;

        int indexItem(WorkItem item) {
            return itemIndexes.computeIfAbsent(item, _ -> {
                items.add(item);
                return items.size() - 1;
            });
        }
    }

    private final RegistryClient registry;
    private final long epoch;
    private final Map<String, RunEntry> entries = new ConcurrentHashMap<>();

    TaskStore(RegistryClient registry, long epoch) {
        this.registry = registry;
        this.epoch = epoch;
        // The order of the keys puts a run's items first.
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

    void storeRun(ScheduledRun run) {
        RunEntry entry = getEntry(run.runId());
        putDocument(entry, formatKey(run.runId(), RUN_KEY, 0), RUN_FORMAT.encodeValue(run));
        entry.run = run;
    }

    /** Blocks. Stores the new items first, and then the records concurrently. */
    void storeRecords(TaskPorts.Records records, Executor executor) {
        List<Runnable> writes = new ArrayList<>();
        records.runs().forEach(run -> writes.add(() -> storeRun(run)));
        for (TaskRecord task : records.tasks()) {
            String runId = task.id().runId();
            RunEntry entry = getEntry(runId);
            StoredTask stored = StoredTask.encodeTask(task, entry::indexItem);
            storeNewItems(runId, entry);
            writes.add(() -> {
                putDocument(entry, formatKey(runId, TASK_KEY, task.id().number()), TASK_FORMAT.encodeValue(stored));
                entry.tasks.put(task.id().number(), task);
            });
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

    private void storeNewItems(String runId, RunEntry entry) {
        while (entry.storedItemCount < entry.items.size()) {
            int endIndex = entry.storedItemCount;
            for (int byteCount = 0; endIndex < entry.items.size() && byteCount < MAX_CHUNK_BYTES; endIndex++) {
                byteCount += Json.encode(entry.items.get(endIndex)).length;
            }
            putDocument(
                    entry,
                    formatKey(runId, ITEMS_KEY, entry.storedItemCount),
                    ITEMS_FORMAT.encodeValue(new ItemChunk(entry.items.subList(entry.storedItemCount, endIndex))));
            entry.storedItemCount = endIndex;
        }
    }

    private void putDocument(RunEntry entry, String key, String value) {
        entry.versionsByKey.put(
                key,
                registry.putDocument(epoch, key, entry.versionsByKey.getOrDefault(key, 0L), value)
                        .version());
    }

    private void loadDocument(Document document) {
        String[] keyParts = document.key().split("/", -1);
        RunEntry entry = getEntry(keyParts[1]);
        entry.versionsByKey.put(document.key(), document.version());
        if (keyParts[2].equals(ITEMS_KEY)) {
            ITEMS_FORMAT.decodeValue(document.value()).items().forEach(entry::indexItem);
            entry.storedItemCount = entry.items.size();
        } else if (keyParts[2].equals(RUN_KEY)) {
            entry.run = RUN_FORMAT.decodeValue(document.value());
        } else if (entry.run != null) {
            // A task without its run is a delayed copy of a write, which arrived after the deletion.
            TaskRecord task = TASK_FORMAT.decodeValue(document.value()).decodeTask(entry.items);
            entry.tasks.put(task.id().number(), task);
        }
    }

    private RunEntry getEntry(String runId) {
        return entries.computeIfAbsent(runId, _ -> new RunEntry());
    }

    private static String formatKey(String runId, String kind, int number) {
        return String.format(Locale.ROOT, "%s%s/%s/%010d", KEY_PREFIX, runId, kind, number);
    }
}
