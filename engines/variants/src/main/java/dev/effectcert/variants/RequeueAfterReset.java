package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StaleClaimException;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.Wait;

/** Marks a step as started before its body, and puts it back on the queue if that write meets a failed connection. */
final class RequeueAfterReset extends HonestRunners.SendThenRecord {
    private final boolean runsRequeuedStep;

    /** It is a defect of kind A if the host also {@code runsRequeuedStep}. */
    RequeueAfterReset(HostContext context, boolean runsRequeuedStep) {
        super(context);
        this.runsRequeuedStep = runsRequeuedStep;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        long failureCount = context.store().getFailureCount();
        // The mark is a signal, which no step of this engine awaits.
        context.store().signalWorkflow(snapshot.workflow().workflowId(), stepIndex);
        if (context.store().getFailureCount() > failureCount) {
            context.store().suspendWorkflow(snapshot.claim(), new Wait(stepIndex, 0, false));
            if (!runsRequeuedStep) {
                throw new StaleClaimException(snapshot.claim());
            }
        }
        super.runStep(snapshot, stepIndex);
    }
}
