package dev.effectcert.variants;

import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/** Effectively-once runners that mishandle the write that records a step's completion. */
final class CompletionDefects {
    private CompletionDefects() {}

    /** Kind E: the write inherits a deadline that began with the step, so a slow step's write is never sent. */
    static final class InheritedDeadline extends SendThenRecord {
        private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

        InheritedDeadline(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            long startNs = System.nanoTime();
            Delivery delivery = runAndSend(snapshot.workflow(), stepIndex);
            if (System.nanoTime() - startNs > REQUEST_TIMEOUT.toNanos()) {
                throw new CompletionException(new TimeoutException("the completion write exceeded " + REQUEST_TIMEOUT));
            }
            commitDelivery(snapshot.claim(), stepIndex, delivery);
        }
    }

    /** Kind E: the write that rolls over a host's session loses its epoch, and the store rejects it as stale. */
    static final class SessionRollover extends SendThenRecord {
        /** Only the load gives one host this many steps. */
        private static final int WRITES_PER_SESSION = 200;

        private final AtomicInteger writeCount = new AtomicInteger();

        SessionRollover(HostContext context) {
            super(context);
        }

        @Override
        protected void commitDelivery(Claim claim, int stepIndex, Delivery delivery) {
            boolean isRollover = writeCount.incrementAndGet() % WRITES_PER_SESSION == 0;
            super.commitDelivery(isRollover ? new Claim(claim.workflowId(), 0) : claim, stepIndex, delivery);
        }
    }

    /** Kind F: the write's result is not checked, so a displaced owner goes on with the later steps. */
    static final class UncheckedResult extends SendThenRecord {
        UncheckedResult(HostContext context) {
            super(context);
        }

        @Override
        protected void commitDelivery(Claim claim, int stepIndex, Delivery delivery) {
            context.store().commitDelivery(claim, stepIndex, delivery);
        }
    }
}
