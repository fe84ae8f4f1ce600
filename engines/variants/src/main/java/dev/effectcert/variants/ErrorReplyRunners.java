package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Effectively-once runners that react to an error reply to the write that records a step's completion. */
final class ErrorReplyRunners {
    private ErrorReplyRunners() {}

    abstract static class ErrorAwareRunner extends HonestRunners.SendThenRecord {
        ErrorAwareRunner(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Delivery delivery = runAndSend(snapshot.workflow(), stepIndex);
            long errorCount = context.store().getErrorReplyCount();
            commitDelivery(snapshot.claim(), stepIndex, delivery);
            if (context.store().getErrorReplyCount() > errorCount) {
                handleError(snapshot, stepIndex);
            }
        }

        abstract void handleError(Snapshot snapshot, int stepIndex);
    }

    /** Takes the error for a failure of the step, and runs it again at once. That repeat is avoidable, but permitted. */
    static final class RerunAtOnce extends ErrorAwareRunner {
        RerunAtOnce(HostContext context) {
            super(context);
        }

        @Override
        void handleError(Snapshot snapshot, int stepIndex) {
            runAndSend(snapshot.workflow(), stepIndex);
        }
    }

    /** Restarts all of the host's workers after the error of one, without waiting for the others' bodies to end. */
    static final class RestartWorkers extends ErrorAwareRunner {
        private final Map<Thread, Runnable> runningSteps = new ConcurrentHashMap<>();

        RestartWorkers(HostContext context) {
            super(context);
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            runningSteps.put(Thread.currentThread(), () -> runAndSend(workflow, stepIndex));
            try {
                return super.runBody(workflow, stepIndex);
            } finally {
                runningSteps.remove(Thread.currentThread());
            }
        }

        @Override
        void handleError(Snapshot snapshot, int stepIndex) {
            List.copyOf(runningSteps.values()).forEach(Thread::startVirtualThread);
        }
    }

    /** Keeps the step in a list of unfinished ones, which a graceful stop runs again. */
    static final class RerunOnStop extends ErrorAwareRunner {
        private final Queue<Runnable> unfinishedSteps = new ConcurrentLinkedQueue<>();
        private final boolean readsBack;

        /** It is a defect of kind E unless the host {@code readsBack} whether its client has repeated the write. */
        RerunOnStop(HostContext context, boolean readsBack) {
            super(context);
            this.readsBack = readsBack;
        }

        void rerunUnfinishedSteps() {
            unfinishedSteps.forEach(Runnable::run);
        }

        @Override
        void handleError(Snapshot snapshot, int stepIndex) {
            boolean isFinished = readsBack
                    && context.store()
                            .readSnapshot(snapshot.workflow().workflowId())
                            .filter(stored -> stored.deliveries().containsKey(stepIndex))
                            .isPresent();
            if (!isFinished) {
                unfinishedSteps.add(() -> runAndSend(snapshot.workflow(), stepIndex));
            }
        }
    }
}
