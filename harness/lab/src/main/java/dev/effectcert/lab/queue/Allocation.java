package dev.effectcert.lab.queue;

import dev.effectcert.transport.Address;
import java.time.Instant;
import java.util.List;

/** The room with which a run was admitted. Its tasks may be placed on any agent. */
public record Allocation(Instant startedAt, List<Share> shares, int laneCount) {
    public record Share(String agent, Address address, int hosts) {}
}
