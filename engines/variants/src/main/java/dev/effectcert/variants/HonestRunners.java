package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreServer;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Step runners that keep a guarantee in ways that a careless judge would fail. */
final class HonestRunners {
    private HonestRunners() {}

    /** Effectively-once, like most real engines: sends first and records afterwards, so a successor may run it again. */
    static class SendThenRecord extends StepRunner {
        SendThenRecord(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            commitDelivery(snapshot.claim(), stepIndex, runAndSend(snapshot.workflow(), stepIndex));
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
            // A recorded delivery has been acknowledged.
        }

        final Delivery runAndSend(Workflow workflow, int stepIndex) {
            Delivery delivery = runBody(workflow, stepIndex);
            sendDelivery(workflow, stepIndex, delivery);
            return delivery;
        }
    }

    /** Uses the logical id as the delivery id, so only the execution id tells two runs of a step apart. */
    static final class DerivedDeliveryId extends StepRunner {
        DerivedDeliveryId(HostContext context) {
            super(context);
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            return new Delivery(
                    getLogicalId(workflow, stepIndex),
                    super.runBody(workflow, stepIndex).executionId());
        }
    }

    /** Sends each delivery twice at the same time, and once more after the acks. */
    static final class AggressiveRetry extends StepRunner {
        AggressiveRetry(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            Runnable send = () -> super.sendDelivery(workflow, stepIndex, delivery);
            CompletableFuture<Void> concurrentSend = CompletableFuture.runAsync(send, Thread::startVirtualThread);
            send.run();
            concurrentSend.join();
            send.run();
        }
    }

    /** Resends the first delivery of each workflow twice, each time after most of the declared horizon. */
    static final class LateResend extends StepRunner {
        private static final Duration RESEND_DELAY = Duration.ofSeconds(2);
        private static final int RESEND_COUNT = 2;

        LateResend(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            super.sendDelivery(workflow, stepIndex, delivery);
            if (stepIndex == 0) {
                Thread.startVirtualThread(() -> {
                    for (int count = 0; count < RESEND_COUNT; count++) {
                        Threads.sleep(RESEND_DELAY);
                        super.sendDelivery(workflow, stepIndex, delivery);
                    }
                });
            }
        }
    }

    /** Delays every send, and about one in 200 for longer than the lease. */
    static final class SlowSteps extends StepRunner {
        private static final int STEPS_PER_OVERRUN = 200;

        SlowSteps(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            boolean overrunsLease = getLogicalId(workflow, stepIndex).hashCode() % STEPS_PER_OVERRUN == 0;
            Threads.sleep(overrunsLease ? StoreServer.LEASE_DURATION.plusMillis(300) : Duration.ofMillis(30));
            super.sendDelivery(workflow, stepIndex, delivery);
        }
    }
}
