package dev.effectcert.proxy;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The traffic of a workflow is the data that names it, and the response to that. Other data flows, unless it follows held data. */
final class WorkflowLockstep implements MemberLockstep {
    private final RacedStep step;
    private final Supplier<CompletableFuture<Void>> flusher;
    /** Each maps a direction to the member that waits for its data. */
    private final Map<Direction, NodeId> heldDirections = new HashMap<>();

    private final Map<Direction, NodeId> awaitedResponses = new HashMap<>();
    private boolean isStopped;

    private record Direction(Connection connection, boolean fromClient) {}

    /** {@code flusher} forwards the data that is no longer held. */
    WorkflowLockstep(String workflowId, Supplier<CompletableFuture<Void>> flusher) {
        step = new RacedStep(Set.of(workflowId));
        this.flusher = flusher;
    }

    @Override
    public synchronized Set<NodeId> listWaitingMembers() {
        return Set.copyOf(heldDirections.values());
    }

    @Override
    public synchronized CompletableFuture<Void> releaseRound() {
        heldDirections.clear();
        return flusher.get();
    }

    @Override
    public synchronized CompletableFuture<Void> stopHolding() {
        isStopped = true;
        return releaseRound();
    }

    synchronized boolean isHolding(Connection connection, boolean fromClient) {
        return heldDirections.containsKey(new Direction(connection, fromClient));
    }

    synchronized void onData(Connection connection, Link link, boolean fromClient, ByteBuf data) {
        if (isStopped) {
            return;
        }
        Direction direction = new Direction(connection, fromClient);
        NodeId requester = awaitedResponses.remove(direction);
        if (requester != null) {
            heldDirections.putIfAbsent(direction, requester);
        } else if (step.isNamedIn(data.toString(StandardCharsets.ISO_8859_1))) {
            // Another service only answers, as a store does a poll. Peers can both send on one connection.
            boolean isRequest = fromClient
                    || Objects.equals(link.source().service(), link.target().service());
            NodeId member = fromClient || !isRequest ? link.source() : link.target();
            heldDirections.putIfAbsent(direction, member);
            if (isRequest) {
                awaitedResponses.put(new Direction(connection, !fromClient), member);
            }
        }
    }
}
