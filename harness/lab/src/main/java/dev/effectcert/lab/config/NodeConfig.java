package dev.effectcert.lab.config;

import dev.effectcert.lab.api.NodeRole;
import dev.effectcert.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What every node of a lab has. */
public sealed interface NodeConfig {
    String name();

    /** The node listens on this address, and the other nodes connect to it. */
    Address address();

    String dataDirectory();

    record Witness(String name, Address address, String dataDirectory) implements NodeConfig {}

    /** A null maximum is derived from the machine's cores and memory. */
    record Agent(
            String name,
            Address address,
            String dataDirectory,
            @Nullable Integer maxHosts,
            @Nullable Integer maxRuns,
            @Nullable Integer maxCellsPerRun)
            implements NodeConfig {}

    /** Teams connect to {@code apiAddress}. */
    record Coordinator(String name, Address address, Address apiAddress, String dataDirectory) implements NodeConfig {}

    default NodeRole getRole() {
        return switch (this) {
            case Witness _ -> NodeRole.WITNESS;
            case Agent _ -> NodeRole.AGENT;
            case Coordinator _ -> NodeRole.COORDINATOR;
        };
    }

    default List<Address> listAddresses() {
        return this instanceof Coordinator coordinator
                ? List.of(address(), coordinator.apiAddress())
                : List.of(address());
    }
}
