package dev.effectcert.reference.store;

import dev.effectcert.protocol.Workflow;
import java.util.List;
import java.util.Map;

/**
 * Everything that the store holds about a workflow, read in one transaction.
 *
 * @param owner the latest executor to claim it; empty while the epoch of {@code claim} is 0
 * @param deliveries the committed deliveries by step index
 * @param endedWaits the waits that have ended, unless the workflow is still suspended for the last one
 */
public record Snapshot(
        Workflow workflow,
        WorkflowState state,
        String owner,
        Claim claim,
        Map<Integer, Delivery> deliveries,
        List<Wait> endedWaits) {
    /** Creates the snapshot of a workflow that has never waited. */
    public Snapshot(
            Workflow workflow, WorkflowState state, String owner, Claim claim, Map<Integer, Delivery> deliveries) {
        this(workflow, state, owner, claim, deliveries, List.of());
    }

    public boolean hasWaitedFor(int stepIndex) {
        return endedWaits.stream().anyMatch(wait -> wait.stepIndex() == stepIndex);
    }
}
