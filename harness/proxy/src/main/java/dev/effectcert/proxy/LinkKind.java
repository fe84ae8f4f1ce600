package dev.effectcert.proxy;

import dev.effectcert.plan.Partition;

/** What a link of a host carries. */
public enum LinkKind {
    SERVICE(Partition.Target.SERVICES),
    CLAIM(Partition.Target.SERVICES),
    OUTGOING_PEER(Partition.Target.PEERS),
    /** The only kind on which the host is the server. */
    INCOMING_PEER(Partition.Target.PEERS);

    private final Partition.Target target;

    LinkKind(Partition.Target target) {
        this.target = target;
    }

    boolean isHeldBy(Partition partition, boolean fromClient) {
        boolean fromHost = fromClient != (this == INCOMING_PEER);
        return (partition.target() == target || partition.target() == Partition.Target.ALL)
                && partition.direction() != (fromHost ? Partition.Direction.TO_HOST : Partition.Direction.FROM_HOST);
    }
}
