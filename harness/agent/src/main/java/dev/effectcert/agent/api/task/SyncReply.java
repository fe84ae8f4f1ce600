package dev.effectcert.agent.api.task;

import java.util.List;

/** An agent's state after it has applied the request with {@code sequence}. */
public record SyncReply(long sequence, long incarnation, AgentCapacity capacity, List<TaskStatus> statuses) {}
