package dev.effectcert.gateway;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.PlannedWorkflow;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Extends a {@link QuietTracker} beyond the idle window. Quiet stops accruing at that window's end, until the closing workflows have
 * ended. Their attempts restart only the quiet that follows them. Guarded by the lock of {@link Sequencer}.
 *
 * <p>A wait for a service may be a hang, so that later quiet also makes up for the time in which hosts waited. It never needs more
 * than a window: no hang lasts from one side of a completed workflow to the other.
 */
final class ClosingTracker {
    private static final long NONE = -1;

    private record Index(int cell, int index) {}

    private final QuietTracker quiet;
    private final long windowNs;
    private final long horizonNs;
    private final WaitTimes waits = new WaitTimes();
    private final Set<Index> closingWorkflows = new HashSet<>();
    private final Set<Index> closingSteps = new HashSet<>();
    /** Each is the {@link QuietTracker#getRestartCount} at that moment, so a restart of the window voids it. */
    private long startedRound = NONE;

    private long endedRound = NONE;
    /** The quiet that had accrued at the last event of a closing workflow, or at the end of all. */
    private long lastActivityNs;

    private boolean isPastDrainDeadline;

    ClosingTracker(QuietTracker quiet, Duration window, Duration horizon, List<PlannedWorkflow> mainWorkflows) {
        this.quiet = quiet;
        windowNs = window.toNanos();
        horizonNs = horizon.toNanos();
        mainWorkflows.forEach(workflow -> addWorkflow(Tenant.MAIN_DEPLOYMENT, workflow));
    }

    /** Also passes {@code event} to the {@link QuietTracker}, unless it belongs to a closing workflow. */
    void observeEvent(Event event, long timeNs) {
        if (event instanceof InCell(int cell, WorkflowDeclared declared)) {
            addWorkflow(cell, declared.workflow());
        }
        isPastDrainDeadline |= event instanceof DrainDeadlinePassed;
        if (isClosingEvent(event)) {
            lastActivityNs = quiet.getAccruedNs(timeNs);
        } else {
            long restartCount = quiet.getRestartCount();
            quiet.observeEvent(event, timeNs);
            if (quiet.getRestartCount() != restartCount) {
                waits.restartAt(timeNs);
            }
        }
        if (event instanceof ServiceDelayed wait) {
            waits.addWait(Tenant.MAIN_DEPLOYMENT, wait.durationNs(), timeNs);
        } else if (event instanceof InCell(int cell, ServiceDelayed wait) && !quiet.hasJumped(cell)) {
            waits.addWait(cell, wait.durationNs(), timeNs);
        }
    }

    boolean isClosingEvent(Event event) {
        return !isPastDrainDeadline
                && (event instanceof InCell(int cell, Event cellEvent)
                        ? isClosingEvent(cell, cellEvent)
                        : isClosingEvent(Tenant.MAIN_DEPLOYMENT, event));
    }

    /** Returns true once for each idle window that is full. */
    boolean startClosing(long nowNs) {
        if (isPastDrainDeadline
                || startedRound == quiet.getRestartCount()
                || quiet.hasCanaryLapsed(nowNs)
                || quiet.getAccruedNs(nowNs) < windowNs) {
            return false;
        }
        startedRound = quiet.getRestartCount();
        quiet.completeWindow(nowNs);
        return true;
    }

    void endClosing(long nowNs) {
        endedRound = startedRound;
        lastActivityNs = quiet.getAccruedNs(nowNs);
    }

    long getAccruedNs(long nowNs) {
        long accruedNs = quiet.getAccruedNs(nowNs);
        // A request that failed in a stall is sent again within the horizon after it.
        long maxAccruedNs = Math.min(accruedNs, windowNs + quiet.measureTimeSinceLongStallNs(nowNs));
        if (isPastDrainDeadline) {
            return maxAccruedNs;
        }
        long extensionNs = Math.clamp(waits.getMaxTotalNs(), horizonNs, windowNs) - horizonNs;
        long afterClosingNs =
                endedRound == quiet.getRestartCount() ? Math.max(0, accruedNs - lastActivityNs - extensionNs) : 0;
        return Math.min(maxAccruedNs, windowNs + afterClosingNs);
    }

    private boolean isClosingEvent(int cell, Event event) {
        return switch (event) {
            case Attempt attempt -> closingSteps.contains(new Index(cell, attempt.step()));
            case WorkflowCompleted completed -> closingWorkflows.contains(new Index(cell, completed.workflow()));
            default -> false;
        };
    }

    private void addWorkflow(int cell, PlannedWorkflow workflow) {
        if (workflow.isClosing()) {
            closingWorkflows.add(new Index(cell, workflow.index()));
            for (int offset = 0; offset < workflow.stepCount(); offset++) {
                closingSteps.add(new Index(cell, workflow.firstStep() + offset));
            }
        }
    }
}
