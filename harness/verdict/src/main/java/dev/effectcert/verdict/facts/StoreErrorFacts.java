package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestFailed;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.evidence.event.StoreErrorEvent.SingleError;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transient errors with which the services, or the harness in their place, answered each host incarnation. */
public final class StoreErrorFacts {
    private final SenderIndex<SingleError> errors = new SenderIndex<>();
    private final Map<Sender, List<Fact>> hostFacts = new HashMap<>();

    /** The first record that a link of each sender to a service hides its errors. */
    private final Map<Sender, Recorded<?>> unreadableLinks = new HashMap<>();

    /** For this long after a record, equal errors that name no workflow have none. */
    private final long unrecordedNs;

    public StoreErrorFacts(Plan plan, RunLog log) {
        unrecordedNs = plan.getServiceDelayThreshold().toNanos();
        Stream.<Recorded<? extends SingleError>>concat(
                        log.listEvents(RequestRejected.class).stream(), log.listEvents(RequestFailed.class).stream())
                .forEach(error -> errors.addRecord(
                        error.event().sender(), new Recorded<>(error.id(), error.timeNs(), error.event())));
        log.listEvents(TrafficEncrypted.class)
                .forEach(record -> addUnreadableLink(
                        record.event().sender(), record.event().target(), record));
        log.listEvents(FramingLost.class)
                .forEach(record -> addUnreadableLink(
                        record.event().sender(), record.event().target(), record));
        for (Recorded<RejectionsEnded> record : log.listEvents(RejectionsEnded.class)) {
            getHostFacts(record.event().sender())
                    .add(createHold(record, plan.getManifest().timings().takeoverTimeout()));
        }
        if (plan.getManifest().hasConnectionOwnership()) {
            addDiscardedConnections(log, plan.getStallThreshold().toNanos());
        }
    }

    /** Streams what touched every step of {@code sender}. */
    public Stream<Fact> streamHostFacts(Sender sender) {
        return hostFacts.getOrDefault(sender, List.of()).stream();
    }

    /** Streams the host's facts and each single error, for display. */
    public Stream<Fact> streamForSender(Sender sender) {
        return Stream.concat(
                streamHostFacts(sender),
                errors.streamRecords(sender, TimeRange.UNBOUNDED).map(error -> createFact(Kind.STORE_ERROR, error)));
    }

    /** Streams every error around {@code window}. One of the store itself is noise unless it named {@code workflow}. */
    public Stream<Fact> streamErrors(Sender sender, int workflow, TimeRange window) {
        // A request can concern several workflows, and a client may delay all its requests after an error.
        return Stream.concat(
                streamHiddenErrors(sender, window),
                errors.streamRecords(sender, window.addMargin(unrecordedNs))
                        .map(error -> error.event() instanceof RequestRejected
                                ? createFact(Kind.STORE_ERROR, error)
                                : attributeError(error, workflow).orElseGet(() -> createDoubt(error))));
    }

    /**
     * Streams the first errors that followed the effect of an execution of {@code workflow}, or that aborted a transaction
     * which was open at its start. Later ones could explain no more.
     */
    public Stream<Fact> streamExecutionErrors(Sender sender, int workflow, long startNs, long effectNs, long endNs) {
        Map<Kind, Fact> firstFacts = new EnumMap<>(Kind.class);
        errors.streamRecords(sender, new TimeRange(startNs - unrecordedNs, endNs))
                .flatMap(error -> attributeError(error, workflow)
                        .filter(fact -> effectNs <= fact.getEndNs() || abortsTransactionAt(error, startNs))
                        .stream())
                .forEach(fact -> firstFacts.putIfAbsent(fact.kind(), fact));
        return Stream.concat(firstFacts.values().stream(), streamHiddenErrors(sender, new TimeRange(effectNs, endNs)));
    }

    /**
     * Streams the errors of an unavailable store in {@code window} that are nearest to {@code startNs}, on each side. As
     * after a failed connection, a client may back off until its lease has ended.
     */
    public Stream<Fact> streamUnavailability(Sender sender, TimeRange window, long startNs) {
        Map<Boolean, Fact> nearestFacts = new TreeMap<>();
        errors.streamRecords(sender, new TimeRange(window.minNs() - unrecordedNs, window.maxNs()))
                .filter(error -> error.event() instanceof RequestFailed
                        && !error.event().reply().conflict())
                .forEach(error -> nearestFacts.merge(
                        error.timeNs() <= startNs,
                        createDoubt(error),
                        (earlier, later) -> error.timeNs() <= startNs ? later : earlier));
        return nearestFacts.values().stream();
    }

    /** Streams the last errors in {@code window}, in which a step of {@code workflow} was abandoned. */
    public Stream<Fact> streamAbandonmentErrors(Sender sender, int workflow, TimeRange window) {
        Map<Kind, Fact> lastFacts = new EnumMap<>(Kind.class);
        errors.streamRecords(sender, window)
                .flatMap(error -> attributeError(error, workflow).stream())
                .forEach(fact -> lastFacts.put(fact.kind(), fact));
        return Stream.concat(lastFacts.values().stream(), streamHiddenErrors(sender, window));
    }

    /** On a link that the proxy cannot read, the lack of a record does not show that no request failed in {@code window}. */
    private Stream<Fact> streamHiddenErrors(Sender sender, TimeRange window) {
        return Stream.ofNullable(unreadableLinks.get(sender))
                .map(record -> Fact.createForRecord(
                        Kind.UNATTRIBUTED_ERROR,
                        sender,
                        record,
                        Math.max(record.timeNs(), window.minNs()),
                        window.maxNs()))
                .filter(fact -> fact.getStartNs() <= fact.getEndNs());
    }

    private void addUnreadableLink(Sender sender, NodeId target, Recorded<?> record) {
        if (!target.namesHost()) {
            unreadableLinks.merge(
                    sender, record, (first, second) -> first.timeNs() <= second.timeNs() ? first : second);
        }
    }

    /** An experiment has one workflow under test. Any other error is that of a workflow only if its transaction named it. */
    private Optional<Fact> attributeError(Recorded<SingleError> error, int workflow) {
        ErrorReply reply = error.event().reply();
        Integer namedWorkflow = reply.workflow();
        if (namedWorkflow == null ? error.event() instanceof RequestRejected : namedWorkflow == workflow) {
            return Optional.of(createFact(Kind.STORE_ERROR, error));
        }
        return namedWorkflow == null ? Optional.of(createDoubt(error)) : Optional.empty();
    }

    private Fact createDoubt(Recorded<SingleError> error) {
        return createFact(Kind.UNATTRIBUTED_ERROR, error)
                .withPeriod(new TimeRange(error.timeNs(), error.timeNs() + unrecordedNs));
    }

    private static boolean abortsTransactionAt(Recorded<SingleError> error, long timeNs) {
        Long ageNs = error.event().reply().transactionAgeNs();
        return ageNs != null && new TimeRange(error.timeNs() - ageNs, error.timeNs()).containsTime(timeNs);
    }

    private static Fact createFact(Kind kind, Recorded<SingleError> error) {
        return Fact.createMeasured(kind, error.event().sender(), error, 0);
    }

    /** A shape that the host has ceased to send for longer than a renewal interval is not what keeps it from renewing. */
    private Fact createHold(Recorded<RejectionsEnded> record, @Nullable Duration lease) {
        RejectionsEnded end = record.event();
        Fact hold = Fact.createMeasured(Kind.REJECTION_HOLD, end.sender(), record, end.durationNs());
        if (end.request() == null || lease == null) {
            return hold;
        }
        long lastRejectionNs = errors.streamRecords(end.sender(), hold.period())
                .filter(error -> error.event() instanceof RequestRejected)
                .mapToLong(Recorded::timeNs)
                .reduce(hold.getStartNs(), Math::max);
        long endNs = Math.min(hold.getEndNs(), lastRejectionNs + Tolerances.getRenewalIntervalNs(lease.toNanos()));
        return hold.withPeriod(new TimeRange(hold.getStartNs(), endNs));
    }

    /** Many pools close a connection on which a request has failed, and so release what it owned. */
    private void addDiscardedConnections(RunLog log, long stallNs) {
        for (Recorded<ConnectionEnded> end : log.listEvents(ConnectionEnded.class)) {
            ConnectionEnded event = end.event();
            TimeRange window = new TimeRange(end.timeNs() - Math.min(stallNs, event.ageNs()), end.timeNs());
            errors.streamRecords(event.sender(), window)
                    .filter(error -> event.initiator() == Initiator.HOST
                            && error.event().reply().target().equals(event.target()))
                    .reduce((_, later) -> later)
                    .map(error -> createFact(
                                    error.event() instanceof RequestRejected
                                            ? Kind.DISCARDED_CONNECTION
                                            : Kind.CLOSED_CONNECTION,
                                    error)
                            .withPeriod(new TimeRange(error.timeNs(), end.timeNs())))
                    .ifPresent(fact -> getHostFacts(event.sender()).add(fact));
        }
    }

    private List<Fact> getHostFacts(Sender sender) {
        return hostFacts.computeIfAbsent(sender, _ -> new ArrayList<>());
    }
}
