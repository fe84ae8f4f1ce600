package dev.effectcert.agent.api.task;

import java.util.List;

/** Lists every task that an agent should have. {@code sequence} orders the requests of one {@code epoch}. */
public record SyncRequest(long epoch, long sequence, List<TaskOrder> orders) {}
