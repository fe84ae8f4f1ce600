package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;

/** The base of a runner that wraps another. */
abstract class ForwardingRunner extends StepRunner {
    private final StepRunner runner;

    ForwardingRunner(HostContext context, StepRunner runner) {
        super(context);
        this.runner = runner;
    }

    @Override
    public String getLogicalId(Workflow workflow, int stepIndex) {
        return runner.getLogicalId(workflow, stepIndex);
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        runner.runStep(snapshot, stepIndex);
    }

    @Override
    public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
        runner.recoverStep(snapshot, stepIndex, delivery);
    }
}
