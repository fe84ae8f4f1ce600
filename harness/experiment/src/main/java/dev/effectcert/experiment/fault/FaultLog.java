package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.plan.Fault;
import dev.effectcert.supervisor.engine.Supervisor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Records each planned fault's events once and in a valid order, whichever tasks report them. Thread-safe. */
public final class FaultLog {
    private enum State {
        PLANNED,
        STARTED,
        LANDED,
        HEALED,
        SKIPPED
    }

    private final Recorder recorder;
    private final Map<Integer, State> states = new TreeMap<>();
    private int activeCount;
    private int landedCount;

    public FaultLog(Recorder recorder, List<Fault> faults) {
        this.recorder = recorder;
        faults.forEach(fault -> states.put(fault.id(), State.PLANNED));
    }

    public synchronized boolean hasActiveFault() {
        return activeCount > 0;
    }

    synchronized boolean isActive(int fault) {
        return states.get(fault) == State.STARTED || states.get(fault) == State.LANDED;
    }

    public synchronized int getLandedCount() {
        return landedCount;
    }

    /** Skips every fault that has not started. */
    public synchronized void skipRemainingFaults() {
        states.keySet().forEach(fault -> skipFault(fault, SkipReason.ANCHOR_NOT_REACHED));
    }

    public synchronized void skipFault(int fault, SkipReason reason) {
        if (states.replace(fault, State.PLANNED, State.SKIPPED)) {
            recorder.recordEvent(new FaultSkipped(fault, reason));
        }
    }

    /**
     * Reserves {@code targets} and records the start of {@code fault}, or else skips it and leaves no target reserved.
     *
     * @param start is called once all targets are reserved, and returns empty if the fault no longer applies
     * @return whether the caller must apply the fault
     */
    public boolean startFault(int fault, List<? extends Supervisor> targets, Supplier<Optional<FaultStarted>> start) {
        List<? extends Supervisor> reserved =
                targets.stream().filter(Supervisor::tryReserve).toList();
        boolean hasStarted = reserved.size() == targets.size()
                && start.get().map(this::recordStart).orElse(false);
        if (!hasStarted) {
            reserved.forEach(Supervisor::releaseReservation);
            skipFault(fault, SkipReason.TARGET_UNAVAILABLE);
        }
        return hasStarted;
    }

    /** Returns false if the fault has been skipped, and so must not be applied. */
    synchronized boolean recordStart(FaultStarted start) {
        if (!states.replace(start.fault(), State.PLANNED, State.STARTED)) {
            return false;
        }
        activeCount++;
        recorder.recordEvent(start);
        return true;
    }

    synchronized void recordLanding(int fault, boolean anchorHeld) {
        if (states.replace(fault, State.STARTED, State.LANDED)) {
            landedCount++;
            recorder.recordEvent(new FaultLanded(fault, anchorHeld));
        }
    }

    /** Ends a started fault: as healed if it landed, and otherwise as not confirmed. */
    synchronized void recordEnd(int fault) {
        if (states.replace(fault, State.LANDED, State.HEALED)) {
            activeCount--;
            recorder.recordEvent(new FaultHealed(fault));
        } else if (states.replace(fault, State.STARTED, State.SKIPPED)) {
            activeCount--;
            recorder.recordEvent(new FaultSkipped(fault, SkipReason.NOT_CONFIRMED));
        }
    }
}
