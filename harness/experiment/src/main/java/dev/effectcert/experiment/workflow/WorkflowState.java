package dev.effectcert.experiment.workflow;

import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** What this agent has seen of one workflow. Acks only decide when to poll; the status decides completion. Thread-safe. */
final class WorkflowState {
    final PlannedWorkflow workflow;
    final AtomicBoolean completed = new AtomicBoolean();
    /** Where it is started and polled, while that host is available. */
    volatile int host;

    volatile boolean submitted;
    volatile boolean started;
    volatile int lastFailedHost = -1;
    volatile String lastResponse = "no host was available";

    private final CompletableFuture<Boolean> finalAck = new CompletableFuture<>();
    private volatile int lastAckedStep = -1;
    private volatile boolean hasFirstAck;

    WorkflowState(PlannedWorkflow workflow) {
        this.workflow = workflow;
        host = workflow.host();
    }

    void noteAck(int step) {
        lastAckedStep = step;
        if (step == workflow.firstStep()) {
            hasFirstAck = true;
        }
        if (step == workflow.firstStep() + workflow.stepCount() - 1) {
            finalAck.complete(true);
        }
    }

    /** A queue can start step 1 from the body of step 0, which may then still be incomplete after the last ack. */
    boolean mayNeedDispatch() {
        return workflow.awaitsDispatch() && (lastAckedStep <= workflow.firstStep() || !hasFirstAck || hasFinalAck());
    }

    boolean hasFinalAck() {
        return finalAck.isDone();
    }

    /** Waits until the last step is acked, {@code deadline} passes, or no step has been acked for {@code idleTimeout}. */
    void awaitFinalAck(Duration idleTimeout, Deadline deadline) {
        int previousStep;
        do {
            previousStep = lastAckedStep;
        } while (!Waits.awaitCompletion(finalAck, deadline.limitTimeout(idleTimeout)) && lastAckedStep != previousStep);
    }
}
