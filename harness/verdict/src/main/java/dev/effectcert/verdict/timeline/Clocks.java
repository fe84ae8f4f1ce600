package dev.effectcert.verdict.timeline;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares the times of records: exactly within an agent, and within the bounds of clock markers across agents. */
public final class Clocks {
    private record AgentClock(ClockMapping toCoordinator, ClockMapping fromCoordinator) {}

    private final Collection<Map<Integer, AgentClock>> epochs;

    public Clocks(List<Recorded<ClockMarker>> markers) {
        Map<Long, Map<Integer, AgentClock>> clocksByEpoch = markers.stream()
                .collect(Collectors.groupingBy(
                        marker -> marker.event().epoch(),
                        Collectors.groupingBy(
                                Recorded::getAgent,
                                Collectors.collectingAndThen(Collectors.toList(), Clocks::createClock))));
        epochs = clocksByEpoch.values();
    }

    private static AgentClock createClock(List<Recorded<ClockMarker>> markers) {
        Map<Long, TimeRange> toCoordinator = new HashMap<>();
        Map<Long, TimeRange> fromCoordinator = new HashMap<>();
        for (Recorded<ClockMarker> record : markers) {
            ClockMarker marker = record.event();
            TimeRange roundTrip = new TimeRange(marker.sentNs(), marker.receivedNs());
            long maxDelayNs = roundTrip.getLengthNs() + ClockMapping.computeDriftNs(roundTrip.getLengthNs());
            toCoordinator.put(marker.agentNs(), roundTrip);
            fromCoordinator.put(marker.sentNs(), new TimeRange(marker.agentNs() - maxDelayNs, marker.agentNs()));
        }
        return new AgentClock(new ClockMapping(toCoordinator), new ClockMapping(fromCoordinator));
    }

    /** Returns a range on the clock of {@code targetAgent} that contains all of {@code range}. */
    public TimeRange convertRange(TimeRange range, int sourceAgent, int targetAgent) {
        if (sourceAgent == targetAgent) {
            return range;
        }
        TimeRange bounds = TimeRange.UNBOUNDED;
        for (Map<Integer, AgentClock> epoch : epochs) {
            AgentClock source = epoch.get(sourceAgent);
            AgentClock target = epoch.get(targetAgent);
            if (source != null && target != null) {
                bounds = bounds.intersectRange(target.fromCoordinator()
                        .convertRange(source.toCoordinator().convertRange(range)));
            }
        }
        return bounds.getLengthNs() >= 0 ? bounds : TimeRange.UNBOUNDED;
    }

    /** Bounds the time of {@code record} on the clock of {@code agent}. */
    public TimeRange convertTime(Recorded<?> record, int agent) {
        return convertRange(new TimeRange(record.timeNs(), record.timeNs()), record.getAgent(), agent);
    }

    public TimeRange convertTime(EvidenceRecord record, int agent) {
        return convertTime(new Recorded<>(record.id(), record.timeNs(), record.event()), agent);
    }

    /** Returns the time at which {@code record} is displayed on the clock of {@code agent}, which proves no order. */
    public long estimateTimeNs(Recorded<?> record, int agent) {
        TimeRange bounds = convertTime(record, agent);
        return bounds.isBounded() ? bounds.minNs() + Math.ceilDiv(bounds.getLengthNs(), 2) : record.timeNs();
    }

    /** Bounds the time from {@code start} to {@code end}. */
    public TimeRange measureElapsed(Recorded<?> start, Recorded<?> end) {
        return convertTime(end, start.getAgent()).addOffset(-start.timeNs());
    }

    /** Returns whether {@code first} provably precedes {@code second}. */
    public boolean isBefore(Recorded<?> first, Recorded<?> second) {
        return first.getAgent() == second.getAgent()
                ? first.id().sequence() < second.id().sequence()
                : measureElapsed(first, second).minNs() > 0;
    }

    /** Sorts distinct records by their earliest time on the clock of {@code agent}, which proves no order. */
    public List<EvidenceRecord> sortByTime(List<EvidenceRecord> records, int agent) {
        List<EvidenceRecord> sorted = Recorded.sortDistinct(records);
        sorted.sort(
                Comparator.comparingLong(record -> convertTime(record, agent).minNs()));
        return sorted;
    }
}
