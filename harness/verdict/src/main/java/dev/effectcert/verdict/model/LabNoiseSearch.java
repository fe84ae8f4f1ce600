package dev.effectcert.verdict.model;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.RunEvent.DiskDelayed;
import dev.effectcert.evidence.event.RunEvent.SchedulingDelayed;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Says whether the doubt about a step is the lab's. It runs once the losses are matched, so it can excuse nothing. */
record LabNoiseSearch(RunHistory history, EngineTimeouts timeouts) {
    private static final Set<Kind> SERVICE_WAITS = Set.of(Kind.SERVICE_DELAY, Kind.STATUS_DELAY, Kind.SLOW_CLAIM);

    Optional<Fact> findNoise(Chain chain) {
        List<Fact> causes = chain.losses().stream().map(Loss::cause).toList();
        Stream<Fact> stalls = chain.owners().stream()
                .flatMap(owner -> owner.streamFacts(Kind.AGENT_STALL, Kind.DISK_STALL, Kind.HOST_STARVATION));
        return Stream.concat(causes.stream().filter(this::isAmbiguous), stalls)
                .findFirst()
                .or(() -> causes.stream()
                        .filter(cause -> cause.kind().isNoise() && cause.kind().delaysStore())
                        .flatMap(cause -> Stream.concat(streamDiskDelays(cause), streamSchedulingDelays(cause)))
                        .findFirst());
    }

    /** Returns whether the lab delayed something for less than the timeout that would have made it a loss. */
    private boolean isAmbiguous(Fact cause) {
        return switch (cause.kind()) {
            case AGENT_STALL, DISK_STALL, HOST_STARVATION -> true;
            case LATE_ACK, WITNESS_PARTITION -> cause.period().getLengthNs() < timeouts.ackNs();
            default -> false;
        };
    }

    /** A slow disk, of the executor or of the services, is no cause by itself. It makes the wait that it overlaps the lab's noise. */
    private Stream<Fact> streamDiskDelays(Fact cause) {
        return history.log().listEvents(DiskDelayed.class).stream()
                .filter(delay -> overlapsCause(delay, delay.event().durationNs(), cause))
                .map(delay -> Fact.createMeasured(
                        Kind.DISK_STALL, null, delay, delay.event().delayNs()));
    }

    /** So do overloaded processors for a service. The stall of a host has its own account of them. */
    private Stream<Fact> streamSchedulingDelays(Fact cause) {
        return history.log().listEvents(SchedulingDelayed.class).stream()
                .filter(delay -> SERVICE_WAITS.contains(cause.kind())
                        && delay.event().delayNs()
                                >= Tolerances.OVERLOAD_DELAY_SHARE
                                        * delay.event().durationNs()
                        && overlapsCause(delay, delay.event().durationNs(), cause))
                .map(delay -> Fact.createMeasured(
                        Kind.SCHEDULING_DELAY, null, delay, delay.event().delayNs()));
    }

    private boolean overlapsCause(Recorded<?> delay, long durationNs, Fact cause) {
        return (delay.getAgent() == cause.agent() || delay.getAgent() == RunDescription.SERVICE_AGENT)
                && history.clocks()
                        .convertRange(
                                new TimeRange(delay.timeNs() - durationNs, delay.timeNs()),
                                delay.getAgent(),
                                cause.agent())
                        .overlapsRange(cause.period());
    }
}
