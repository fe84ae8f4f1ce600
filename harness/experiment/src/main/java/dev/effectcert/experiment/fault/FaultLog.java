package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

    /** Returns false if the fault has been skipped, and so must not be applied. */
    public boolean recordStart(int fault, List<Sender> targets) {
        return recordStart(new FaultStarted(fault, targets));
    }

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
