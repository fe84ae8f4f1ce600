package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The ended connections of each host incarnation. No record says what a connection held, so an end is either part of
 * a fault, which is a fact of its own, or leaves only doubt.
 */
public final class ConnectionFacts {
    private final Clocks clocks;
    private final ProcessFacts processFacts;
    private final LinkFacts linkFacts;
    private final ServingMembers servingMembers;
    private final boolean hasConnectionOwnership;
    private final long stallNs;
    private final long recordDelayNs;
    private final SenderIndex<ConnectionEnded> ends = new SenderIndex<>();
    private final SenderIndex<ConnectionEnded> doubtfulEnds = new SenderIndex<>();
    private final SenderIndex<ConnectionReopened> reopenings = new SenderIndex<>();
    private final SenderIndex<ConnectionsReset> totalResets = new SenderIndex<>();
    private final Map<Sender, Fact> stalePools = new HashMap<>();

    public ConnectionFacts(
            Plan plan,
            RunLog log,
            Clocks clocks,
            ProcessFacts processFacts,
            LinkFacts linkFacts,
            ServingMembers servingMembers) {
        this.servingMembers = servingMembers;
        this.clocks = clocks;
        this.processFacts = processFacts;
        this.linkFacts = linkFacts;
        hasConnectionOwnership = plan.getManifest().hasConnectionOwnership();
        stallNs = plan.getStallThreshold().toNanos();
        recordDelayNs = Tolerances.getRecordDelayNs(stallNs);
        for (Recorded<ConnectionEnded> end : log.listEvents(ConnectionEnded.class)) {
            Sender sender = end.event().sender();
            ends.addRecord(sender, end);
            if (leavesDoubt(end)) {
                doubtfulEnds.addRecord(sender, end);
            }
            if (!stalePools.containsKey(sender) && leavesStalePool(end)) {
                long startNs = findEarliestEndNs(end, streamStalePoolCauses(end));
                stalePools.put(
                        sender, Fact.createForRecord(Kind.STALE_POOL, sender, end, startNs, TimeRange.INFINITY_NS));
            }
        }
        // The drop of a message also records a reset, of one connection among any number.
        log.listEvents(ConnectionsReset.class).stream()
                .filter(record -> record.event().connectionCount() > 1)
                .forEach(record -> totalResets.addRecord(record.event().sender(), record));
        log.listEvents(ConnectionReopened.class)
                .forEach(record -> reopenings.addRecord(record.event().sender(), record));
    }

    /**
     * Streams the doubts about an execution of {@code sender} that began at {@code startNs}: its stale pool, and the
     * ends in {@code window}. An idle connection that was opened after that start cannot have held the step.
     */
    public Stream<Fact> streamDoubts(Sender sender, TimeRange window, long startNs) {
        return Stream.concat(
                Stream.ofNullable(stalePools.get(sender)),
                doubtfulEnds
                        .streamRecords(sender, window.addMargin(recordDelayNs))
                        .filter(end -> hasFailedRequest(end)
                                || end.timeNs() - end.event().ageNs() <= startNs)
                        .map(end -> Fact.createForRecord(
                                Kind.CLOSED_CONNECTION,
                                sender,
                                end,
                                findEarliestEndNs(end, streamTargetExits(end)),
                                end.timeNs())));
    }

    /** Returns whether any connection of {@code sender} ended in {@code window}, whichever side ended it. */
    public boolean hasConnectionEnd(Sender sender, TimeRange window) {
        return ends.streamRecords(sender, window).findAny().isPresent();
    }

    /** Returns whether a connection of {@code sender} ended in {@code window} with a request or a call unanswered. */
    public boolean hasUnansweredRequest(Sender sender, TimeRange window) {
        return ends.streamRecords(sender, window).anyMatch(ConnectionFacts::hasFailedRequest);
    }

    /** Returns the first request of {@code sender} to {@code target} that failed in {@code window}. */
    public Optional<Recorded<ConnectionEnded>> findFailedRequest(Sender sender, NodeId target, TimeRange window) {
        return ends.streamRecords(sender, window)
                .filter(end -> end.event().target().equals(target) && isEndedByTarget(end) && hasFailedRequest(end))
                .findFirst();
    }

    /** Returns whether, by {@code timeNs}, {@code sender} had replaced each connection that {@code reset} ended. */
    public boolean hasReconnected(Sender sender, Fact reset, long timeNs) {
        TimeRange window = new TimeRange(reset.getStartNs(), timeNs);
        long resetCount = ends.streamRecords(sender, window)
                .filter(end -> end.event().initiator() == Initiator.HARNESS)
                .count();
        return resetCount > 0 && reopenings.streamRecords(sender, window).count() >= resetCount;
    }

    /** Returns whether {@code reset} ended every connection of {@code sender} before {@code timeNs}, and it had opened none by then. */
    public boolean hasStayedDisconnected(Sender sender, Fact reset, long timeNs) {
        return reset.getStartNs() < timeNs
                && totalResets
                        .streamRecords(sender, reset.period())
                        .anyMatch(record -> reset.records().contains(record.id()))
                && reopenings
                        .streamRecords(sender, new TimeRange(reset.getStartNs(), timeNs))
                        .findAny()
                        .isEmpty();
    }

    private boolean leavesDoubt(Recorded<ConnectionEnded> end) {
        // A reset or a crash, and the connections that it ends, are one loss.
        if (overlapsFault(end, processFacts.streamServiceOutages(), 0)) {
            return false;
        }
        return switch (end.event().initiator()) {
            case HARNESS -> false;
            // A lease outlives an idle connection, and its owner must expect a service's routine closes.
            case TARGET -> hasConnectionOwnership || hasFailedRequest(end);
            case ANNOUNCEMENT -> hasConnectionOwnership;
            case HOST -> hasConnectionOwnership && mayHaveTimedOut(end);
        };
    }

    /** A delay of any length can have exceeded the timeout of the store's driver. No wait on a claim link is recorded. */
    private boolean mayHaveTimedOut(Recorded<ConnectionEnded> end) {
        Sender sender = end.event().sender();
        long leadNs = Math.min(stallNs, end.event().ageNs());
        Stream.Builder<Fact> delays = Stream.builder();
        linkFacts.forEachOfSender(sender, new TimeRange(end.timeNs() - leadNs, end.timeNs()), delays);
        processFacts.forEachOfHost(sender.host(), end.getAgent(), delays);
        return (end.event().claimLink() && hasFailedRequest(end))
                || overlapsFault(
                        end, delays.build().filter(delay -> delay.kind().delaysStore()), leadNs);
    }

    /** A claim link carries no renewal and no completion write. */
    private boolean leavesStalePool(Recorded<ConnectionEnded> end) {
        ConnectionEnded event = end.event();
        return !event.claimLink()
                && event.requestState() != RequestState.PENDING
                && (event.initiator() == Initiator.HARNESS
                        || (isEndedByTarget(end) && overlapsFault(end, streamStalePoolCauses(end), stallNs)));
    }

    private Stream<Fact> streamStalePoolCauses(Recorded<ConnectionEnded> end) {
        ConnectionEnded event = end.event();
        Stream<Fact> ownFaults = processFacts
                .streamForHost(event.sender().host(), end.getAgent())
                .filter(fault -> event.sender().equals(fault.sender()));
        if (event.initiator() == Initiator.HARNESS) {
            return ownFaults.filter(fault -> fault.kind() == Kind.RESET);
        }
        return Stream.concat(
                event.target().namesHost()
                        ? streamTargetExits(end)
                        : streamServiceFaults(event.target(), event.sender()),
                ownFaults.filter(fault -> fault.kind().cutsOffHost()));
    }

    /** Streams the exits of the peer or the member that closed the connection of {@code end}. */
    private Stream<Fact> streamTargetExits(Recorded<ConnectionEnded> end) {
        NodeId target = end.event().target();
        if (!isEndedByTarget(end)) {
            return Stream.empty();
        }
        return target.namesHost()
                ? processFacts
                        .streamHostExits()
                        .filter(exit -> Objects.requireNonNull(exit.sender()).host() == target.index())
                : processFacts
                        .streamOutages()
                        .filter(outage -> processFacts.findMember(outage).equals(Optional.of(target)));
    }

    /** An end is recorded late, but follows the start of whichever of {@code causes} brought it about. */
    private long findEarliestEndNs(Recorded<?> end, Stream<Fact> causes) {
        long causeNs = causes.filter(cause -> overlapsFault(end, Stream.of(cause), stallNs))
                .mapToLong(cause -> clocks.convertRange(cause.period(), cause.agent(), end.getAgent())
                        .minNs())
                .min()
                .orElse(-TimeRange.INFINITY_NS);
        return Math.clamp(causeNs, end.timeNs() - recordDelayNs, end.timeNs());
    }

    /** A stale connection to a follower or a monitor fails no renewal and no write. */
    private Stream<Fact> streamServiceFaults(NodeId member, Sender client) {
        return Stream.concat(
                processFacts.streamServiceOutages(),
                processFacts.streamMemberFaults().filter(_ -> servingMembers.mayHaveServed(member, client.host())));
    }

    /** Returns whether one of {@code faults} was in effect at {@code end}, or in the {@code leadNs} before it. */
    private boolean overlapsFault(Recorded<?> end, Stream<Fact> faults, long leadNs) {
        TimeRange period = new TimeRange(end.timeNs() - leadNs, end.timeNs());
        return faults.anyMatch(
                fault -> fault.period().overlapsRange(clocks.convertRange(period, end.getAgent(), fault.agent())));
    }

    private static boolean isEndedByTarget(Recorded<ConnectionEnded> end) {
        return end.event().initiator() == Initiator.TARGET;
    }

    private static boolean hasFailedRequest(Recorded<ConnectionEnded> end) {
        return end.event().requestState() != RequestState.IDLE;
    }
}
