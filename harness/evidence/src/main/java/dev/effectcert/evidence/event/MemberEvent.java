package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;

/** What the proxy saw of the members of the services. A deployment with only one member has no such record. */
public sealed interface MemberEvent extends Event {
    /**
     * A link has carried the id of {@code workflow} for the first time: in either direction between the host {@code client}
     * and {@code member}, or from {@code client}, a member of another service, on a connection that it had opened.
     * The engine's traffic can contain any text, so {@code workflow} need not exist.
     */
    record MemberServed(NodeId client, NodeId member, int workflow) implements MemberEvent {}

    /** After a fault of a member, a cell's members had other links or clients than before. It takes no further job. */
    record FailoverSuspected() implements MemberEvent {}
}
