package dev.effectcert.evidence.event;

import dev.effectcert.plan.topology.NodeId;
import java.util.List;
import java.util.Map;

/** What the proxy saw of a server that selects the hosts of the steps. */
public sealed interface PushEvent extends Event {
    /** A call from {@code caller} to {@code sender} has named a workflow. Each incarnation has one record for each caller. */
    record HostCalled(Sender sender, NodeId caller) implements PushEvent {}

    /**
     * A connection from {@code caller} to {@code sender} has ended with an unfinished call, or with a response that the
     * proxy still held. Or the caller has cancelled one call on it. A {@link LinkEvent.ConnectionEnded} says who ended it.
     *
     * @param callAgesNs for each workflow that the caller has named since the connection last had no call, how long ago
     *     it first did so
     */
    record CallsInterrupted(Sender sender, NodeId caller, Map<Integer, Long> callAgesNs) implements PushEvent {}

    /**
     * In a race of the members, each of {@code members} was waiting for a message that named the workflow, or for its response.
     * Recorded before those messages are released together, and only for two or more members.
     *
     * @param round from 1
     */
    record MembersOverlapped(int round, List<NodeId> members) implements PushEvent {}
}
