package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Snapshot;

/** A correct runner that reads the workflow before each step, but only on a host that has been restarted. */
final class ReadAfterRestart extends StepRunner {
    ReadAfterRestart(HostContext context) {
        super(context);
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        if (context.environment().getIncarnation() > 1) {
            var _ = context.store().readSnapshot(snapshot.workflow().workflowId());
        }
        super.runStep(snapshot, stepIndex);
    }
}
