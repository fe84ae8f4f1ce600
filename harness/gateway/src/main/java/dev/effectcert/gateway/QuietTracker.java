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

/**
 * Derives the accrued quiet from an agent's events in sequence order. Activity of the engine restarts the window. A stall only
 * prolongs it, since its time is deducted. Guarded by the lock of {@link Sequencer}.
 */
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
    /** Those since {@code quietStartNs}. */
    private final PeriodUnion stalls = new PeriodUnion();
    /** The time at which the window was found full. */
    private long completedNs = Long.MIN_VALUE;

    private long lastLongStallEndNs;
    private long restartCount;
    private long longStallCount;
    private long labStallCount;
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
        if (restartsQuiet(event)) {
            restartWindow(timeNs);
        }
        switch (event) {
            case CanaryPlanted _ -> {
                labStallCount += deductLongStall(timeNs - lastCanaryNs, timeNs) ? 1 : 0;
                lastCanaryNs = timeNs;
            }
            // Hosts that cannot reach their services are silent, while canaries still pass.
            case AgentStalled stall -> labStallCount += deductLongStall(stall.durationNs(), timeNs) ? 1 : 0;
            // So is a host that hangs.
            case HostStalled stall
            when !hasJumped(cell) ->
                labStallCount += deductLongStall(stall.durationNs(), timeNs) && stall.starvedNs() != null ? 1 : 0;
            // So is an engine that cannot commit.
            case DiskStalled stall -> {
                deductStall(stall.durationNs(), timeNs);
                labStallCount++;
            }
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
            case PhaseStarted started -> isQuietPhase = started.phase() == Phase.QUIET;
            case DrainDeadlinePassed _ -> isPastDrainDeadline = true;
            default -> {}
        }
    }

    long getLongStallCount() {
        return longStallCount;
    }

    /** Counts the stalls of the lab that were deducted. That of a host that was not starved may be the engine's. */
    long getLabStallCount() {
        return labStallCount;
    }

    /** A long stall that began before {@code nowNs} restarts the window from now on, since the window was then incomplete. */
    void completeWindow(long nowNs) {
        completedNs = nowNs;
    }

    boolean hasJumped(int cell) {
        return jumpedCells.contains(cell);
    }

    long getRestartCount() {
        return restartCount;
    }

    /** Moves with each restart and each deduction. */
    long getQuietStartNs() {
        return quietStartNs + stalls.getTotalNs();
    }

    long getAccruedNs(long nowNs) {
        boolean isEngineReady = isPastDrainDeadline || unreadyProcesses.isEmpty();
        long endNs = hasCanaryLapsed(nowNs) ? lastCanaryNs : nowNs;
        return isQuietPhase && isEngineReady && activeFaults.isEmpty()
                ? Math.max(0, endNs - quietStartNs - stalls.measureUntil(endNs))
                : 0;
    }

    long measureTimeSinceLongStallNs(long nowNs) {
        return hasCanaryLapsed(nowNs) ? 0 : nowNs - lastLongStallEndNs;
    }

    private static boolean restartsQuiet(Event event) {
        return switch (event) {
            case Attempt attempt -> attempt.sender().isEngineHost();
            case HostStalled _, ServiceDelayed _, StatusDelayed _ -> false;
            case InvalidRequest _, AttemptRefused _, HostEvent _, FaultEvent _, PhaseStarted _, DrainDeadlinePassed _ ->
                true;
            default -> false;
        };
    }

    private void restartWindow(long timeNs) {
        quietStartNs = timeNs;
        stalls.clear();
        completedNs = Long.MIN_VALUE;
        restartCount++;
    }

    /** Returns whether {@code durationNs} is long enough to be deducted. */
    private boolean deductLongStall(long durationNs, long endNs) {
        if (durationNs <= canaryLapseNs) {
            return false;
        }
        lastLongStallEndNs = endNs;
        longStallCount++;
        if (endNs - durationNs < completedNs) {
            restartWindow(endNs);
        } else {
            deductStall(durationNs, endNs);
        }
        return true;
    }

    private void deductStall(long durationNs, long endNs) {
        stalls.addPeriod(Math.max(quietStartNs, endNs - durationNs), endNs);
    }

    boolean hasCanaryLapsed(long nowNs) {
        return nowNs - lastCanaryNs > canaryLapseNs;
    }
}
