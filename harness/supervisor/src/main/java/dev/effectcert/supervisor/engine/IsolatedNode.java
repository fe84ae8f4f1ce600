package dev.effectcert.supervisor.engine;

import dev.effectcert.plan.NodeId;
import dev.effectcert.plan.Topology;
import dev.effectcert.supervisor.sandbox.network.NodeNamespace;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/** A host or a member that has a network namespace of its own. */
public record IsolatedNode(NodeId id, Topology topology, NodeNamespace namespace) {
    /** Lists the addresses within the namespace on which the node must listen, by ascending port. */
    public List<InetSocketAddress> listAddresses() {
        return topology.listPorts(id).stream()
                .map(port -> topology.getListenAddress(id, port))
                .toList();
    }

    public Map<String, String> createVariables() {
        return topology.createVariables(id);
    }
}
