package dev.effectcert.experiment.workload;

import dev.effectcert.plan.topology.NodeId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the members of a main task need from its first during the load. Every call can be repeated, and may block. */
public interface LoadService {
    /** The state of the faults of services and members. */
    enum FaultState {
        IDLE,
        ACTIVE,
        /** No further fault follows. */
        FINISHED
    }

    /**
     * Says that the workflow whose first step is {@code step} has started, and what the proxy of its host has seen.
     *
     * @param memberOfHost the member that serves that host, if any does
     */
    record AnchorSignal(
            int step, Set<NodeId> servingMembers, @Nullable NodeId memberOfHost) {}

    /** See {@link LoadQueue#takeBatch}. */
    List<Integer> takeBatch(int member, int requestIndex);

    void signalAnchor(AnchorSignal signal);

    FaultState getFaultState();

    /** Follows the load of every member. Returns once the faults of services have healed, those that follow the load included. */
    void awaitFaultsFinished();
}
