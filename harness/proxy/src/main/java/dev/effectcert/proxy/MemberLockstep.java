package dev.effectcert.proxy;

import dev.effectcert.plan.topology.NodeId;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Holds the traffic of one workflow on the links between members, and releases it in rounds. Thread-safe. */
public interface MemberLockstep {
    /** Lists the members whose message, or the response to whose message, is held. */
    Set<NodeId> listWaitingMembers();

    /** Forwards what is held now, and goes on holding later data. */
    CompletableFuture<Void> releaseRound();

    /** Forwards what is held, and holds nothing more. */
    CompletableFuture<Void> stopHolding();
}
