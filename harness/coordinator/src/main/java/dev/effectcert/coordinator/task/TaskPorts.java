package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.evidence.StreamSeal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Everything outside one epoch's {@link TaskLoop}. No method blocks, and each future completes on the loop's thread, at the
 * latest when its call times out.
 */
public interface TaskPorts {
    /** Records of unpublished runs, and of their tasks. */
    record Records(List<ScheduledRun> runs, List<TaskRecord> tasks) {}

    long getNanoTime();

    void scheduleStep(Duration delay, Runnable step);

    /** Writes each record under the loop's epoch, in any order. After a failure, any of them may have been stored. */
    CompletableFuture<?> storeRecords(Records records);

    /** Is cancelled if the request is not sent, because an earlier one is in progress. */
    CompletableFuture<SyncReply> syncAgent(String agent, SyncRequest request);

    /** Makes the witness refuse further records of {@code task}, and returns the seals of all its streams. Idempotent. */
    CompletableFuture<List<StreamSeal>> fenceStreams(TaskRecord task);

    /** Returns one result for each attempt of the fenced {@code task}. A pure function of its sealed evidence. */
    CompletableFuture<List<WorkResult>> judgeTask(TaskRecord task);
}
