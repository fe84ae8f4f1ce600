package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.gateway.PendingResponse;
import java.time.Duration;
import java.util.OptionalInt;

/** Counts the steps that a cell's hosts run at once, by holding one-step workflows at their gates. Thread-safe. */
final class WorkerProbe implements CellListener {
    private final BackgroundWorkflows workflows;
    private final int hostCount;
    private final int maxWorkerCount;
    private final Duration timeout;

    /** Counts up to {@code maxWorkerCount} for each host. The workers have run out once no step has begun for {@code timeout}. */
    WorkerProbe(Cell cell, int maxWorkerCount, Duration timeout) {
        this.maxWorkerCount = maxWorkerCount;
        this.timeout = timeout;
        workflows = new BackgroundWorkflows(cell);
        hostCount = cell.getHostCount();
    }

    /** Blocks, and returns the mean number of workers of a host. */
    synchronized int runInRealTime() throws InterruptedException {
        OptionalInt workerCount = advanceProbe();
        while (workerCount.isEmpty()) {
            wait(Interpreter.TICK_MS);
            workerCount = advanceProbe();
        }
        return workerCount.getAsInt();
    }

    /** Returns empty until the probe has ended. It then holds nothing. */
    synchronized OptionalInt advanceProbe() {
        workflows.retrySubmissions();
        int submittedCount = workflows.getWorkflowCount();
        int maxCount = maxWorkerCount * hostCount;
        if (!workflows.hasQueuedSteps() && submittedCount < maxCount) {
            // Doubling leaves few workflows in the queue of an engine with few workers.
            int targetCount = Math.min(maxCount, Math.max(2 * submittedCount, 3 * hostCount));
            for (int index = submittedCount; index < targetCount; index++) {
                workflows.submitWorkflow(index % hostCount);
            }
        }
        // A host's first workflow can take long to start.
        Duration idleTime = workflows.areAllAccepted() ? timeout : timeout.multipliedBy(4);
        if (workflows.hasQueuedSteps() && !workflows.isSaturated(idleTime)) {
            return OptionalInt.empty();
        }
        int workerCount = workflows.countHeldGates() / hostCount;
        workflows.openGates();
        return OptionalInt.of(workerCount);
    }

    @Override
    public synchronized void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        workflows.enterGate(sender.host(), step, response);
        notifyAll();
    }
}
