package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamSeal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link TaskRecord} in the registry. It names each item by its index among those of the run, since it is rewritten for each. */
record StoredTask(
        TaskId id,
        List<TaskMember> members,
        TaskRecord.State state,
        List<Attempt> attempts,
        List<StreamSeal> seals,
        Progress.@Nullable Failure failure) {

    record Attempt(
            int item, @Nullable Report report, @Nullable WorkResult result) {}

    record Report(boolean needsRetry, boolean endsTask, List<Integer> followUps, boolean abandonsCells) {}

    static StoredTask encodeTask(TaskRecord task, Function<WorkItem, Integer> indexes) {
        List<Attempt> attempts = new ArrayList<>();
        for (TaskRecord.Attempt attempt : task.attempts()) {
            WorkReport report = attempt.report();
            attempts.add(new Attempt(
                    indexes.apply(attempt.item()),
                    report == null
                            ? null
                            : new Report(
                                    report.needsRetry(),
                                    report.endsTask(),
                                    report.followUps().stream().map(indexes).toList(),
                                    report.abandonsCells()),
                    attempt.result()));
        }
        return new StoredTask(task.id(), task.members(), task.state(), attempts, task.seals(), task.failure());
    }

    TaskRecord decodeTask(List<WorkItem> items) {
        List<TaskRecord.Attempt> decoded = new ArrayList<>();
        for (Attempt attempt : attempts) {
            Report report = attempt.report();
            decoded.add(new TaskRecord.Attempt(
                    items.get(attempt.item()),
                    report == null
                            ? null
                            : new WorkReport(
                                    report.needsRetry(),
                                    report.endsTask(),
                                    report.followUps().stream().map(items::get).toList(),
                                    report.abandonsCells()),
                    attempt.result()));
        }
        return new TaskRecord(id, members, state, List.copyOf(decoded), seals, failure);
    }
}
