package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.facts.ClosureClassifier.Closure;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The waits and closed connections of each host incarnation. A run can have millions, so they are indexed by time. */
public final class LinkFacts {
    /** Identifies the connections of {@code sender} that seemed to own {@code workflow}, by their latest request. */
    private record SessionKey(Sender sender, int workflow, String request) {}

    /** Holds the disjoint periods of each kind by their ends. */
    private final Map<Sender, Map<Kind, NavigableMap<Long, Fact>>> bySender = new HashMap<>();

    /** Holds each part of a long poll, from the start of its request, by its end. */
    private final Map<Sender, NavigableMap<Long, Fact>> longPollsBySender = new HashMap<>();

    private final Map<Sender, NavigableMap<Long, List<Closure>>> closuresBySender = new HashMap<>();

    private final Map<SessionKey, List<Long>> openingTimesNs = new HashMap<>();
    private final long stallNs;
    private final StaleConnections staleConnections;

    public LinkFacts(Plan plan, RunLog log, Clocks clocks, ProcessFacts disturbances) {
        stallNs = plan.getStallThreshold().toNanos();
        RequestShapes shapes = new RequestShapes(plan, log);
        addWaits(plan, log, shapes, disturbances);
        ClosureClassifier classifier = new ClosureClassifier(plan, log, clocks, shapes, disturbances);
        addClosedConnections(log, classifier);
        staleConnections = new StaleConnections(log, classifier, stallNs);
        if (plan.getManifest().hasConnectionOwnership()) {
            addOpenings(log);
            addTimedOutConnections(plan, log, clocks, disturbances);
        }
        for (Recorded<StatusDelayed> delay : log.listEvents(StatusDelayed.class)) {
            addDisturbance(Fact.createMeasured(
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
                addDisturbance(Fact.createForRecord(
                        Kind.UNMEASURED_SERVICE, ready.event().sender(), ready, 0, TimeRange.INFINITY_NS));
            }
        }
    }

    public StaleConnections getStaleConnections() {
        return staleConnections;
    }

    /** Streams all disturbances of {@code sender} but its long polls and those of {@link #listClosures}. */
    public Stream<Fact> streamForSender(Sender sender) {
        Stream.Builder<Fact> disturbances = Stream.builder();
        forEachOfSender(sender, TimeRange.UNBOUNDED, disturbances);
        return disturbances.build();
    }

    /** Passes {@code consumer} those that overlap {@code window}, which is on the clock of the agent of {@code sender}. */
    public void forEachOfSender(Sender sender, TimeRange window, Consumer<Fact> consumer) {
        for (NavigableMap<Long, Fact> byEnd :
                bySender.getOrDefault(sender, Map.of()).values()) {
            // A stream of a view would count all of its entries first.
            for (Fact disturbance : byEnd.tailMap(window.minNs()).values()) {
                if (disturbance.period().minNs() > window.maxNs()) {
                    break;
                }
                consumer.accept(disturbance);
            }
        }
    }

    /**
     * Lists the connections of {@code sender} that were closed in {@code window}, as they concern an
     * execution of {@code workflow} that began at {@code startNs}. Those that closed together are one disturbance.
     *
     * @param executionCount how often {@code sender} began the step. More connections than that cannot each have owned
     *     it: they are a stream about the workflow, which the host opens again whenever it ends
     */
    public List<Fact> listClosures(Sender sender, TimeRange window, int workflow, long startNs, long executionCount) {
        long delayNs = stallNs / Fact.RECORD_DELAY_DIVISOR;
        List<Closure> closures = new ArrayList<>();
        closuresBySender
                .getOrDefault(sender, Collections.emptyNavigableMap())
                .subMap(window.minNs(), true, Math.max(window.minNs(), window.maxNs() + delayNs), true)
                .values()
                .forEach(closures::addAll);
        NavigableMap<Long, Fact> facts = new TreeMap<>();
        NavigableMap<Long, Fact> doubts = new TreeMap<>();
        // Each failed write can end another execution, however soon it follows.
        List<Fact> writes = new ArrayList<>();
        for (Closure closure : closures) {
            if (closure.minStartNs() > startNs) {
                continue;
            }
            Consumer<Fact> collector = closure.isWriteAfterClose()
                    ? writes::add
                    : cause -> mergeDisturbance(cause.kind().isNoise() ? doubts : facts, cause);
            boolean isFact = closure.provesLoss().test(workflow)
                    && countReopenings(closure, sender, workflow, window.maxNs()) < executionCount;
            Fact doubt = Fact.createMeasured(closure.getDoubtKind(), sender, closure.record(), delayNs);
            if (isFact) {
                collector.accept(
                        new Fact(closure.getFactKind(), sender, doubt.agent(), doubt.period(), closure.listRecords()));
            }
            // A hold proves one loss, but each of its connections can have owned an execution.
            if (!isFact || closure.hold().isPresent()) {
                collector.accept(doubt);
            }
        }
        return Stream.of(facts.values(), doubts.values(), writes)
                .flatMap(Collection::stream)
                .toList();
    }

    /** A connection that was opened by {@code endNs} counts whenever it ended, and whichever side ended it. */
    private long countReopenings(Closure closure, Sender sender, int workflow, long endNs) {
        return closure.findOwningShape(workflow).stream()
                .flatMap(shape ->
                        openingTimesNs.getOrDefault(new SessionKey(sender, workflow, shape), List.of()).stream())
                .filter(openedNs -> closure.record().timeNs() < openedNs && openedNs <= endNs)
                .count();
    }

    private void addOpenings(RunLog log) {
        for (Recorded<ConnectionClosed> record : log.listEvents(ConnectionClosed.class)) {
            ConnectionClosed.Traffic traffic = record.event().traffic();
            if (traffic != null && !record.event().requestPending()) {
                addOpening(
                        record.event().sender(),
                        traffic.workflows(),
                        traffic.request(),
                        record.timeNs() - traffic.ageNs());
            }
        }
        for (Recorded<ConnectionClosedByHost> record : log.listEvents(ConnectionClosedByHost.class)) {
            ConnectionClosedByHost closed = record.event();
            List<Integer> workflows = closed.workflows();
            String request = closed.request();
            if (workflows != null && request != null) {
                addOpening(closed.sender(), workflows, request, record.timeNs() - closed.ageNs());
            }
        }
    }

    private void addOpening(Sender sender, List<Integer> workflows, String request, long openedNs) {
        workflows.forEach(workflow -> openingTimesNs
                .computeIfAbsent(new SessionKey(sender, workflow, request), _ -> new ArrayList<>())
                .add(openedNs));
    }

    /** Returns whether {@link #listClosures} has a proven loss of a host that is held, and so reopens nothing. */
    public boolean hasProvenClosure(Sender sender, TimeRange window, int workflow, long startNs) {
        return listClosures(sender, window, workflow, startNs, Long.MAX_VALUE).stream()
                .anyMatch(closure -> closure.kind() == Kind.CLOSED_LINK);
    }

    /** Lists the long polls of {@code sender} around a range on its agent's clock, including all that overlap it. */
    public List<Fact> listLongPolls(Sender sender, long fromNs, long toNs) {
        // An open request is recorded once per stall threshold.
        return List.copyOf(longPollsBySender
                .getOrDefault(sender, Collections.emptyNavigableMap())
                .subMap(fromNs, Math.max(fromNs, toNs + 2 * stallNs))
                .values());
    }

    private void addWaits(Plan plan, RunLog log, RequestShapes shapes, ProcessFacts disturbances) {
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
                                Fact.createMeasured(Kind.LONG_POLL, sender, record, delay.longestWaitNs()));
            }
            if (shapes.isLongPoll(delay) || heldWaits.isHeld(record)) {
                continue;
            }
            addDisturbance(Fact.createMeasured(Kind.SERVICE_DELAY, sender, record, delay.durationNs()));
            if (delay.longestWaitNs() >= takeoverNs
                    && delay.hasFramedShape()
                    && shapes.isPrompt(delay.request())
                    && !heldWaits.mayBeHeld(record)) {
                addSlowStore(
                        Fact.createMeasured(Kind.SLOW_STORE, sender, record, delay.longestWaitNs()),
                        disturbances.streamForHost(sender.host(), record.getAgent()),
                        takeoverNs);
            }
        }
    }

    /** A partition is a loss under its own rules, so the time that a request spent in one does not count again. */
    private void addSlowStore(Fact wait, Stream<Fact> faults, long takeoverNs) {
        wait
                .period()
                .subtractRanges(Fact.mergePeriods(faults.filter(fault -> fault.kind() == Kind.LINK_PARTITION)))
                .stream()
                .filter(period -> period.getLengthNs() >= takeoverNs)
                .forEach(period -> addDisturbance(wait.withPeriod(period)));
    }

    private void addClosedConnections(RunLog log, ClosureClassifier classifier) {
        for (Recorded<ConnectionClosed> record : log.listEvents(ConnectionClosed.class)) {
            classifier
                    .classifyClosure(record)
                    .ifPresent(closure -> addClosure(record.event().sender(), closure));
        }
    }

    private void addClosure(Sender sender, Closure closure) {
        closuresBySender
                .computeIfAbsent(sender, _ -> new TreeMap<>())
                .computeIfAbsent(closure.record().timeNs(), _ -> new ArrayList<>())
                .add(closure);
    }

    /**
     * A host may close a connection whose heartbeats the harness has held, and so lose the steps that it owns through it.
     * One hold is one loss, however many connections either side closes.
     */
    private void addTimedOutConnections(Plan plan, RunLog log, Clocks clocks, ProcessFacts disturbances) {
        long timeoutNs = ClosureClassifier.getLongHoldNs(plan);
        for (Recorded<ConnectionClosedByHost> closure : log.listEvents(ConnectionClosedByHost.class)) {
            Sender sender = closure.event().sender();
            long openedNs = closure.timeNs() - closure.event().ageNs();
            List<Fact> holds = ClosureClassifier.streamHolds(sender, closure.getAgent(), disturbances)
                    .filter(hold -> openedNs <= hold.getStartNs() && closure.timeNs() <= hold.getEndNs() + stallNs)
                    .toList();
            Optional<Fact> longHold = holds.stream()
                    .filter(hold -> hold.period().getLengthNs() >= timeoutNs
                            && hold.getStartNs() + timeoutNs / 2 <= closure.timeNs())
                    .findFirst();
            // A session for the whole host names no workflow, so it can be any connection that is still open.
            boolean isLastConnection = Objects.equals(closure.event().otherConnectionCount(), 0);
            List<Integer> workflows = closure.event().workflows();
            Optional<Fact> cause = longHold.or(() ->
                    holds.stream().filter(hold -> hasHeldRequest(hold, closure)).findFirst());
            if (longHold.isPresent() && isLastConnection) {
                addClosure(sender, new Closure(closure, -TimeRange.INFINITY_NS, _ -> true, longHold));
            } else if (workflows != null && cause.isPresent()) {
                addClosure(sender, new Closure(closure, openedNs, workflows::contains, cause));
            } else if (Objects.requireNonNullElse(closure.event().claimWaitNs(), 0L)
                            >= plan.getServiceDelayThreshold().toNanos()
                    || followsNoise(closure, clocks, disturbances)) {
                addClosure(sender, new Closure(closure, openedNs, _ -> false));
            }
        }
    }

    /** Noise of any length can have exceeded the timeout of the store's driver. */
    private boolean followsNoise(Recorded<ConnectionClosedByHost> closure, Clocks clocks, ProcessFacts disturbances) {
        Sender sender = closure.event().sender();
        TimeRange period = new TimeRange(
                closure.timeNs() - Math.min(stallNs, closure.event().ageNs()), closure.timeNs());
        Stream.Builder<Fact> causes = Stream.builder();
        forEachOfSender(sender, period, causes);
        disturbances.forEachOfHost(sender.host(), closure.getAgent(), causes);
        return causes.build()
                .filter(cause -> cause.kind().isNoise())
                .anyMatch(cause ->
                        cause.period().overlapsRange(clocks.convertRange(period, closure.getAgent(), cause.agent())));
    }

    /** No manifest declares the timeout of a store's driver, so any wait for a request of the hold can have exceeded it. */
    private boolean hasHeldRequest(Fact hold, Recorded<ConnectionClosedByHost> closure) {
        long delayNs = stallNs / Fact.RECORD_DELAY_DIVISOR;
        Long ageNs = closure.event().requestAgeNs();
        return ageNs != null
                && hold.getStartNs() - delayNs <= closure.timeNs() - ageNs
                && hold.period().addMargin(-delayNs).containsTime(closure.timeNs());
    }

    private void addDisturbance(Fact disturbance) {
        mergeDisturbance(
                bySender.computeIfAbsent(disturbance.sender(), _ -> new EnumMap<>(Kind.class))
                        .computeIfAbsent(disturbance.kind(), _ -> new TreeMap<>()),
                disturbance);
    }

    /** Joins {@code disturbance} with those in {@code byEnd} that it overlaps, and keeps the first of their records. */
    private static void mergeDisturbance(NavigableMap<Long, Fact> byEnd, Fact disturbance) {
        TimeRange period = disturbance.period();
        List<RecordId> records = disturbance.records();
        for (Fact other : List.copyOf(byEnd.tailMap(period.minNs()).values()).reversed()) {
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
                new Fact(disturbance.kind(), disturbance.sender(), disturbance.agent(), period, records));
    }
}
