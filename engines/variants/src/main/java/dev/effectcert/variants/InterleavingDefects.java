package dev.effectcert.variants;

import dev.effectcert.protocol.Effect;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreServer;
import java.io.IOException;
import java.util.UUID;

/** Step runners whose defects need two faults on one step, or a fault between its gate and its send. */
final class InterleavingDefects {
    private InterleavingDefects() {}

    /** Returns false if the receiver answered 503, and so did not apply {@code effect}. */
    private static boolean deliverUnlessRefused(HostContext context, Effect effect) {
        try {
            ReceiverDefects.attemptUntilAnswered(context, effect);
        } catch (IOException e) {
            if (ReceiverDefects.hasStatus(e, 503)) {
                return false;
            }
            context.gateway().deliverEffect(effect);
        }
        return true;
    }

    private static Delivery changeDeliveryId(Delivery delivery) {
        return new Delivery(UUID.randomUUID().toString(), delivery.executionId());
    }

    /** A successor whose resend is refused concludes that the effect never happened, and runs the step again. */
    static final class RefusedResendRerun extends StepRunner {
        RefusedResendRerun(HostContext context) {
            super(context);
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            if (!deliverUnlessRefused(context, createEffect(snapshot.workflow(), stepIndex, delivery))) {
                runStep(snapshot, stepIndex);
            }
        }
    }

    /** A successor ignores the refusal of its resend, because the previous owner has probably sent the effect. */
    static final class RefusedResendDropped extends StepRunner {
        RefusedResendDropped(HostContext context) {
            super(context);
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            deliverUnlessRefused(context, createEffect(snapshot.workflow(), stepIndex, delivery));
        }
    }

    /** Retries a refused attempt under a new id, which is safe, but does not commit that id for a successor. */
    static final class UncommittedRetryId extends StepRunner {
        UncommittedRetryId(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Delivery delivery = runBody(snapshot.workflow(), stepIndex);
            commitDelivery(snapshot.claim(), stepIndex, delivery);
            if (!deliverUnlessRefused(context, createEffect(snapshot.workflow(), stepIndex, delivery))) {
                sendDelivery(snapshot.workflow(), stepIndex, changeDeliveryId(delivery));
            }
        }
    }

    /** Reads the fence and then commits, in two transactions, and ignores the result of the second. */
    static final class CheckThenCommit extends StepRunner {
        CheckThenCommit(HostContext context) {
            super(context);
        }

        @Override
        protected void commitDelivery(Claim claim, int stepIndex, Delivery delivery) {
            if (context.store()
                    .readSnapshot(claim.workflowId())
                    .orElseThrow()
                    .claim()
                    .equals(claim)) {
                context.store().commitDelivery(claim, stepIndex, delivery);
            } else {
                // The store refuses this commit, which ends the executor.
                super.commitDelivery(claim, stepIndex, delivery);
            }
        }
    }

    /** Takes a commit that lasted a lease for one that was rolled back, and sends under a new id. */
    static final class SlowCommitNewId extends StepRunner {
        SlowCommitNewId(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Delivery delivery = runBody(snapshot.workflow(), stepIndex);
            long startNs = System.nanoTime();
            commitDelivery(snapshot.claim(), stepIndex, delivery);
            if (System.nanoTime() - startNs > StoreServer.LEASE_DURATION.toNanos()) {
                delivery = changeDeliveryId(delivery);
                context.store().commitDelivery(snapshot.claim(), stepIndex, delivery);
            }
            sendDelivery(snapshot.workflow(), stepIndex, delivery);
        }
    }
}
