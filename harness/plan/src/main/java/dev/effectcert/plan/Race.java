package dev.effectcert.plan;

import java.util.List;

/**
 * A race on the first step of a workflow.
 *
 * @param id the index in {@link Plan#getRaces}; control races continue the numbering
 * @param workflow -1 for a control race
 * @param hosts one entry for each executor; the first is the leader of a staggered or latecomer race
 * @param heldReply in a staggered race, the ordinal of the service reply at which each follower is held before the
 *     leader is released; 0 holds the followers at the barrier
 */
public record Race(int id, Order order, int group, int workflow, int step, List<Integer> hosts, int heldReply) {

    /** The greatest {@code heldReply}. A claim can have any number of requests, so each further follower is then held one reply later. */
    public static final int MAX_HELD_REPLY = 2;

    /** Returns the ordinal of the reply at which the follower at {@code followerIndex}, from 0, is held. */
    public int computeHeldReply(int followerIndex) {
        return heldReply + (heldReply == MAX_HELD_REPLY ? followerIndex : 0);
    }

    /** How the executors are released. Only lockstep races can be proven. */
    public enum Order {
        LOCKSTEP,
        /** All at once, with no replies held: within one host, or under load. */
        TOGETHER,
        /** Followers continue once the leader has reported its claim result. */
        AFTER_CLAIM,
        /** Followers continue once the workflow is reported complete. */
        AFTER_COMPLETION,
        /** Followers are dispatched only once the workflow is reported complete. */
        LATECOMER
    }
}
