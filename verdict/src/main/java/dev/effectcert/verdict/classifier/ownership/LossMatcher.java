package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.history.Clocks;
import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of a step's executions in which each one replaces a predecessor that was lost before it began.
 * That need not be the order of their records, since a displaced owner may deliver after its successor. One thread
 * uses a matcher, for one search.
 */
final class LossMatcher {
    /** The search is exponential only if many executions have losses. A step of a correct engine needs a few tries. */
    private static final int MAX_TRIES = 20_000;

    /** The search recurses once for each execution, so more could overflow the stack. */
    private static final int MAX_EXECUTIONS = 200;

    private final Clocks clocks;
    private final EngineTimeouts timeouts;
    private final Search search;
    private final Certainty certainty;
    private final Predicate<Loss.Type> isAdmitted;
    private final List<Loss> losses = new ArrayList<>();
    private final List<Sender> predecessors = new ArrayList<>();
    private int tryCount;

    LossMatcher(Clocks clocks, EngineTimeouts timeouts, Search search, Predicate<Loss.Type> isAdmitted) {
        this.clocks = clocks;
        this.timeouts = timeouts;
        this.search = search;
        certainty = search.getCertainty();
        this.isAdmitted = isAdmitted;
    }

    /**
     * Returns one loss for each repeat. A search that is cut short proves nothing, and leaves a match possible.
     *
     * @param executions for each execution, the ownerships of all executors that can have run it
     */
    Optional<List<Loss>> matchRepeats(List<List<Ownership>> executions) {
        // Only the last execution needs no loss, which decides most broken steps without a search.
        if (executions.stream()
                        .filter(candidates -> candidates.stream()
                                .noneMatch(owner -> hasAnyLoss(owner, owner.earliestClaimNs(), TimeRange.INFINITY_NS)))
                        .limit(2)
                        .count()
                > 1) {
            return Optional.empty();
        }
        if (executions.size() <= MAX_EXECUTIONS && extendOrder(null, executions)) {
            return Optional.of(List.copyOf(losses));
        }
        boolean isCutShort = executions.size() > MAX_EXECUTIONS || tryCount > MAX_TRIES;
        return isCutShort && search != Search.STRICT ? Optional.of(List.of()) : Optional.empty();
    }

    /** Returns whether one of {@code candidates} was lost before its {@code start}, which shows the step abandoned. */
    boolean matchAbandonment(List<Ownership> candidates) {
        return candidates.stream()
                .anyMatch(owner -> !listLosses(
                                owner, adjustClaimNs(owner, owner.earliestClaimNs()), owner.startNs(), null)
                        .isEmpty());
    }

    /** Every rule is most permissive toward the next incarnation of the owner's own host. */
    private boolean hasAnyLoss(Ownership owner, long claimNs, long deadlineNs) {
        Sender successor = new Sender(owner.executor().host(), owner.executor().incarnation() + 1);
        return !listLosses(owner, claimNs, deadlineNs, successor).isEmpty();
    }

    /** A predecessor that is waiting for the choice of its successor. */
    private record Predecessor(Ownership owner, long claimNs) {}

    private boolean extendOrder(@Nullable Predecessor previous, List<List<Ownership>> remaining) {
        long deadlineNs = previous == null ? 0 : findDeadlineNs(previous.owner().agent(), remaining);
        // A relayed delivery can have hundreds of executors, and trying each pair of them would exceed MAX_TRIES.
        if (previous != null && !hasAnyLoss(previous.owner(), previous.claimNs(), deadlineNs)) {
            return false;
        }
        for (int index = 0; index < remaining.size(); index++) {
            List<List<Ownership>> later = new ArrayList<>(remaining);
            for (Ownership owner : later.remove(index)) {
                if (++tryCount > MAX_TRIES) {
                    return false;
                }
                if (previous == null
                        ? appendOwner(owner, owner.earliestClaimNs(), later)
                        : replacePredecessor(previous, deadlineNs, owner, later)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean replacePredecessor(
            Predecessor previous, long deadlineNs, Ownership successor, List<List<Ownership>> later) {
        Ownership owner = previous.owner();
        predecessors.add(owner.executor());
        for (Loss loss : listLosses(owner, previous.claimNs(), deadlineNs, successor.executor())) {
            // Two claims that win together are more likely a broken claim than a lease that expired between them.
            if (certainty == Certainty.PROVEN && loss.isOfAgedLease() && owner.racedWith(successor)) {
                continue;
            }
            long nextClaimNs = Math.min(loss.nextClaimNs(), deadlineNs);
            long claimNs = certainty.selectStartNs(
                    clocks.convertRange(new TimeRange(nextClaimNs, nextClaimNs), owner.agent(), successor.agent()));
            losses.add(loss);
            if (appendOwner(successor, Math.max(claimNs, successor.earliestClaimNs()), later)) {
                return true;
            }
            losses.removeLast();
        }
        predecessors.removeLast();
        return false;
    }

    private boolean appendOwner(Ownership owner, long earliestClaimNs, List<List<Ownership>> later) {
        long claimNs = adjustClaimNs(owner, earliestClaimNs);
        return owner.earliestClaimNs() <= owner.completionNs()
                && owner.measureLatenessNs(search, timeouts) <= getLatenessLimitNs(owner, later)
                && (later.isEmpty() || extendOrder(new Predecessor(owner, claimNs), later));
    }

    /**
     * Nothing may claim a step of a complete workflow. An execution that shows later was claimed earlier only if it was
     * slow, which is more credible of one that had been lost, and expected of one that waited in an outbox.
     */
    private long getLatenessLimitNs(Ownership owner, List<List<Ownership>> later) {
        boolean isLast = later.isEmpty();
        long slowLimitNs = isLast ? timeouts.recoveryNs() : TimeRange.INFINITY_NS;
        return switch (search) {
            case STRICT -> !isLast && mayHaveWaitedInOutbox(owner, later) ? timeouts.recoveryNs() : timeouts.stallNs();
            case POSSIBLE_LOSSES -> owner.isSentByAnother() ? slowLimitNs : timeouts.getSettlementNs() / 2;
            case SLOW_EXECUTIONS -> slowLimitNs;
        };
    }

    /** Being given a workflow explains only the first claim of its first step. */
    private boolean isFromOutbox(Ownership owner) {
        return owner.isFromOutbox() && (losses.isEmpty() || !owner.wasGivenWorkflow());
    }

    private boolean mayHaveWaitedInOutbox(Ownership owner, List<List<Ownership>> later) {
        return isFromOutbox(owner)
                && !predecessors.contains(owner.executor())
                && later.stream().noneMatch(other -> other.getFirst().executor().equals(owner.executor()));
    }

    /** A crashed service grants no claim, and a paused host gets only those for which it was already waiting. */
    private long adjustClaimNs(Ownership owner, long claimNs) {
        // A service can accept requests before its readiness is recorded.
        long readinessDelayNs = certainty == Certainty.POSSIBLE ? timeouts.stallNs() : 0;
        Stream<TimeRange> outages = owner.streamDisturbances(Kind.SERVICE_OUTAGE)
                .map(outage -> new TimeRange(
                        outage.period().minNs() + timeouts.stallNs(),
                        outage.period().maxNs() - readinessDelayNs));
        Stream<TimeRange> pauses = owner.streamDisturbances(Kind.PAUSE)
                .filter(_ -> predecessors.contains(owner.executor()) && !owner.isPolling(claimNs))
                .map(Disturbance::period);
        return Math.min(
                owner.startNs(),
                Stream.concat(outages, pauses)
                        .filter(period -> period.containsTime(claimNs))
                        .mapToLong(TimeRange::maxNs)
                        .reduce(claimNs, Math::max));
    }

    /** A stop and its exit are one loss, and a host that gave a step up to stop does not normally claim it again. */
    private boolean hasStopped(Sender executor) {
        return IntStream.range(0, losses.size())
                .anyMatch(index -> losses.get(index).type() == Loss.Type.STOP
                        && predecessors.get(index).equals(executor));
    }

    private long findDeadlineNs(int agent, List<List<Ownership>> executions) {
        return executions.stream()
                .mapToLong(candidates -> certainty.selectDeadlineNs(
                        clocks.convertTime(candidates.getFirst().start(), agent)))
                .min()
                .orElseThrow();
    }

    private List<Loss> listLosses(Ownership owner, long claimNs, long deadlineNs, @Nullable Sender successor) {
        if (claimNs > owner.exitNs() || (certainty == Certainty.PROVEN && hasStopped(owner.executor()))) {
            return List.of();
        }
        Handover handover = new Handover(owner, claimNs, deadlineNs, successor, timeouts, certainty);
        long limitNs = Math.min(deadlineNs, owner.findSettlementNs(timeouts));
        return LossRule.ALL.stream()
                .flatMap(rule -> rule.streamLosses(handover))
                .filter(loss -> loss.timeNs() <= limitNs && isAdmitted.test(loss.type()))
                .filter(loss -> losses.stream().noneMatch(loss::isUsedUpBy))
                .filter(loss -> search != Search.STRICT || followsPromptly(owner, loss))
                .toList();
    }

    /** A displaced owner goes on once it can. One that shows much later probably claimed the step after the loss. */
    private boolean followsPromptly(Ownership owner, Loss loss) {
        return loss.type() == Loss.Type.STEP_TIMEOUT
                || owner.attemptTimesNs().isEmpty()
                || isFromOutbox(owner)
                || owner.startsPromptlyAfter(loss.timeNs(), timeouts);
    }
}
