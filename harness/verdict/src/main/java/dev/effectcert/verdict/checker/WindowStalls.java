package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the periods in which the silence on {@code agent} proves nothing, and which therefore prolong its quiet window. */
record WindowStalls(RunHistory history, int agent) {
    record Stall(TimeRange period, String description) {
        boolean exceedsThreshold(TimeRange range, Duration threshold) {
            return range.intersectRange(period).getLengthNs() > threshold.toNanos();
        }
    }

    /**
     * The time until a seal that has a whole quiet window outside of its stalls.
     *
     * @param period unbounded if the records have no such time
     */
    record Window(TimeRange period, List<Stall> stalls) {
        List<TimeRange> mergeStalls() {
            return TimeRange.mergeRanges(stalls.stream().map(Stall::period).toList());
        }
    }

    /** Returns the shortest window whose idle part ends at {@code idleEndNs}. */
    Window findWindow(long idleEndNs, long sealNs, boolean requiresHosts) {
        List<Stall> candidates = Stream.of(
                        streamCanaryGaps(), streamAgentStalls(), streamHostStalls(_ -> requiresHosts))
                .flatMap(stalls -> stalls)
                .toList();
        Duration lapse = history.run().profile().windows().canaryLapse();
        List<Stall> stalls = List.of();
        while (true) {
            TimeRange period = new TimeRange(findStartNs(idleEndNs, stalls), sealNs);
            List<Stall> longStalls = candidates.stream()
                    .filter(stall -> stall.exceedsThreshold(period, lapse))
                    .toList();
            if (longStalls.size() == stalls.size() || !period.isBounded()) {
                return new Window(period, stalls);
            }
            stalls = longStalls;
        }
    }

    /** Returns a stall of a host in {@code period} that is due neither to starvation nor to a stall of the agent. */
    Optional<String> findHostOnlyStall(TimeRange period, Duration threshold) {
        return period.subtractRanges(streamAgentStalls().map(Stall::period).toList()).stream()
                .flatMap(part -> streamHostStalls(stall -> stall.starvedNs() == null)
                        .filter(stall -> stall.exceedsThreshold(part, threshold)))
                .map(Stall::description)
                .findFirst();
    }

    private long findStartNs(long idleEndNs, List<Stall> stalls) {
        long missingNs = history.plan().getQuietWindow().toNanos();
        for (TimeRange part : new TimeRange(-TimeRange.INFINITY_NS, idleEndNs)
                .subtractRanges(stalls.stream().map(Stall::period).toList())
                .reversed()) {
            if (part.getLengthNs() >= missingNs) {
                return part.maxNs() - missingNs;
            }
            missingNs -= part.getLengthNs();
        }
        return -TimeRange.INFINITY_NS;
    }

    private Stream<Stall> streamCanaryGaps() {
        List<TimeRange> canaries = history.log().listEvents(CanaryPlanted.class, agent).stream()
                .map(canary -> new TimeRange(canary.timeNs(), canary.timeNs()))
                .toList();
        return TimeRange.UNBOUNDED.subtractRanges(canaries).stream()
                .map(gap -> new Stall(
                        gap,
                        gap.minNs() < 0 || gap.maxNs() == TimeRange.INFINITY_NS
                                ? "no canary passed"
                                : "no canary passed for " + Messages.formatDuration(gap.getLengthNs())));
    }

    private Stream<Stall> streamAgentStalls() {
        return history.log().listEvents(AgentStalled.class, agent).stream()
                .map(stall -> createStall(stall, stall.event().durationNs(), "the agent stalled"));
    }

    /** A hung host sends no duplicate. The harness's own jump of the clocks can hang one. */
    private Stream<Stall> streamHostStalls(Predicate<HostStalled> filter) {
        if (history.log().listEvents(ExperimentStarted.class).stream()
                .anyMatch(start -> start.event().experiment().hasClockJump())) {
            return Stream.empty();
        }
        return history.log().listEvents(HostStalled.class, agent).stream()
                .filter(stall -> filter.test(stall.event()))
                .map(stall -> createStall(
                        stall,
                        stall.event().durationNs(),
                        "host " + stall.event().sender().host() + " sent nothing"));
    }

    private static Stall createStall(Recorded<?> record, long durationNs, String subject) {
        return new Stall(
                new TimeRange(record.timeNs() - durationNs, record.timeNs()),
                subject + " for " + Messages.formatDuration(durationNs));
    }
}
