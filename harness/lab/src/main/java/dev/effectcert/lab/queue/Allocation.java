package dev.effectcert.lab.queue;

import dev.effectcert.transport.Address;
import java.time.Instant;
import java.util.List;

/** The agents of an admitted run, in the order of their indexes in the run. */
public record Allocation(Instant startedAt, List<Share> shares, int laneCount) {
    public record Share(String agent, Address address, int hosts) {}
}
