package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed.Traffic;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Decides which executions a connection that a service or a peer closed has ended, or can have ended. */
final class ClosureClassifier {
    /**
     * A close that can have been a loss.
     *
     * @param minStartNs it concerns no execution that began earlier
     * @param provesLoss tests the index of a workflow. For the other workflows the close leaves doubt
     * @param hold the hold that the connection did not survive. All of its closures are one loss
     */
    record Closure(Recorded<?> record, long minStartNs, IntPredicate provesLoss, Optional<Fact> hold) {
        Closure(Recorded<?> record, long minStartNs, IntPredicate provesLoss) {
            this(record, minStartNs, provesLoss, Optional.empty());
        }

        boolean isWriteAfterClose() {
            return record.event() instanceof ConnectionClosed closed
                    && closed.traffic() != null
                    && closed.traffic().closedForNs() != null;
        }

        List<RecordId> listRecords() {
            return Stream.concat(Stream.of(record.id()), hold.stream().flatMap(cause -> cause.records().stream()))
                    .toList();
        }

        /** Returns the shape of the latest request, if the service ended an idle connection that seemed to own {@code workflow}. */
        Optional<String> findOwningShape(int workflow) {
            return record.event() instanceof ConnectionClosed closed && !closed.requestPending()
                    ? Optional.ofNullable(closed.traffic())
                            .filter(traffic -> traffic.workflows().contains(workflow))
                            .map(Traffic::request)
                    : Optional.empty();
        }

        /** A host's close of its last connection concerns every execution, and counts only through its hold. */
        Kind getFactKind() {
            return record.event() instanceof ConnectionClosedByHost && minStartNs == -TimeRange.INFINITY_NS
                    ? Kind.CLOSED_HOLD
                    : Kind.CLOSED_LINK;
        }

        Kind getDoubtKind() {
            if (isWriteAfterClose()) {
                return Kind.UNATTRIBUTED_STALE_LINK;
            }
            return record.event() instanceof ConnectionClosed closed && closed.dataUnanswered()
                    ? Kind.UNFRAMED_CLOSED_LINK
                    : Kind.UNATTRIBUTED_CLOSED_LINK;
        }
    }

    private final Plan plan;
    private final Clocks clocks;
    private final ProcessFacts disturbances;

    private final Map<RecordId, String> shapesByHold = new HashMap<>();

    /** The latest requests of the connections that were closed under no fault. */
    private final Set<String> routineShapes = new HashSet<>();

    /** Those of them that wait by design, and that the service ends by closing the connection. */
    private final Set<String> longPollShapes = new HashSet<>();

    ClosureClassifier(Plan plan, RunLog log, Clocks clocks, RequestShapes shapes, ProcessFacts disturbances) {
        this.plan = plan;
        this.clocks = clocks;
        this.disturbances = disturbances;
        log.listEvents(MessageHeld.class)
                .forEach(hold -> shapesByHold.put(hold.id(), hold.event().shape()));
        for (Recorded<ConnectionClosed> record : log.listEvents(ConnectionClosed.class)) {
            Traffic traffic = record.event().traffic();
            if (traffic == null || traffic.closedForNs() != null || !isUndisturbed(record)) {
                continue;
            }
            routineShapes.add(traffic.request());
            if (!traffic.toPeer()
                    && !shapes.isPrompt(traffic.request())
                    && (shapes.mayBeLongPoll(traffic.request())
                            || traffic.waitNs() >= plan.getStallThreshold().toNanos())) {
                longPollShapes.add(traffic.request());
            }
        }
    }

    /** Returns empty if the close is no loss of its own. */
    Optional<Closure> classifyClosure(Recorded<ConnectionClosed> record) {
        ConnectionClosed event = record.event();
        Traffic traffic = event.traffic();
        // A crash and the connections that it closes are one loss.
        if (disturbances
                .streamServiceOutages()
                .anyMatch(outage -> outage.period().overlapsRange(clocks.convertTime(record, outage.agent())))) {
            return Optional.empty();
        }
        boolean hasFailedRequest = event.requestPending() || event.dataUnanswered();
        boolean hasConnectionOwnership = plan.getManifest().hasConnectionOwnership();
        if (!hasFailedRequest && !hasConnectionOwnership) {
            return Optional.empty();
        }
        if (traffic == null) {
            return Optional.of(
                    new Closure(record, -TimeRange.INFINITY_NS, _ -> event.requestPending() || hasConnectionOwnership));
        }
        Long closedForNs = traffic.closedForNs();
        if (closedForNs != null) {
            return isClosedByFault(event.sender(), record.getAgent(), record.timeNs() - closedForNs, traffic.toPeer())
                    ? Optional.of(new Closure(record, -TimeRange.INFINITY_NS, _ -> false))
                    : Optional.empty();
        }
        return Optional.of(new Closure(
                record,
                hasFailedRequest ? -TimeRange.INFINITY_NS : record.timeNs() - traffic.ageNs(),
                selectLostWorkflows(record, traffic),
                findHold(record, traffic)));
    }

    /** A host must expect the routine closes of its service, so only a stale connection that a fault closed counts. */
    boolean isClosedByFault(Sender sender, int agent, long closeNs, boolean toPeer) {
        TimeRange close =
                new TimeRange(closeNs - plan.getStallThreshold().toNanos() / Fact.RECORD_DELAY_DIVISOR, closeNs);
        return Stream.concat(
                        disturbances
                                .streamForHost(sender.host(), agent)
                                .filter(cause ->
                                        cause.kind() == Kind.SERVICE_OUTAGE || cause.kind() == Kind.BROKEN_LINK),
                        toPeer ? disturbances.streamHostExits() : Stream.empty())
                .anyMatch(cause -> cause.period().overlapsRange(clocks.convertRange(close, agent, cause.agent())));
    }

    /** A connection that was opened in a hold can have owned a new execution. */
    private Optional<Fact> findHold(Recorded<ConnectionClosed> record, Traffic traffic) {
        Sender sender = record.event().sender();
        boolean hasConnectionOwnership = plan.getManifest().hasConnectionOwnership();
        long stallNs = plan.getStallThreshold().toNanos();
        return disturbances
                .streamForHost(sender.host(), record.getAgent())
                .filter(hold -> sender.equals(hold.sender())
                        && record.timeNs() - traffic.ageNs() <= hold.getStartNs()
                        && hold.getStartNs() <= record.timeNs())
                .filter(hold -> cutsOffHost(hold)
                        ? hasConnectionOwnership && record.timeNs() <= hold.getEndNs() + stallNs
                        : hold.kind() == Kind.CLOSED_HOLD
                                && record.timeNs() <= hold.getEndNs()
                                && isHeld(traffic, hold))
                .max(Comparator.comparingLong(Fact::getStartNs));
    }

    private boolean isHeld(Traffic traffic, Fact hold) {
        return Objects.requireNonNullElse(traffic.messageShape(), traffic.request())
                .equals(shapesByHold.get(hold.records().getFirst()));
    }

    private IntPredicate selectLostWorkflows(Recorded<ConnectionClosed> record, Traffic traffic) {
        if (record.event().requestPending() && !longPollShapes.contains(traffic.request())) {
            // Hosts may poll every peer, also one that holds nothing of the step.
            return traffic.toPeer() ? traffic.workflows()::contains : _ -> true;
        }
        if (record.event().requestPending() || !plan.getManifest().hasConnectionOwnership()) {
            return _ -> false;
        }
        // A session that times out in a hold can own steps that other connections claimed.
        Sender sender = record.event().sender();
        boolean isCausedByHold = !routineShapes.contains(traffic.request())
                && disturbances
                        .streamForHost(sender.host(), record.getAgent())
                        .filter(hold ->
                                sender.equals(hold.sender()) && hold.period().containsTime(record.timeNs()))
                        .anyMatch(hold -> canEndSession(hold, traffic, record.timeNs()));
        return isCausedByHold ? _ -> true : traffic.workflows()::contains;
    }

    /** A message's hold silences only its own connection. It can end as soon as a successor begins, so only its length before the close counts. */
    private boolean canEndSession(Fact hold, Traffic traffic, long closeNs) {
        return hold.kind().isHeldMessage()
                ? !Boolean.TRUE.equals(traffic.mayBePooled())
                        && isHeld(traffic, hold)
                        && closeNs - hold.getStartNs()
                                >= plan.getStallThreshold().toNanos()
                : cutsOffHost(hold) && hold.period().getLengthNs() >= getLongHoldNs(plan);
    }

    private static boolean cutsOffHost(Fact hold) {
        return hold.kind() == Kind.PAUSE || hold.kind() == Kind.LINK_PARTITION;
    }

    private boolean isUndisturbed(Recorded<ConnectionClosed> record) {
        TimeRange period = new TimeRange(record.timeNs() - getLongHoldNs(plan), record.timeNs());
        return disturbances
                .streamForHost(record.event().sender().host(), record.getAgent())
                .noneMatch(cause ->
                        cause.period().overlapsRange(clocks.convertRange(period, record.getAgent(), cause.agent())));
    }

    static Stream<Fact> streamHolds(Sender sender, int agent, ProcessFacts disturbances) {
        return disturbances
                .streamForHost(sender.host(), agent)
                .filter(ClosureClassifier::cutsOffHost)
                .filter(hold -> sender.equals(hold.sender()));
    }

    static long getLongHoldNs(Plan plan) {
        return Plan.listTimeouts(plan.getManifest().timings()).getLast().toNanos();
    }
}
