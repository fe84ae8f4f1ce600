package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The waits of each host incarnation for its services. A run can have millions, so they are indexed by time. */
public final class LinkFacts {
    /** Holds the disjoint periods of each kind by their ends. */
    private final Map<Sender, Map<Kind, NavigableMap<Long, Fact>>> bySender = new HashMap<>();

    /** Holds each part of a long poll, from the start of its request, by its end. */
    private final Map<Sender, NavigableMap<Long, Fact>> longPollsBySender = new HashMap<>();

    private final long stallNs;

    public LinkFacts(Plan plan, RunLog log, ProcessFacts processFacts) {
        stallNs = plan.getStallThreshold().toNanos();
        addWaits(plan, log, new RequestShapes(plan, log), processFacts);
        for (Recorded<StatusDelayed> delay : log.listEvents(StatusDelayed.class)) {
            addFact(Fact.createMeasured(
                    Kind.STATUS_DELAY,
                    delay.event().sender(),
                    delay,
                    delay.event().durationNs()));
        }
    }

    /** Streams all waits of {@code sender} but its long polls. */
    public Stream<Fact> streamForSender(Sender sender) {
        Stream.Builder<Fact> facts = Stream.builder();
        forEachOfSender(sender, TimeRange.UNBOUNDED, facts);
        return facts.build();
    }

    /** Passes {@code consumer} those that overlap {@code window}, which is on the clock of the agent of {@code sender}. */
    public void forEachOfSender(Sender sender, TimeRange window, Consumer<Fact> consumer) {
        for (NavigableMap<Long, Fact> byEnd :
                bySender.getOrDefault(sender, Map.of()).values()) {
            // A stream of a view would count all of its entries first.
            for (Fact fact : byEnd.tailMap(window.minNs()).values()) {
                if (fact.period().minNs() > window.maxNs()) {
                    break;
                }
                consumer.accept(fact);
            }
        }
    }

    /** Lists the long polls of {@code sender} around a range on its agent's clock, including all that overlap it. */
    public List<Fact> listLongPolls(Sender sender, long fromNs, long toNs) {
        // An open request is recorded once per stall threshold.
        return List.copyOf(longPollsBySender
                .getOrDefault(sender, Collections.emptyNavigableMap())
                .subMap(fromNs, Math.max(fromNs, toNs + 2 * stallNs))
                .values());
    }

    private void addWaits(Plan plan, RunLog log, RequestShapes shapes, ProcessFacts processFacts) {
        Duration takeoverTimeout = plan.getManifest().timings().takeoverTimeout();
        long takeoverNs = takeoverTimeout == null ? TimeRange.INFINITY_NS : takeoverTimeout.toNanos();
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
            if (shapes.isLongPoll(delay)) {
                continue;
            }
            addFact(Fact.createMeasured(Kind.SERVICE_DELAY, sender, record, delay.durationNs()));
            if (delay.longestWaitNs() >= takeoverNs && delay.hasFramedShape() && shapes.isPrompt(delay.request())) {
                addSlowStore(
                        Fact.createMeasured(Kind.SLOW_STORE, sender, record, delay.longestWaitNs()),
                        processFacts.streamForHost(sender.host(), record.getAgent()),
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
                .forEach(period -> addFact(wait.withPeriod(period)));
    }

    private void addFact(Fact fact) {
        mergeFact(
                bySender.computeIfAbsent(fact.sender(), _ -> new EnumMap<>(Kind.class))
                        .computeIfAbsent(fact.kind(), _ -> new TreeMap<>()),
                fact);
    }

    /** Joins {@code fact} with those in {@code byEnd} that it overlaps, and keeps the first of their records. */
    private static void mergeFact(NavigableMap<Long, Fact> byEnd, Fact fact) {
        TimeRange period = fact.period();
        List<RecordId> records = fact.records();
        for (Fact other : List.copyOf(byEnd.tailMap(period.minNs()).values()).reversed()) {
            if (other.period().overlapsRange(period)) {
                byEnd.remove(other.period().maxNs());
                period = period.spanRange(other.period());
                records = other.records();
            }
        }
        byEnd.put(period.maxNs(), new Fact(fact.kind(), fact.sender(), fact.agent(), period, records));
    }
}
