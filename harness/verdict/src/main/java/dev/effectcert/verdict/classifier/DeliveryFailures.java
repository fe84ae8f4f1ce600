package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.model.EngineTimeouts;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the receiver gave an engine cause to abandon one step: a refusal or two missing acks, which no
 * acknowledged attempt followed. Under at-most-once, one missing ack suffices.
 */
final class DeliveryFailures {
    private static final Set<Kind> LAB_DELAYS = Set.of(Kind.AGENT_STALL, Kind.LATE_ACK, Kind.WITNESS_PARTITION);
    private static final Set<Kind> HOST_DELAYS = Set.of(Kind.HOST_STALL, Kind.HOST_STARVATION, Kind.PAUSE);

    /** The resolution of the periods in which a host waited for acks. */
    private static final long SLOW_ACK_RESOLUTION_NS = Duration.ofSeconds(1).toNanos();

    private final RunHistory history;
    private final Clocks clocks;
    private final EngineTimeouts timeouts;
    private final StepRecords step;
    private final Recorded<?> completion;
    private final Map<RecordId, Fact> anomalies;
    private final int minFailureCount;

    DeliveryFailures(RunHistory history, EngineTimeouts timeouts, StepRecords step, Recorded<?> completion) {
        this.history = history;
        this.timeouts = timeouts;
        this.step = step;
        this.completion = completion;
        clocks = history.clocks();
        anomalies = step.indexAckAnomalies();
        // A crash leaves one attempt without an ack, and only an at-most-once engine may give up after that.
        minFailureCount = history.run().manifest().guarantee() == Guarantee.AT_MOST_ONCE ? 1 : 2;
    }

    /** Returns whether facts alone show the failure. */
    boolean isProven() {
        return countFailures(this::isAckMissing, _ -> false) >= minFailureCount;
    }

    /**
     * Returns the reason of the doubt, if the failure is possible.
     *
     * @param opening a record before which no attempt of the step can have been sent
     * @param previous the preceding step of the workflow, if any
     * @param senders the hosts that can have tried to send an attempt that left no record
     */
    Optional<Reason> findDoubt(Recorded<?> opening, @Nullable StepRecords previous, Collection<Sender> senders) {
        List<Fact> workflowWaits = new ArrayList<>(anomalies.values());
        if (previous != null) {
            workflowWaits.addAll(previous.indexAckAnomalies().values());
        }
        long labFailureCount = countFailures(attempt -> mayLackAck(attempt, LAB_DELAYS::contains), _ -> false)
                + senders.stream()
                        .mapToLong(sender -> countUnrecordedAttempts(sender, opening, workflowWaits))
                        .max()
                        .orElse(0);
        if (labFailureCount >= minFailureCount) {
            return Optional.of(Reason.HARNESS_STALLED);
        }
        long failureCount = countFailures(
                attempt -> mayLackAck(attempt, kind -> LAB_DELAYS.contains(kind) || HOST_DELAYS.contains(kind)),
                this::mayBeDisplaced);
        return failureCount >= minFailureCount ? Optional.of(Reason.UNDETERMINED_LOSS) : Optional.empty();
    }

    /** Counts the failures that no acknowledged attempt followed. A refusal suffices alone. */
    private long countFailures(Predicate<Recorded<Attempt>> hasFailed, Predicate<Recorded<Attempt>> isIgnored) {
        List<Recorded<Attempt>> failed = new ArrayList<>();
        List<Recorded<Attempt>> acked = new ArrayList<>();
        for (Recorded<Attempt> attempt : step.getAttempts()) {
            if (hasFailed.test(attempt)) {
                failed.add(attempt);
            } else if (!isIgnored.test(attempt) && !clocks.isBefore(completion, attempt)) {
                acked.add(attempt);
            }
        }
        Predicate<Recorded<?>> isFinal = failure -> acked.stream().noneMatch(ack -> clocks.isBefore(failure, ack));
        // A sender cannot tell a dropped ack from a refusal that closes the connection.
        Stream<Recorded<?>> refusals = Stream.concat(
                step.listEvents(AttemptRefused.class).stream(),
                failed.stream().filter(attempt -> hasAnomaly(attempt, ack -> ack.outcome() == AckOutcome.DROPPED)));
        return refusals.anyMatch(isFinal)
                ? minFailureCount
                : failed.stream().filter(isFinal).count();
    }

    private boolean isAckMissing(Recorded<Attempt> attempt) {
        // A held attempt is recorded on its release, and its ack then looks prompt.
        return hasAnomaly(attempt, ack -> switch (ack.outcome()) {
                    case WITHHELD, DROPPED -> true;
                    case LATE -> ack.delayNs() >= timeouts.ackNs();
                    // A sender that closes its connection early, under no fault, was denied nothing.
                    case CONNECTION_CLOSED ->
                        ack.delayNs() + timeouts.getRecordDelayNs() >= timeouts.ackNs() || isInterrupted(attempt, ack);
                })
                || streamFacts(attempt.event().sender(), Kind.WITNESS_PARTITION::equals)
                        .filter(partition -> partition.period().getLengthNs() >= timeouts.ackNs())
                        .anyMatch(partition ->
                                Math.abs(attempt.timeNs() - partition.getEndNs()) <= timeouts.getRecordDelayNs());
    }

    private boolean isInterrupted(Recorded<Attempt> attempt, AckAnomaly ack) {
        TimeRange wait = new TimeRange(attempt.timeNs() - timeouts.stallNs(), attempt.timeNs() + ack.delayNs());
        return streamFacts(attempt.event().sender(), Set.of(Kind.EXIT, Kind.WITNESS_PARTITION)::contains)
                .filter(fault -> fault.kind() == Kind.EXIT || fault.period().getLengthNs() >= timeouts.ackNs())
                .anyMatch(fault -> fault.period().overlapsRange(wait));
    }

    private boolean hasAnomaly(Recorded<Attempt> attempt, Predicate<AckAnomaly> condition) {
        return step.findEvent(AckAnomaly.class, ack -> ack.attempt().equals(attempt.id()) && condition.test(ack))
                .isPresent();
    }

    private boolean mayLackAck(Recorded<Attempt> attempt, Predicate<Kind> isDelay) {
        Stream<Fact> delays = Stream.concat(
                Stream.ofNullable(anomalies.get(attempt.id())),
                streamFacts(attempt.event().sender(), isDelay));
        TimeRange reach = new TimeRange(attempt.timeNs(), attempt.timeNs()).addMargin(timeouts.stallNs());
        long delayNs = Fact.mergePeriods(delays).stream()
                .filter(reach::overlapsRange)
                .mapToLong(TimeRange::getLengthNs)
                .sum();
        return isAckMissing(attempt) || delayNs >= getDoubtfulWaitNs();
    }

    /** The engine need not learn of an ack that went to a displaced owner. */
    private boolean mayBeDisplaced(Recorded<Attempt> attempt) {
        Sender sender = attempt.event().sender();
        TimeRange lastLease = new TimeRange(attempt.timeNs() - timeouts.recoveryNs(), attempt.timeNs());
        boolean hasRival = step.getAttempts().stream()
                .anyMatch(other -> other.event().sender().host() != sender.host());
        return hasRival
                && streamFacts(sender, Kind::delaysStore)
                        .anyMatch(cause -> cause.period().overlapsRange(lastLease));
    }

    /** An attempt can time out before a stalled gateway accepts it, or in its host's queue behind those of other workflows. */
    private long countUnrecordedAttempts(Sender sender, Recorded<?> opening, List<Fact> workflowWaits) {
        int agent = history.incarnations().getAgent(sender);
        TimeRange window = new TimeRange(
                        clocks.convertTime(opening, agent).minNs(),
                        clocks.convertTime(completion, agent).maxNs())
                .intersectRange(history.incarnations().getLifetime(sender));
        List<TimeRange> ownWaits = workflowWaits.stream()
                .filter(wait -> wait.agent() == agent)
                .map(wait -> wait.period().addMargin(SLOW_ACK_RESOLUTION_NS))
                .toList();
        List<TimeRange> otherWaits = history.streams().listSlowAckPeriods(sender.host()).stream()
                .flatMap(period -> period.subtractRanges(ownWaits).stream())
                .toList();
        List<TimeRange> outages = new ArrayList<>(otherWaits);
        outages.addAll(listSiblingRetries(sender, agent));
        streamFacts(sender, LAB_DELAYS::contains)
                .filter(delay ->
                        delay.kind() == Kind.AGENT_STALL || otherWaits.stream().anyMatch(delay.period()::overlapsRange))
                .forEach(delay -> outages.add(delay.period()));
        return window.measureOverlapNs(TimeRange.mergeRanges(outages)) / getDoubtfulWaitNs();
    }

    /** Lists the periods in which the host of {@code sender} can have been retrying a refused effect of another workflow. */
    private List<TimeRange> listSiblingRetries(Sender sender, int agent) {
        long horizonNs = history.run().manifest().timings().redeliveryHorizon().toNanos();
        List<TimeRange> retries = new ArrayList<>();
        history.indexSiblingRefusals(step.getStep(), sender.host()).forEach((refusedStep, refusals) -> {
            long completionNs = history.findCompletionOfStep(refusedStep)
                    .map(record -> clocks.convertTime(record, agent).maxNs())
                    .orElse(TimeRange.INFINITY_NS);
            retries.add(new TimeRange(
                    refusals.minNs(), Math.clamp(completionNs, refusals.maxNs(), refusals.maxNs() + horizonNs)));
        });
        return retries;
    }

    /** Streams those that are on the clock of the agent of {@code sender}. */
    private Stream<Fact> streamFacts(Sender sender, Predicate<Kind> isSelected) {
        int agent = history.incarnations().getAgent(sender);
        return Stream.of(
                        history.processFacts().streamForHost(sender.host(), agent),
                        history.processFacts().streamCanaryLapses(agent),
                        history.linkFacts().streamForSender(sender))
                .flatMap(facts -> facts)
                .filter(cause -> isSelected.test(cause.kind()) && cause.agent() == agent)
                .filter(cause -> cause.sender() == null || sender.equals(cause.sender()));
    }

    private long getDoubtfulWaitNs() {
        return Tolerances.getDoubtfulAckWaitNs(timeouts.ackNs());
    }
}
