package dev.effectcert.lab.api;

import dev.effectcert.coordinator.task.Capacity;
import org.jspecify.annotations.Nullable;

/**
 * A node as the active coordinator last saw it.
 *
 * @param state {@code unreachable}, or the state in the node's own health report
 * @param capacity present for a reachable agent
 * @param used present for an agent
 */
public record NodeStatus(
        String name,
        NodeRole role,
        boolean healthy,
        String state,
        @Nullable Long freeDiskBytes,
        @Nullable Capacity capacity,
        @Nullable Capacity used) {}
