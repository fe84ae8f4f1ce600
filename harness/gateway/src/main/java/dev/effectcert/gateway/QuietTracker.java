package dev.effectcert.gateway;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.plan.Profile;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Derives the accrued quiet from an agent's events in sequence order. Guarded by the lock of {@link Sequencer}. */
final class QuietTracker {
    /** A host by index, a service by name or a fault by id, within its deployment. */
    private record Subject(int cell, Object key) {}

    private final long canaryLapseNs;
    // Quiet accrues only while both are empty.
    private final Set<Subject> unreadyProcesses = new HashSet<>();
    private final Set<Subject> activeFaults = new HashSet<>();
    /** The harness's own jump of the clocks can hang a correct host. */
    private final Set<Integer> jumpedCells = new HashSet<>();

    private boolean isQuietPhase;
    private boolean isPastDrainDeadline;
    private long quietStartNs;
    /** No stall before this time can shorten the accrued quiet again. */
    private long deductedUntilNs;

    private long restartCount;

    private boolean isQuietDelayed;
    private long lastCanaryNs;

    QuietTracker(Duration canaryLapse) {
        canaryLapseNs = Profile.Windows.computeRestartThreshold(canaryLapse).toNanos();
        lastCanaryNs = -canaryLapse.toNanos();
    }

    void observeEvent(Event event, long timeNs) {
        if (event instanceof InCell(int cell, Event cellEvent)) {
            observeEvent(cell, cellEvent, timeNs);
        } else {
            observeEvent(Tenant.MAIN_DEPLOYMENT, event, timeNs);
        }
    }

    private void observeEvent(int cell, Event event, long timeNs) {
        if (restartsQuiet(cell, event, timeNs)) {
            quietStartNs = timeNs;
            deductedUntilNs = timeNs;
            restartCount++;
        }
        switch (event) {
            case CanaryPlanted _ -> lastCanaryNs = timeNs;
            case DiskStalled stall -> deductStall(stall.durationNs(), timeNs);
            case HostStarting starting ->
                unreadyProcesses.add(new Subject(cell, starting.sender().host()));
            case HostExited exited ->
                unreadyProcesses.add(new Subject(cell, exited.sender().host()));
            case HostReady ready ->
                unreadyProcesses.remove(new Subject(cell, ready.sender().host()));
            case ServiceExited exited -> unreadyProcesses.add(new Subject(cell, exited.service()));
            case ServiceReady ready -> unreadyProcesses.remove(new Subject(cell, ready.service()));
            case FaultStarted started -> activeFaults.add(new Subject(cell, started.fault()));
            case FaultHealed healed -> activeFaults.remove(new Subject(cell, healed.fault()));
            case FaultSkipped skipped -> activeFaults.remove(new Subject(cell, skipped.fault()));
            case ExperimentStarted started when started.experiment().hasClockJump() -> jumpedCells.add(cell);
            case PhaseStarted started -> {
                isQuietPhase = started.phase() == Phase.QUIET;
                isQuietDelayed = false;
            }
            case DrainDeadlinePassed _ -> isPastDrainDeadline = true;
            default -> {}
        }
    }

    boolean isQuietDelayed() {
        return isQuietPhase && isQuietDelayed;
    }

    boolean hasJumped(int cell) {
        return jumpedCells.contains(cell);
    }

    long getRestartCount() {
        return restartCount;
    }

    long getQuietStartNs() {
        return quietStartNs;
    }

    long getAccruedNs(long nowNs) {
        boolean isEngineReady = isPastDrainDeadline || unreadyProcesses.isEmpty();
        return isQuietPhase && isEngineReady && activeFaults.isEmpty() && !hasCanaryLapsed(nowNs)
                ? nowNs - quietStartNs
                : 0;
    }

    private boolean restartsQuiet(int cell, Event event, long timeNs) {
        return switch (event) {
            case Attempt attempt -> attempt.sender().isEngineHost();
            case CanaryPlanted _ -> hasCanaryLapsed(timeNs);
            // Hosts that cannot reach their services are silent, while canaries still pass.
            case AgentStalled stall -> stall.durationNs() > canaryLapseNs;
            // So is a host that hangs.
            case HostStalled stall -> stall.durationNs() > canaryLapseNs && !hasJumped(cell);
            case ServiceDelayed _, StatusDelayed _ -> false;
            case InvalidRequest _, AttemptRefused _, HostEvent _, FaultEvent _, PhaseStarted _, DrainDeadlinePassed _ ->
                true;
            default -> false;
        };
    }

    /** An engine that cannot commit is silent. A restart of the window would more often miss the drain deadline. */
    private void deductStall(long durationNs, long endNs) {
        quietStartNs += Math.min(durationNs, endNs - deductedUntilNs);
        deductedUntilNs = endNs;
        isQuietDelayed = true;
    }

    boolean hasCanaryLapsed(long nowNs) {
        return nowNs - lastCanaryNs > canaryLapseNs;
    }
}
