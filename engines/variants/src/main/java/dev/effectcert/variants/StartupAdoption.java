package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.host.WorkflowRun;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.EngineHost;
import java.util.Optional;
import java.util.stream.Stream;

/** Kind D: a restarted host resumes the dispatched workflows of all hosts under their current epoch, live or not. */
final class StartupAdoption extends Claimer implements HostExtension {
    /** Consecutively numbered write-once rows hold the ids of the dispatched workflows. */
    private static final String ROW_PREFIX = "dispatched-workflow-";

    StartupAdoption(HostContext context) {
        super(context);
    }

    @Override
    public Optional<Snapshot> claimDispatched(String dispatchId, String workflowId, String logicalId) {
        Optional<Snapshot> claimed = super.claimDispatched(dispatchId, workflowId, logicalId);
        if (claimed.isPresent() && claimed.get().workflow().steps().getFirst().gated()) {
            MarkerRows.appendValue(context.store(), ROW_PREFIX, workflowId);
        }
        return claimed;
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        Stream.iterate(0, rowIndex -> rowIndex + 1)
                .map(rowIndex -> MarkerRows.readValue(context.store(), ROW_PREFIX + rowIndex))
                .takeWhile(Optional::isPresent)
                .flatMap(workflowId -> workflowId.flatMap(context.store()::readSnapshot).stream())
                .filter(snapshot -> snapshot.state() == WorkflowState.LEASED)
                .forEach(snapshot ->
                        Thread.startVirtualThread(new WorkflowRun(snapshot, new StepRunner(context))::runSteps));
        return host;
    }
}
