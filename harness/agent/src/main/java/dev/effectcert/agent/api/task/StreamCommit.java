package dev.effectcert.agent.api.task;

import dev.effectcert.evidence.StreamId;

/** A writer's statement that a majority of the shard had stored the first {@code batchCount} batches of {@code stream}. */
public record StreamCommit(TaskId task, StreamId stream, long batchCount) {}
