package dev.effectcert.proxy;

import dev.effectcert.plan.topology.NodeId;

/** The destination of a proxied connection. */
public sealed interface LinkTarget {
    record Service(String name, int member) implements LinkTarget {
        /** Names a service without replicas. */
        public Service(String name) {
            this(name, 0);
        }
    }

    record Host(int host) implements LinkTarget {}

    default NodeId toNodeId() {
        return switch (this) {
            case Service(String name, int member) -> NodeId.ofMember(name, member);
            case Host(int host) -> NodeId.ofHost(host);
        };
    }
}
