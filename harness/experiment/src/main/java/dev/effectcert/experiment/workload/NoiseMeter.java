package dev.effectcert.experiment.workload;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.Sender;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates from the main deployment's records which share of the steps has noise on its host. A duplicate of such a step
 * could be undetermined. Thread-safe.
 */
final class NoiseMeter {
    /** A request that waited on this share of the hosts without any load is a long poll, or slow by design. */
    private static final double SLOW_REQUEST_HOST_SHARE = 0.75;

    private static final String STATUS_REQUEST = "the harness's status request";

    private final Map<Integer, HostState> states = new HashMap<>();
    private final Map<Integer, List<Integer>> hostsByActiveFault = new HashMap<>();
    private final Map<String, Set<Integer>> hostsByRequestBeforeLoad = new HashMap<>();
    private boolean isRacing;
    private boolean hasLoadStarted;

    private static final class HostState {
        int attemptCount;
        /** Those of the previous interval, unless it had noise and so has counted them. */
        int earlierAttemptCount;

        boolean hasNoise;
        boolean hasFault;
    }

    NoiseMeter(List<Integer> hosts) {
        hosts.forEach(host -> states.put(host, new HostState()));
    }

    synchronized void observeEvent(Event event) {
        switch (event) {
            case Attempt attempt -> {
                HostState state = states.get(attempt.sender().host());
                if (state != null) {
                    state.attemptCount++;
                }
            }
            case ServiceDelayed delay -> observeWait(delay.sender(), delay.request());
            case StatusDelayed delay -> observeWait(delay.sender(), STATUS_REQUEST);
            case HostStalled stall -> markNoise(stall.sender());
            case AckAnomaly anomaly -> markNoise(anomaly.sender());
            case AgentStalled _, DiskStalled _ -> states.values().forEach(state -> state.hasNoise = true);
            case PhaseStarted start -> isRacing = start.phase() == Phase.RACES;
            case FaultStarted start -> {
                hostsByActiveFault.put(
                        start.fault(),
                        start.targets().isEmpty()
                                ? List.copyOf(states.keySet())
                                : start.targets().stream().map(Sender::host).toList());
                markFaults();
            }
            case FaultHealed end -> hostsByActiveFault.remove(end.fault());
            case FaultSkipped end -> hostsByActiveFault.remove(end.fault());
            default -> {}
        }
    }

    /** Begins the first interval. */
    synchronized void startLoad() {
        hasLoadStarted = true;
        hostsByRequestBeforeLoad.values().removeIf(hosts -> hosts.size() < SLOW_REQUEST_HOST_SHARE * states.size());
        states.replaceAll((_, _) -> new HostState());
    }

    /**
     * Ends the interval, and returns the steps with noise as a share of its steps, at most 1. A wait is recorded when it
     * ends, so it also touches steps of the previous interval. A host under a fault is left out, since less load would
     * not help it.
     */
    synchronized double pollNoisyShare() {
        long stepCount = 0;
        long noisyStepCount = 0;
        for (HostState state : states.values()) {
            if (!state.hasFault) {
                stepCount += state.attemptCount;
                noisyStepCount += state.hasNoise ? state.attemptCount + state.earlierAttemptCount : 0;
            }
            state.earlierAttemptCount = state.hasNoise ? 0 : state.attemptCount;
            state.attemptCount = 0;
            state.hasNoise = false;
            state.hasFault = false;
        }
        markFaults();
        return Math.min(1, (double) noisyStepCount / Math.max(1, stepCount));
    }

    private void observeWait(Sender sender, String request) {
        if (hasLoadStarted) {
            if (!hostsByRequestBeforeLoad.containsKey(request)) {
                markNoise(sender);
            }
        } else if (!isRacing) {
            // A racer can wait for the lock of a rival that the harness holds.
            hostsByRequestBeforeLoad
                    .computeIfAbsent(request, _ -> new HashSet<>())
                    .add(sender.host());
        }
    }

    private void markNoise(Sender sender) {
        HostState state = states.get(sender.host());
        if (state != null) {
            state.hasNoise = true;
        }
    }

    private void markFaults() {
        hostsByActiveFault.values().stream()
                .flatMap(List::stream)
                .filter(states::containsKey)
                .map(states::get)
                .forEach(state -> state.hasFault = true);
    }
}
