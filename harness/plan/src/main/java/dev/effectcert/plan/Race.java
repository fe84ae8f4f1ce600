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
