package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;

/** A release after the reference engine, whose delivery ids have a version prefix. It is correct while it runs alone. */
final class VersionedDeliveryId extends StepRunner {
    private static final String PREFIX = "v2-";

    private final boolean readsOldIds;

    /** Unless it {@code readsOldIds}, it takes a step that the previous release has committed for one that has not run. */
    VersionedDeliveryId(HostContext context, boolean readsOldIds) {
        super(context);
        this.readsOldIds = readsOldIds;
    }

    @Override
    protected Delivery runBody(Workflow workflow, int stepIndex) {
        Delivery delivery = super.runBody(workflow, stepIndex);
        return new Delivery(PREFIX + delivery.deliveryId(), delivery.executionId());
    }

    @Override
    public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
        boolean isReadable = readsOldIds || delivery.deliveryId().startsWith(PREFIX);
        super.recoverStep(snapshot, stepIndex, isReadable ? delivery : runBody(snapshot.workflow(), stepIndex));
    }
}
