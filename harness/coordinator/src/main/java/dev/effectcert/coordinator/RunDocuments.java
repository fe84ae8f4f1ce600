package dev.effectcert.coordinator;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamSeal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one run and its tasks. Items and seals have no bound, so they go into lists of their own, and a record holds only
 * their positions. Confined to one thread at a time.
 */
final class RunDocuments {
    private static final String ITEMS_KIND = "items";
    private static final String SEALS_KIND = "seals";
    private static final String RUN_KIND = "state";
    private static final String TASK_KIND = "task";

    private static final DocumentFormat<StoredRun> RUN_FORMAT = new DocumentFormat<>(StoredRun.class, 1);
    private static final DocumentFormat<StoredTask> TASK_FORMAT = new DocumentFormat<>(StoredTask.class, 1);

    record StoredRun(ScheduledRun run, ChunkedList.Range items) {}

    record StoredTask(
            TaskId id,
            List<TaskMember> members,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasServiceAgent,
            TaskRecord.State state,
            List<StoredAttempt> attempts,
            ChunkedList.@Nullable Range seals,
            Progress.@Nullable Failure failure) {}

    /** {@code report} lacks its {@code followUps}. */
    record StoredAttempt(
            int item,
            @Nullable WorkReport report,
            ChunkedList.@Nullable Range followUps,
            @Nullable WorkResult result) {}

    /** {@code name} is relative to the run. */
    record Write(String name, String value) {}

    private record AttemptKey(int taskNumber, int attemptIndex) {}

    private final ChunkedList<WorkItem> items = new ChunkedList<>(WorkItem.class);
    private final ChunkedList<StreamSeal> seals = new ChunkedList<>(StreamSeal.class);

    /** The follow-ups of an attempt only grow, so an equal size means an equal list. */
    private final Map<AttemptKey, ChunkedList.Range> followUpRanges = new HashMap<>();

    // Each of these lists is set once, so its range is too.
    private final Map<Integer, ChunkedList.Range> sealRanges = new HashMap<>();
    private ChunkedList.@Nullable Range initialItems;

    Write encodeRun(ScheduledRun run) {
        if (initialItems == null) {
            initialItems = items.addRange(run.items());
        }
        return new Write(
                formatName(RUN_KIND, 0), RUN_FORMAT.encodeValue(new StoredRun(run.withItems(List.of()), initialItems)));
    }

    Write encodeTask(TaskRecord task) {
        int number = task.id().number();
        List<StoredAttempt> attempts = new ArrayList<>();
        for (TaskRecord.Attempt attempt : task.attempts()) {
            WorkReport report = attempt.report();
            attempts.add(new StoredAttempt(
                    items.findIndex(attempt.item()),
                    report == null ? null : report.withoutFollowUps(),
                    report == null || report.followUps().isEmpty()
                            ? null
                            : encodeFollowUps(new AttemptKey(number, attempts.size()), report.followUps()),
                    attempt.result()));
        }
        ChunkedList.Range sealRange =
                task.seals().isEmpty() ? null : sealRanges.computeIfAbsent(number, _ -> seals.addRange(task.seals()));
        return new Write(
                formatName(TASK_KIND, number),
                TASK_FORMAT.encodeValue(new StoredTask(
                        task.id(),
                        task.members(),
                        task.hasServiceAgent(),
                        task.state(),
                        attempts,
                        sealRange,
                        task.failure())));
    }

    private ChunkedList.Range encodeFollowUps(AttemptKey key, List<WorkItem> followUps) {
        return followUpRanges.compute(
                key,
                (_, range) -> range != null && range.end() - range.start() == followUps.size()
                        ? range
                        : items.addRange(followUps));
    }

    /** Must precede the writes of the records that have been encoded, and be stored in order. */
    void storeNewChunks(Consumer<Write> writer) {
        items.storeNewChunks((index, value) -> writer.accept(new Write(formatName(ITEMS_KIND, index), value)));
        seals.storeNewChunks((index, value) -> writer.accept(new Write(formatName(SEALS_KIND, index), value)));
    }

    /** The documents must come in the order of their names, which puts the lists first. */
    void loadDocument(Write document, Consumer<ScheduledRun> runConsumer, Consumer<TaskRecord> taskConsumer) {
        String kind = document.name().substring(0, document.name().indexOf('/'));
        // A run without its items, or a task without its run, is a delayed copy of a write, which arrived after the
        // deletion.
        switch (kind) {
            case ITEMS_KIND -> items.loadChunk(document.value());
            case SEALS_KIND -> seals.loadChunk(document.value());
            case RUN_KIND -> {
                StoredRun stored = RUN_FORMAT.decodeValue(document.value());
                if (stored.items().end() <= items.getSize()) {
                    initialItems = stored.items();
                    runConsumer.accept(stored.run().withItems(items.getRange(initialItems)));
                }
            }
            default -> {
                if (initialItems != null) {
                    taskConsumer.accept(decodeTask(TASK_FORMAT.decodeValue(document.value())));
                }
            }
        }
    }

    private TaskRecord decodeTask(StoredTask task) {
        List<TaskRecord.Attempt> attempts = new ArrayList<>();
        for (StoredAttempt attempt : task.attempts()) {
            WorkReport report = attempt.report();
            if (report != null && attempt.followUps() != null) {
                followUpRanges.put(new AttemptKey(task.id().number(), attempts.size()), attempt.followUps());
                report = new WorkReport(
                        report.needsRetry(),
                        report.endsTask(),
                        items.getRange(attempt.followUps()),
                        report.abandonsCells());
            }
            attempts.add(new TaskRecord.Attempt(items.getElement(attempt.item()), report, attempt.result()));
        }
        List<StreamSeal> taskSeals = List.of();
        if (task.seals() != null) {
            sealRanges.put(task.id().number(), task.seals());
            taskSeals = seals.getRange(task.seals());
        }
        return new TaskRecord(
                task.id(),
                task.members(),
                task.hasServiceAgent(),
                task.state(),
                List.copyOf(attempts),
                taskSeals,
                task.failure());
    }

    private static String formatName(String kind, int number) {
        return String.format(Locale.ROOT, "%s/%010d", kind, number);
    }
}
