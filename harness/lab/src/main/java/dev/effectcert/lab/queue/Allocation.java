package dev.effectcert.lab.queue;

import dev.effectcert.transport.Address;
import java.time.Instant;
import java.util.List;

/**
 * The admission of a run. It reserves nothing.
 *
 * @param shares where the scheduler placed its latest main task, kept for the status of the finished run. A release before 0.6.0 stored
 *     the agents that it expected at the admission
 */
public record Allocation(Instant startedAt, List<Share> shares, int laneCount) {
    public record Share(String agent, Address address, int hosts) {}
}
