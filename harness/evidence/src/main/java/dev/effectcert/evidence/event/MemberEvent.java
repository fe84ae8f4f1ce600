package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;
import org.jspecify.annotations.Nullable;

/** What the proxy saw of the members of the services. A deployment with only one member has no such record. */
public sealed interface MemberEvent extends Event {
    /**
     * A link has carried the id of {@code workflow} for the first time: in either direction between the host {@code client}
     * and {@code member}, or from {@code client}, a member of another service, on a connection that it had opened.
     * A host's own connections are recorded again after each call that names the workflow to it.
     * The engine's traffic can contain any text, so {@code workflow} need not exist.
     *
     * @param pushed true if {@code member} had opened the connection to the host, and otherwise absent. Releases before 0.6.0
     *     omit it
     */
    record MemberServed(
            NodeId client,
            NodeId member,
            int workflow,
            @Nullable Boolean pushed) implements MemberEvent {
        public MemberServed(NodeId client, NodeId member, int workflow) {
            this(client, member, workflow, null);
        }
    }

    /** {@code client}, a member of another service, has sent its first data to {@code member} on a connection that it had opened. */
    record MemberContacted(NodeId client, NodeId member) implements MemberEvent {}

    /**
     * Under {@code assignment: server}, a member's request to another service, which named a workflow, had waited for the
     * {@code durationNs} before this record. A wait that continues is recorded again.
     */
    record BackendDelayed(long durationNs) implements MemberEvent {}

    /** After a fault of a member, a cell's members had other links or clients than before. It takes no further job. */
    record FailoverSuspected() implements MemberEvent {}
}
