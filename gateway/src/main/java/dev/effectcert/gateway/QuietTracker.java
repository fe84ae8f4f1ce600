package dev.effectcert.gateway;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Derives the accrued quiet from an agent's events in sequence order. Guarded by the lock of {@link Sequencer}. */
final class QuietTracker {
    private final long canaryLapseNs;
    // Hosts by index, services by name and faults by id. Quiet accrues only while all three are empty.
    private final Set<Integer> unreadyHosts = new HashSet<>();
    private final Set<String> unreadyServices = new HashSet<>();
    private final Set<Integer> activeFaults = new HashSet<>();
    private boolean isQuietPhase;
    private boolean isPastDrainDeadline;
    private long quietStartNs;
    private long lastCanaryNs;

    QuietTracker(Duration canaryLapse) {
        // The margin covers the time between the last check and the seal's record.
        canaryLapseNs = canaryLapse.toNanos() * 9 / 10;
        lastCanaryNs = -canaryLapse.toNanos();
    }

    void observeEvent(Event event, long timeNs) {
        if (restartsQuiet(event, timeNs)) {
            quietStartNs = timeNs;
        }
        switch (event) {
            case Attempt _ -> {}
            case CanaryPlanted _ -> lastCanaryNs = timeNs;
            case HostStarting starting -> unreadyHosts.add(starting.sender().host());
            case HostExited exited -> unreadyHosts.add(exited.sender().host());
            case HostReady ready -> unreadyHosts.remove(ready.sender().host());
            case ServiceExited exited -> unreadyServices.add(exited.service());
            case ServiceReady ready -> unreadyServices.remove(ready.service());
            case FaultStarted started -> activeFaults.add(started.fault());
            case FaultHealed healed -> activeFaults.remove(healed.fault());
            case FaultSkipped skipped -> activeFaults.remove(skipped.fault());
            case PhaseStarted started -> isQuietPhase = started.phase() == Phase.QUIET;
            case DrainDeadlinePassed _ -> isPastDrainDeadline = true;
            default -> {}
        }
    }

    long getQuietStartNs() {
        return quietStartNs;
    }

    long getAccruedNs(long nowNs) {
        boolean isEngineReady = isPastDrainDeadline || (unreadyHosts.isEmpty() && unreadyServices.isEmpty());
        return isQuietPhase && isEngineReady && activeFaults.isEmpty() && !hasCanaryLapsed(nowNs)
                ? nowNs - quietStartNs
                : 0;
    }

    private boolean restartsQuiet(Event event, long timeNs) {
        return switch (event) {
            case Attempt attempt -> attempt.sender().isEngineHost();
            case CanaryPlanted _ -> hasCanaryLapsed(timeNs);
            // Hosts that cannot reach their services are silent, while canaries still pass.
            case AgentStalled stall -> stall.durationNs() > canaryLapseNs;
            case HostStalled _, ServiceDelayed _, StatusDelayed _, ConnectionClosed _ -> false;
            case InvalidRequest _, AttemptRefused _, HostEvent _, FaultEvent _, PhaseStarted _, DrainDeadlinePassed _ ->
                true;
            default -> false;
        };
    }

    private boolean hasCanaryLapsed(long nowNs) {
        return nowNs - lastCanaryNs > canaryLapseNs;
    }
}
