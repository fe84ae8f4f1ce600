package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.verdict.simulation.EvidenceLog.Entry;
import java.util.ArrayList;
import java.util.List;

/** Lists every confirmed fault, stall and delay on record, in true time, whether or not it did any harm. */
record RecordedIncidents(Context context) {
    enum Kind {
        CRASH,
        STOP,
        OTHER
    }

    /** @param sender null if the incident touches every host */
    record Incident(Kind kind, Sender sender, long startNs, long endNs) {
        /** Every incarnation counts, because a local outbox passes deliveries from one to the next. */
        boolean touchesHost(Sender candidate) {
            return sender == null || sender.host() == candidate.host();
        }

        boolean isStopOf(Sender candidate) {
            return kind == Kind.STOP && sender.equals(candidate);
        }

        boolean isExit() {
            return kind != Kind.OTHER;
        }
    }

    /** The most by which a healthy store overruns the duration of a long poll. */
    private static final long LONG_POLL_OVERRUN_NS = 320 * RandomSource.MILLISECOND_NS;

    List<Incident> listIncidents(int step) {
        List<Incident> incidents = new ArrayList<>();
        for (Entry<Event> entry : context.log().getEntries()) {
            long timeNs = entry.timeNs();
            switch (entry.event()) {
                case FaultHealed healed -> incidents.add(describeFault(healed.fault(), timeNs));
                case HostExited exit ->
                    incidents.add(
                            new Incident(Kind.CRASH, exit.sender(), timeNs, findReadinessNs(exit.sender(), timeNs)));
                case HostStalled stall -> incidents.add(describeDelay(stall.sender(), stall.durationNs(), timeNs));
                case AgentStalled stall -> incidents.add(describeDelay(null, stall.durationNs(), timeNs));
                case StatusDelayed delay -> incidents.add(describeDelay(delay.sender(), delay.durationNs(), timeNs));
                case ServiceDelayed delay
                when !isOrdinaryLongPoll(delay) ->
                    incidents.add(describeDelay(delay.sender(), delay.longestWaitNs(), timeNs));
                case AckAnomaly anomaly when anomaly.step() == step -> incidents.add(describeAnomaly(anomaly, timeNs));
                case ServiceExited _ -> incidents.add(new Incident(Kind.OTHER, null, timeNs, findRestartNs(timeNs)));
                case dev.effectcert.evidence.event.HostEvent.MessageHeld hold ->
                    incidents.add(describeDelay(hold.sender(), hold.durationNs(), timeNs));
                case dev.effectcert.evidence.event.HostEvent.ConnectionsReset reset ->
                    incidents.add(describeDelay(reset.sender(), reset.durationNs(), timeNs));
                case dev.effectcert.evidence.event.LinkEvent.ConnectionEnded close ->
                    incidents.add(describeDelay(close.sender(), 0, timeNs));
                case dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused refusal
                when refusal.step() == step -> incidents.add(describeDelay(refusal.sender(), 0, timeNs));
                default -> {}
            }
        }
        return incidents;
    }

    private boolean isOrdinaryLongPoll(ServiceDelayed delay) {
        return delay.request().equals(StoreClient.LONG_POLL_SHAPE)
                && delay.longestWaitNs() <= context.design().pollIntervalNs() + LONG_POLL_OVERRUN_NS;
    }

    private static Incident describeDelay(Sender sender, long durationNs, long endNs) {
        return new Incident(Kind.OTHER, sender, endNs - durationNs, endNs);
    }

    /** A connection that its sender's exit closed before any timeout is part of that exit. */
    private Incident describeAnomaly(AckAnomaly anomaly, long endNs) {
        long startNs = endNs - anomaly.delayNs();
        boolean isExit = anomaly.outcome() == AckOutcome.CONNECTION_CLOSED
                && context.log()
                        .streamEntries(HostExited.class)
                        .anyMatch(exit -> exit.event().sender().equals(anomaly.sender())
                                && exit.timeNs() >= startNs
                                && exit.timeNs() < startNs + context.getStallThresholdNs());
        return new Incident(isExit ? Kind.CRASH : Kind.OTHER, anomaly.sender(), startNs, endNs);
    }

    private long findReadinessNs(Sender exited, long exitNs) {
        return context.log()
                .streamEntries(HostReady.class)
                .filter(ready -> ready.event().sender().host() == exited.host() && ready.timeNs() >= exitNs)
                .findFirst()
                .orElseThrow()
                .timeNs();
    }

    private Incident describeFault(int fault, long endNs) {
        Entry<FaultStarted> start = context.log()
                .streamEntries(FaultStarted.class)
                .filter(entry -> entry.event().fault() == fault)
                .findFirst()
                .orElseThrow();
        if (start.event().targets().isEmpty()) {
            return new Incident(Kind.OTHER, null, start.timeNs(), endNs);
        }
        Fault.Kind kind = context.plan().getFaults().get(fault).kind();
        return new Incident(
                kind == Fault.Kind.CRASH ? Kind.CRASH : kind == Fault.Kind.STOP ? Kind.STOP : Kind.OTHER,
                start.event().targets().getFirst(),
                start.timeNs(),
                endNs);
    }

    private long findRestartNs(long exitNs) {
        return context.log()
                .streamEntries(ServiceReady.class)
                .mapToLong(Entry::timeNs)
                .filter(timeNs -> timeNs >= exitNs)
                .min()
                .orElseThrow();
    }
}
