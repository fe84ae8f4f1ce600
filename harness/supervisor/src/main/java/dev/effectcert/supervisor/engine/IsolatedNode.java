package dev.effectcert.supervisor.engine;

import dev.effectcert.supervisor.namespace.NodeNamespace;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * A host or a member that has a network namespace of its own.
 *
 * @param index that among the hosts, or among the members of its service
 * @param addresses those within the namespace on which it must listen, by ascending port
 * @param variables tell it where to listen and where to connect
 */
public record IsolatedNode(
        int index, NodeNamespace namespace, List<InetSocketAddress> addresses, Map<String, String> variables) {}
