package dev.effectcert.verdict.model;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.DiskDelayed;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One loss for each repeat of a step, or for its abandonment.
 *
 * @param losses in the order of the executions
 * @param labNoise what the lab itself did that leaves this match in doubt
 */
public record Match(List<Loss> losses, Optional<Fact> labNoise) {
    private static final int MAX_DESCRIBED_LOSSES = 3;

    static Match create(Chain chain, EngineTimeouts timeouts, RunHistory history) {
        List<Loss> losses = chain.losses();
        Stream<Fact> stalls =
                chain.owners().stream().flatMap(owner -> owner.streamFacts(Kind.AGENT_STALL, Kind.DISK_STALL));
        Stream<Fact> ambiguousHolds = losses.stream().map(Loss::cause).filter(cause -> isAmbiguous(cause, timeouts));
        return new Match(
                losses,
                Stream.concat(ambiguousHolds, stalls)
                        .findFirst()
                        .or(() -> losses.stream()
                                .flatMap(loss -> streamDiskDelays(loss.cause(), history))
                                .findFirst()));
    }

    /** A slow disk, of the executor or of the services, is no cause by itself. It makes the wait that it overlaps the lab's noise. */
    private static Stream<Fact> streamDiskDelays(Fact cause, RunHistory history) {
        if (!cause.kind().isNoise() || !cause.kind().delaysStore()) {
            return Stream.empty();
        }
        return history.log().listEvents(DiskDelayed.class).stream()
                .filter(delay -> delay.getAgent() == cause.agent() || delay.getAgent() == RunDescription.SERVICE_AGENT)
                .filter(delay -> history.clocks()
                        .convertRange(
                                new TimeRange(delay.timeNs() - delay.event().durationNs(), delay.timeNs()),
                                delay.getAgent(),
                                cause.agent())
                        .overlapsRange(cause.period()))
                .map(delay -> Fact.createMeasured(
                        Kind.DISK_STALL, null, delay, delay.event().delayNs()));
    }

    /** Returns whether the lab delayed something for less than the timeout that would have made it a loss. */
    private static boolean isAmbiguous(Fact cause, EngineTimeouts timeouts) {
        return switch (cause.kind()) {
            case AGENT_STALL, DISK_STALL -> true;
            case LATE_ACK, WITNESS_PARTITION -> cause.period().getLengthNs() < timeouts.ackNs();
            default -> false;
        };
    }

    public String formatDescription(Certainty certainty) {
        List<String> clauses = losses.stream()
                .map(loss -> loss.formatDescription(certainty))
                .distinct()
                .toList();
        return String.join(", and ", clauses.subList(0, Math.min(clauses.size(), MAX_DESCRIBED_LOSSES)))
                + (clauses.size() > MAX_DESCRIBED_LOSSES ? ", among " + losses.size() + " losses" : "")
                + labNoise.filter(noise ->
                                losses.stream().noneMatch(loss -> loss.cause().equals(noise)))
                        .map(noise -> ", near " + noise.formatDescription())
                        .orElse("");
    }

    public List<RecordId> listRecords() {
        return Stream.concat(losses.stream().map(Loss::cause), labNoise.stream())
                .map(cause -> cause.records().getFirst())
                .toList();
    }
}
