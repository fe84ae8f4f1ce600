package dev.effectcert.verdict.history;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.history.Disturbance.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The periods in which each host incarnation waited for a service. The final quiet window has neither faults nor work,
 * so a request shape that keeps waiting through it is a long poll, and its waits say nothing about the service.
 */
public final class ServiceDelays {
    /** A shape that waited for this share of the quiet window, on any host, is a long poll. */
    private static final double LONG_POLL_SHARE = 2.0 / 3;
    /** From this share on it may be one, or the service was slow even then. */
    private static final double SUSPECTED_LONG_POLL_SHARE = 0.25;

    /** A renewal takes at most this many requests in sequence, so shorter waits prove no expiry however many they are. */
    private static final int MAX_REQUESTS_PER_RENEWAL = 8;

    private record HostRequest(Sender sender, String request) {}

    /** Holds the disjoint periods of each kind by their ends. */
    private final Map<Sender, Map<Kind, NavigableMap<Long, Disturbance>>> delaysBySender = new HashMap<>();

    /** Holds each part of a long poll, from the start of its request, by its end. */
    private final Map<Sender, NavigableMap<Long, Disturbance>> longPollsBySender = new HashMap<>();

    private final long stallNs;

    ServiceDelays(Plan plan, RunLog log) {
        Map<String, Double> quietShares = computeQuietShares(plan, log);
        stallNs = plan.getStallThreshold().toNanos();
        Duration takeoverTimeout = plan.getManifest().timings().takeoverTimeout();
        long significantWaitNs = takeoverTimeout == null ? 0 : takeoverTimeout.toNanos() / MAX_REQUESTS_PER_RENEWAL;
        for (Recorded<ServiceDelayed> record : log.listEvents(ServiceDelayed.class)) {
            ServiceDelayed delay = record.event();
            double quietShare = quietShares.getOrDefault(delay.request(), 0.0);
            if (quietShare < SUSPECTED_LONG_POLL_SHARE) {
                addDelay(
                        delay.longestWaitNs() >= significantWaitNs ? Kind.SERVICE_DELAY : Kind.SUSPECTED_SERVICE_DELAY,
                        delay.sender(),
                        record,
                        delay.durationNs());
                if (delay.longestWaitNs() >= stallNs) {
                    addDelay(
                            Kind.LONG_SERVICE_DELAY,
                            delay.sender(),
                            record,
                            Math.max(delay.durationNs(), delay.longestWaitNs()));
                }
            } else {
                longPollsBySender
                        .computeIfAbsent(delay.sender(), _ -> new TreeMap<>())
                        .put(
                                record.timeNs(),
                                Disturbance.createMeasured(
                                        Kind.LONG_POLL, delay.sender(), record, delay.longestWaitNs()));
                if (quietShare < LONG_POLL_SHARE || delay.hasAmbiguousShape()) {
                    addDelay(Kind.SUSPECTED_SERVICE_DELAY, delay.sender(), record, delay.durationNs());
                }
            }
        }
        for (Recorded<StatusDelayed> record : log.listEvents(StatusDelayed.class)) {
            addDelay(
                    Kind.SUSPECTED_SERVICE_DELAY,
                    record.event().sender(),
                    record,
                    record.event().durationNs());
        }
        Set<Integer> monitoredAgents = log.listEvents(ServiceLatencyMonitored.class).stream()
                .map(Recorded::getAgent)
                .collect(Collectors.toSet());
        for (Recorded<HostReady> ready : log.listEvents(HostReady.class)) {
            if (!monitoredAgents.contains(ready.getAgent())) {
                addDelay(Disturbance.createForRecord(
                        Kind.UNMEASURED_SERVICE, ready.event().sender(), ready, 0, TimeRange.INFINITY_NS));
            }
        }
    }

    /** Streams the delays of {@code sender} that overlap a range on its agent's clock. */
    public Stream<Disturbance> streamDelays(Sender sender, long fromNs, long toNs) {
        return delaysBySender.getOrDefault(sender, Map.of()).values().stream()
                .flatMap(delays -> delays.tailMap(fromNs).values().stream()
                        .takeWhile(delay -> delay.period().minNs() <= toNs));
    }

    /** Lists the long polls of {@code sender} around a range on its agent's clock, including all that overlap it. */
    public List<Disturbance> listLongPolls(Sender sender, long fromNs, long toNs) {
        // An open request is recorded once per stall threshold.
        return List.copyOf(longPollsBySender
                .getOrDefault(sender, Collections.emptyNavigableMap())
                .subMap(fromNs, Math.max(fromNs, toNs + 2 * stallNs))
                .values());
    }

    private void addDelay(Kind kind, Sender sender, Recorded<?> record, long durationNs) {
        addDelay(Disturbance.createMeasured(kind, sender, record, durationNs));
    }

    /** Joins {@code delay} with those that it overlaps, and keeps the first of their records. */
    private void addDelay(Disturbance delay) {
        NavigableMap<Long, Disturbance> delays = delaysBySender
                .computeIfAbsent(delay.sender(), _ -> new EnumMap<>(Kind.class))
                .computeIfAbsent(delay.kind(), _ -> new TreeMap<>());
        TimeRange period = delay.period();
        List<RecordId> records = delay.records();
        for (Disturbance other :
                List.copyOf(delays.tailMap(period.minNs()).values()).reversed()) {
            if (other.period().overlapsRange(period)) {
                delays.remove(other.period().maxNs());
                period = new TimeRange(
                        Math.min(period.minNs(), other.period().minNs()),
                        Math.max(period.maxNs(), other.period().maxNs()));
                records = other.records();
            }
        }
        delays.put(period.maxNs(), new Disturbance(delay.kind(), delay.sender(), delay.agent(), period, records));
    }

    /** Maps each request shape to the largest share of the quiet window for which it kept one host waiting. */
    private static Map<String, Double> computeQuietShares(Plan plan, RunLog log) {
        long windowNs = plan.getQuietWindow().toNanos();
        Map<Integer, TimeRange> windowsByAgent = new HashMap<>();
        for (Recorded<Sealed> seal : log.listEvents(Sealed.class)) {
            log.listEvents(PhaseStarted.class, seal.getAgent()).stream()
                    .filter(start -> start.event().phase() == Phase.QUIET)
                    .forEach(start -> windowsByAgent.put(
                            seal.getAgent(),
                            new TimeRange(Math.max(start.timeNs(), seal.timeNs() - windowNs), seal.timeNs())));
        }
        Map<HostRequest, List<TimeRange>> waits = new HashMap<>();
        for (Recorded<ServiceDelayed> record : log.listEvents(ServiceDelayed.class)) {
            ServiceDelayed delay = record.event();
            TimeRange window = windowsByAgent.get(record.getAgent());
            TimeRange wait = new TimeRange(record.timeNs() - delay.durationNs(), record.timeNs());
            if (window != null && window.overlapsRange(wait)) {
                waits.computeIfAbsent(new HostRequest(delay.sender(), delay.request()), _ -> new ArrayList<>())
                        .add(window.intersectRange(wait));
            }
        }
        Map<String, Double> shares = new HashMap<>();
        // The parts of one wait overlap.
        waits.forEach((key, parts) -> shares.merge(
                key.request(),
                (double) TimeRange.UNBOUNDED.measureOverlapNs(TimeRange.mergeRanges(parts)) / windowNs,
                Math::max));
        return shares;
    }
}
