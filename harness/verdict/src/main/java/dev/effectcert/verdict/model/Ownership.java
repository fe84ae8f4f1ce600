package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Category;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the evidence shows of one executor's ownership of a step. Times are on the clock of {@code agent}.
 *
 * @param facts all that touched the executor, its agent, the services or the execution's attempts
 */
record Ownership(Sender executor, int agent, Claim claim, Activity activity, Deadlines deadlines, List<Fact> facts) {
    /**
     * The times by which the ownership had ended in any case.
     *
     * @param exitNs the executor was gone by this time
     * @param completionNs when the workflow was reported complete
     * @param dependentNs when a dependent step began
     */
    record Deadlines(long exitNs, long completionNs, long dependentNs) {}

    long getStartNs() {
        return activity.startNs();
    }

    boolean isClaimedAfterCompletion() {
        return claim.earliestNs() > deadlines.completionNs();
    }

    /** Returns whether the executor is only inferred, because another process can have sent its delivery from an outbox. */
    boolean isInferred() {
        return activity.start().event() instanceof Attempt attempt
                && activity.hasAttempts()
                && !attempt.sender().equals(executor);
    }

    /**
     * Returns this ownership without the disturbances that can neither cause nor date a loss by {@code deadlineNs} and the workflow's
     * completion. Those follow a pause in the disturbances, since the rules join the ones that overlap.
     */
    Ownership withoutLaterFacts(long deadlineNs, EngineTimeouts timeouts) {
        long lastAttemptNs = activity.hasAttempts() ? activity.attemptTimesNs().getLast() : getStartNs();
        long lastNs = Math.min(deadlineNs, Math.max(deadlines.completionNs(), lastAttemptNs));
        // A step's timeout is counted back from its start.
        long cutoffNs = (timeouts.stepNs() < TimeRange.INFINITY_NS ? Math.max(lastNs, getStartNs()) : lastNs)
                + timeouts.getSettlementNs()
                + timeouts.ackNs()
                + timeouts.stallNs();
        for (long previousNs = Long.MIN_VALUE; previousNs < cutoffNs; ) {
            previousNs = cutoffNs;
            for (Fact fact : facts) {
                if (isDisturbance(fact) && fact.getStartNs() <= cutoffNs) {
                    cutoffNs = Math.max(cutoffNs, fact.getEndNs() + timeouts.stallNs());
                }
            }
        }
        List<Fact> earlyFacts = new ArrayList<>();
        for (Fact fact : facts) {
            if (!isDisturbance(fact) || fact.getStartNs() <= cutoffNs) {
                earlyFacts.add(fact);
            }
        }
        return new Ownership(executor, agent, claim, activity, deadlines, earlyFacts);
    }

    Stream<Fact> streamFacts(Kind... kinds) {
        List<Kind> selectedKinds = List.of(kinds);
        return facts.stream().filter(fact -> selectedKinds.contains(fact.kind()));
    }

    Stream<Fact> streamHolds() {
        return facts.stream().filter(fact -> fact.kind().isHold());
    }

    /** Streams all that can have delayed a request to the store. */
    Stream<Fact> streamStoreDelays() {
        return facts.stream().filter(delay -> delay.kind().delaysStore());
    }

    /** Returns the end of the first undisturbed {@code durationNs} after the last attempt, or infinity. */
    long findHealthyPeriodEndNs(long durationNs) {
        return activity.hasAttempts()
                ? findHealthyPeriodEndNs(activity.attemptTimesNs().getLast(), TimeRange.INFINITY_NS, durationNs)
                : TimeRange.INFINITY_NS;
    }

    private long findHealthyPeriodEndNs(long fromNs, long toNs, long durationNs) {
        return listPeriodsWithout(fromNs, toNs, streamDisturbances()).stream()
                .filter(period -> period.getLengthNs() >= durationNs)
                .mapToLong(period -> period.minNs() + durationNs)
                .findFirst()
                .orElse(TimeRange.INFINITY_NS);
    }

    /** A resend does not undo a healthy period that followed an earlier attempt, unless that attempt's ack may have been lost. */
    private long findRecordingDeadlineNs(EngineTimeouts timeouts) {
        List<Long> timesNs = activity.attemptTimesNs();
        long durationNs = timeouts.getSettlementNs();
        return IntStream.range(1, timesNs.size())
                .filter(index -> timesNs.get(index) - timesNs.get(index - 1) >= durationNs)
                .filter(index -> !mayLackAck(timesNs.get(index - 1), timeouts))
                .mapToLong(index -> findHealthyPeriodEndNs(timesNs.get(index - 1), timesNs.get(index), durationNs))
                .reduce(findHealthyPeriodEndNs(durationNs), Math::min);
    }

    /** The failure of an earlier attempt says nothing about the ack of its retry. */
    private boolean mayLackAck(long attemptNs, EngineTimeouts timeouts) {
        TimeRange exchange = new TimeRange(attemptNs, attemptNs).addMargin(timeouts.stallNs());
        return streamDisturbances()
                .filter(cause -> !(cause.kind().concernsOneAttempt() && cause.getStartNs() < attemptNs))
                .anyMatch(cause -> cause.period().overlapsRange(exchange));
    }

    /** Returns when the step was settled. A dependent step alone proves nothing, since the body may have enqueued it. */
    long findSettlementNs(EngineTimeouts timeouts) {
        return Math.min(deadlines.completionNs(), Math.max(deadlines.dependentNs(), findRecordingDeadlineNs(timeouts)));
    }

    /** Returns for how long nothing held the executor between {@code fromNs} and its first record. */
    long measureIdleNs(long fromNs) {
        return listIdlePeriods(fromNs).stream()
                .mapToLong(TimeRange::getLengthNs)
                .sum();
    }

    /** Returns the earliest time from {@code fromNs} on after which {@link #measureIdleNs} is at most {@code limitNs}. */
    long findPromptClaimNs(long fromNs, long limitNs) {
        long remainingNs = limitNs;
        for (TimeRange period : listIdlePeriods(fromNs).reversed()) {
            if (period.getLengthNs() > remainingNs) {
                return period.maxNs() - remainingNs;
            }
            remainingNs -= period.getLengthNs();
        }
        return fromNs;
    }

    /** A body needs no service. */
    private List<TimeRange> listIdlePeriods(long fromNs) {
        return listPeriodsWithout(
                fromNs,
                getStartNs(),
                streamDisturbances().filter(cause -> cause.kind().getCategory() != Category.OUTAGE));
    }

    private Stream<Fact> streamDisturbances() {
        return facts.stream().filter(Ownership::isDisturbance);
    }

    private static boolean isDisturbance(Fact fact) {
        return fact.kind().getCategory() != Category.CONDITION;
    }

    private static List<TimeRange> listPeriodsWithout(long fromNs, long toNs, Stream<Fact> causes) {
        return new TimeRange(fromNs, toNs)
                .subtractRanges(causes.map(Fact::period).toList());
    }
}
