package dev.effectcert.verdict.history;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.history.Disturbance.Kind;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The waits and closed connections of each host incarnation. A run can have millions, so they are indexed by time. */
public final class LinkDisturbances {
    /** Holds the disjoint periods of each kind by their ends. */
    private final Map<Sender, Map<Kind, NavigableMap<Long, Disturbance>>> bySender = new HashMap<>();

    /** Holds each part of a long poll, from the start of its request, by its end. */
    private final Map<Sender, NavigableMap<Long, Disturbance>> longPollsBySender = new HashMap<>();

    private final long stallNs;

    LinkDisturbances(Plan plan, RunLog log, Clocks clocks, Disturbances disturbances) {
        stallNs = plan.getStallThreshold().toNanos();
        addWaits(plan, log, disturbances);
        addClosedConnections(plan, log, clocks, disturbances);
        if (plan.getManifest().hasConnectionOwnership()) {
            addTimedOutConnections(plan, log, disturbances);
        }
        for (Recorded<StatusDelayed> delay : log.listEvents(StatusDelayed.class)) {
            addDisturbance(Disturbance.createMeasured(
                    Kind.STATUS_DELAY,
                    delay.event().sender(),
                    delay,
                    delay.event().durationNs()));
        }
        Set<Integer> monitoredAgents = log.listEvents(ServiceLatencyMonitored.class).stream()
                .map(Recorded::getAgent)
                .collect(Collectors.toSet());
        for (Recorded<HostReady> ready : log.listEvents(HostReady.class)) {
            if (!monitoredAgents.contains(ready.getAgent())) {
                addDisturbance(Disturbance.createForRecord(
                        Kind.UNMEASURED_SERVICE, ready.event().sender(), ready, 0, TimeRange.INFINITY_NS));
            }
        }
    }

    /** Streams all disturbances of {@code sender} but its long polls. */
    public Stream<Disturbance> streamForSender(Sender sender) {
        Stream.Builder<Disturbance> disturbances = Stream.builder();
        forEachOfSender(sender, TimeRange.UNBOUNDED, disturbances);
        return disturbances.build();
    }

    /** Passes {@code consumer} those that overlap {@code window}, which is on the clock of the agent of {@code sender}. */
    public void forEachOfSender(Sender sender, TimeRange window, Consumer<Disturbance> consumer) {
        for (NavigableMap<Long, Disturbance> byEnd :
                bySender.getOrDefault(sender, Map.of()).values()) {
            // A stream of a view would count all of its entries first.
            for (Disturbance disturbance : byEnd.tailMap(window.minNs()).values()) {
                if (disturbance.period().minNs() > window.maxNs()) {
                    break;
                }
                consumer.accept(disturbance);
            }
        }
    }

    /** Lists the long polls of {@code sender} around a range on its agent's clock, including all that overlap it. */
    public List<Disturbance> listLongPolls(Sender sender, long fromNs, long toNs) {
        // An open request is recorded once per stall threshold.
        return List.copyOf(longPollsBySender
                .getOrDefault(sender, Collections.emptyNavigableMap())
                .subMap(fromNs, Math.max(fromNs, toNs + 2 * stallNs))
                .values());
    }

    private void addWaits(Plan plan, RunLog log, Disturbances disturbances) {
        RequestShapes shapes = new RequestShapes(plan, log);
        Duration takeoverTimeout = plan.getManifest().timings().takeoverTimeout();
        long takeoverNs = takeoverTimeout == null ? TimeRange.INFINITY_NS : takeoverTimeout.toNanos();
        LegacyHeldWaits heldWaits = new LegacyHeldWaits(log, stallNs);
        for (Recorded<ServiceDelayed> record : log.listEvents(ServiceDelayed.class)) {
            ServiceDelayed delay = record.event();
            Sender sender = delay.sender();
            if (shapes.mayBeLongPoll(delay.request())) {
                longPollsBySender
                        .computeIfAbsent(sender, _ -> new TreeMap<>())
                        .put(
                                record.timeNs(),
                                Disturbance.createMeasured(Kind.LONG_POLL, sender, record, delay.longestWaitNs()));
            }
            if (shapes.isLongPoll(delay) || heldWaits.isHeld(record)) {
                continue;
            }
            addDisturbance(Disturbance.createMeasured(Kind.SERVICE_DELAY, sender, record, delay.durationNs()));
            if (delay.longestWaitNs() >= takeoverNs
                    && delay.hasFramedShape()
                    && shapes.isPrompt(delay.request())
                    && !heldWaits.mayBeHeld(record)) {
                addSlowStore(
                        Disturbance.createMeasured(Kind.SLOW_STORE, sender, record, delay.longestWaitNs()),
                        disturbances.streamForHost(sender.host(), record.getAgent()),
                        takeoverNs);
            }
        }
    }

    /** A partition is a loss under its own rules, so the time that a request spent in one does not count again. */
    private void addSlowStore(Disturbance wait, Stream<Disturbance> faults, long takeoverNs) {
        wait
                .period()
                .subtractRanges(Disturbance.mergePeriods(faults.filter(fault -> fault.kind() == Kind.LINK_PARTITION)))
                .stream()
                .filter(period -> period.getLengthNs() >= takeoverNs)
                .forEach(period -> addDisturbance(wait.withPeriod(period)));
    }

    private void addClosedConnections(Plan plan, RunLog log, Clocks clocks, Disturbances disturbances) {
        for (Recorded<ConnectionClosed> closure : log.listEvents(ConnectionClosed.class)) {
            // A lease outlives an idle connection, and a crash and the connections that it closes are one loss.
            boolean isFact = closure.event().requestPending()
                    || (plan.getManifest().hasConnectionOwnership()
                            && (!Boolean.TRUE.equals(closure.event().afterMessage())
                                    || isDuringLongHold(plan, closure, disturbances)));
            if ((isFact || closure.event().dataUnanswered())
                    && disturbances
                            .streamServiceOutages()
                            .noneMatch(outage ->
                                    outage.period().overlapsRange(clocks.convertTime(closure, outage.agent())))) {
                addDisturbance(Disturbance.createMeasured(
                        isFact ? Kind.CLOSED_LINK : Kind.UNFRAMED_CLOSED_LINK,
                        closure.event().sender(),
                        closure,
                        stallNs / Disturbance.RECORD_DELAY_DIVISOR));
            }
        }
    }

    /** A session's timeout and the routine end of a stream look alike, and only a hold gives cause for the former. */
    private static boolean isDuringLongHold(Plan plan, Recorded<ConnectionClosed> closure, Disturbances disturbances) {
        return streamLongHolds(plan, closure.event().sender(), closure.getAgent(), disturbances)
                .anyMatch(hold -> hold.period().containsTime(closure.timeNs()));
    }

    private static Stream<Disturbance> streamLongHolds(Plan plan, Sender sender, int agent, Disturbances disturbances) {
        return disturbances
                .streamForHost(sender.host(), agent)
                .filter(hold -> hold.kind() == Kind.PAUSE || hold.kind() == Kind.LINK_PARTITION)
                .filter(hold -> sender.equals(hold.sender()) && hold.period().getLengthNs() >= getLongHoldNs(plan));
    }

    private static long getLongHoldNs(Plan plan) {
        return Plan.listTimeouts(plan.getManifest().timings()).getLast().toNanos();
    }

    /**
     * A host may close a connection whose heartbeats the harness has held, and so lose the steps that it owns through it.
     * One hold is one loss, however many connections either side closes.
     */
    private void addTimedOutConnections(Plan plan, RunLog log, Disturbances disturbances) {
        long timeoutNs = getLongHoldNs(plan);
        Set<List<RecordId>> usedHolds = new HashSet<>();
        for (Recorded<ConnectionClosedByHost> closure : log.listEvents(ConnectionClosedByHost.class)) {
            Sender sender = closure.event().sender();
            long openedNs = closure.timeNs() - closure.event().ageNs();
            streamLongHolds(plan, sender, closure.getAgent(), disturbances)
                    .filter(hold -> openedNs <= hold.getStartNs())
                    .filter(hold -> new TimeRange(hold.getStartNs() + timeoutNs / 2, hold.getEndNs() + stallNs)
                            .containsTime(closure.timeNs()))
                    .findFirst()
                    .filter(hold -> streamForSender(sender)
                            .noneMatch(other -> other.kind() == Kind.CLOSED_LINK
                                    && other.period().overlapsRange(hold.period())))
                    .filter(hold -> usedHolds.add(hold.records()))
                    .ifPresent(_ -> addDisturbance(Disturbance.createMeasured(
                            Kind.CLOSED_HOLD, sender, closure, stallNs / Disturbance.RECORD_DELAY_DIVISOR)));
        }
    }

    /** Joins {@code disturbance} with those of its kind that it overlaps, and keeps the first of their records. */
    private void addDisturbance(Disturbance disturbance) {
        NavigableMap<Long, Disturbance> byEnd = bySender.computeIfAbsent(
                        disturbance.sender(), _ -> new EnumMap<>(Kind.class))
                .computeIfAbsent(disturbance.kind(), _ -> new TreeMap<>());
        TimeRange period = disturbance.period();
        List<RecordId> records = disturbance.records();
        for (Disturbance other :
                List.copyOf(byEnd.tailMap(period.minNs()).values()).reversed()) {
            if (other.period().overlapsRange(period)) {
                byEnd.remove(other.period().maxNs());
                period = new TimeRange(
                        Math.min(period.minNs(), other.period().minNs()),
                        Math.max(period.maxNs(), other.period().maxNs()));
                records = other.records();
            }
        }
        byEnd.put(
                period.maxNs(),
                new Disturbance(disturbance.kind(), disturbance.sender(), disturbance.agent(), period, records));
    }
}
