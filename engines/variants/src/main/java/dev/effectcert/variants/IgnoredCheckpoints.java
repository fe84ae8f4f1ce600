package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;

/** A recovery runs the last recorded step again, although the record shows that its effect was acknowledged. */
final class IgnoredCheckpoints extends HonestRunners.SendThenRecord {
    IgnoredCheckpoints(HostContext context) {
        super(context);
    }

    @Override
    public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
        runAndSend(snapshot.workflow(), stepIndex);
    }
}
