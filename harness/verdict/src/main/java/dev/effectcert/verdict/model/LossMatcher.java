package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of a step's executions in which each one replaces a predecessor that was lost before it began.
 * That need not be the order of their records, since a displaced owner may deliver after its successor. One thread
 * uses a matcher, for one search.
 */
public final class LossMatcher {
    /** The search is exponential only if many executions have losses. A step of a correct engine needs a few tries. */
    private static final int MAX_TRIES = 20_000;

    /** Keeps the time for a whole run linear in its records. */
    private static final int MAX_TRIES_PER_OWNERSHIP = 500;

    /** The rules take time that is quadratic in an ownership's records, and this bounds the sum of those squares. */
    private static final long MAX_RULE_COST = 100_000_000;

    /** The search recurses once for each execution, so more could overflow the stack. */
    static final int MAX_EXECUTIONS = 200;

    private final Clocks clocks;
    private final EngineTimeouts timeouts;
    private final Certainty certainty;
    private final OwnershipBuilder builder;
    private final List<Ownership> order = new ArrayList<>();
    private final List<Loss> losses = new ArrayList<>();
    private final boolean hasTooManyExecutions;
    private long outboxDelayNs;
    private long remainingTries;
    private long ruleCost;
    private boolean isCutShort;
    private boolean isUndisturbed;

    public LossMatcher(RunHistory history, EngineTimeouts timeouts, StepRecords step, Certainty certainty) {
        this.timeouts = timeouts;
        this.certainty = certainty;
        clocks = history.clocks();
        hasTooManyExecutions = step.getExecutions().size() > MAX_EXECUTIONS;
        builder = new OwnershipBuilder(history, step, timeouts, certainty);
    }

    /** Returns one loss for each repeat. A search that is cut short proves nothing, and leaves a match possible. */
    public Optional<Match> matchRepeats(EngineTraits traits) {
        List<List<Ownership>> executions = builder.listExecutions(traits, MAX_EXECUTIONS);
        outboxDelayNs = traits.outboxDelayNs();
        long ownershipCount = executions.stream().mapToLong(List::size).sum();
        remainingTries = Math.min(MAX_TRIES, MAX_TRIES_PER_OWNERSHIP * ownershipCount);
        isUndisturbed = executions.stream().flatMap(List::stream).noneMatch(this::mayBeLost);
        if (!isUndisturbed
                && tryEachOwner(executions, (owner, later) -> appendOwner(owner, owner.earliestClaimNs(), later))) {
            return Optional.of(Match.create(order, losses, timeouts));
        }
        return matchCutSearch();
    }

    private Optional<Match> matchCutSearch() {
        return Optional.of(new Match(List.of(), Optional.empty()))
                .filter(_ -> isCutShort && certainty == Certainty.POSSIBLE);
    }

    /** Returns whether {@link #matchRepeats} found nothing at all that had touched an executor. */
    public boolean isUndisturbed() {
        return isUndisturbed;
    }

    /** Returns the loss of an executor after {@code opening} and before {@code end}, which shows the step abandoned. */
    public Optional<Match> matchAbandonment(Recorded<?> opening, Recorded<?> end) {
        return matchAbandonment(opening, end, _ -> true);
    }

    /** Considers only the executors that satisfy {@code isCandidate}. */
    public Optional<Match> matchAbandonment(Recorded<?> opening, Recorded<?> end, Predicate<Sender> isCandidate) {
        return builder.streamAbandoners(opening, end)
                .filter(owner -> isCandidate.test(owner.executor()))
                .flatMap(owner ->
                        listLosses(owner, adjustClaimNs(owner, owner.earliestClaimNs()), owner.startNs(), null).stream()
                                .map(loss -> Match.create(List.of(owner), List.of(loss), timeouts)))
                .findFirst()
                .or(this::matchCutSearch);
    }

    /** Tests each possible executor of each of {@code executions}, with the other executions, until one succeeds. */
    private boolean tryEachOwner(List<List<Ownership>> executions, BiPredicate<Ownership, List<List<Ownership>>> test) {
        for (int index = 0; index < executions.size(); index++) {
            List<List<Ownership>> later = new ArrayList<>(executions);
            for (Ownership owner : later.remove(index)) {
                isCutShort |= --remainingTries < 0;
                if (isCutShort) {
                    return false;
                }
                if (test.test(owner, later)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean appendOwner(Ownership owner, long earliestClaimNs, List<List<Ownership>> later) {
        if (owner.earliestClaimNs() > owner.completionNs()
                || (certainty == Certainty.PROVEN
                        && (infersSecondExecution(owner) || owner.startNs() < owner.dueNs()))) {
            return false;
        }
        if (later.isEmpty() && hasTooManyExecutions) {
            isCutShort = true;
            return false;
        }
        order.add(owner);
        if (later.isEmpty() ? mayBeLast(owner) : replaceOwner(owner, adjustClaimNs(owner, earliestClaimNs), later)) {
            return true;
        }
        order.removeLast();
        return false;
    }

    /** An outbox proves no second execution by a process that already has one. */
    private boolean infersSecondExecution(Ownership owner) {
        return order.stream()
                .anyMatch(other ->
                        other.executor().equals(owner.executor()) && (other.isInferred() || owner.isInferred()));
    }

    private boolean replaceOwner(Ownership owner, long claimNs, List<List<Ownership>> remaining) {
        long deadlineNs = remaining.stream()
                .mapToLong(candidates -> certainty.selectDeadlineNs(
                        clocks.convertTime(candidates.getFirst().start(), owner.agent())))
                .min()
                .orElseThrow();
        // Every rule is most permissive toward the owner's own host, so this spares a try of each successor.
        Sender executor = owner.executor();
        if (Stream.of(new Sender(executor.host(), executor.incarnation() + 1), executor)
                .allMatch(successor ->
                        listLosses(owner, claimNs, deadlineNs, successor).isEmpty())) {
            return false;
        }
        return tryEachOwner(remaining, (successor, later) -> {
            for (Loss loss : listLosses(owner, claimNs, deadlineNs, successor.executor())) {
                long nextClaimNs = Math.min(loss.nextClaimNs(), deadlineNs);
                TimeRange nextClaim =
                        clocks.convertRange(new TimeRange(nextClaimNs, nextClaimNs), owner.agent(), successor.agent());
                losses.add(loss);
                if (appendOwner(
                        successor, Math.max(certainty.selectStartNs(nextClaim), successor.earliestClaimNs()), later)) {
                    return true;
                }
                losses.removeLast();
            }
            return false;
        });
    }

    /** Nothing may claim a step of a complete workflow, so an execution that shows later must have been slow. */
    private boolean mayBeLast(Ownership owner) {
        long idleNs = owner.measureIdleNs(owner.completionNs());
        if (certainty == Certainty.PROVEN) {
            // An outbox may trail the completion, but it keeps the order of the steps.
            return idleNs <= (builder.followsDependent(owner.start()) ? 0 : timeouts.stallNs());
        }
        // An owner whose completion write took effect after all has no successor that could be slow.
        Loss loss = losses.getLast();
        boolean isOwnRetry = loss.type().isAvoidable()
                && loss.executor().equals(owner.executor())
                && owner.start().event() instanceof GateEntered;
        return idleNs
                <= (isOwnRetry || loss.type().equals(CompletionWriteRule.DOUBT_TYPE)
                        ? timeouts.stallNs()
                        : timeouts.recoveryNs());
    }

    /** A crashed service grants no claim, and a paused host gets its step back only through a long poll. */
    private long adjustClaimNs(Ownership owner, long claimNs) {
        return Math.min(
                owner.startNs(),
                owner.streamDisturbances(Kind.SERVICES_DOWN, Kind.PAUSE)
                        .filter(fault -> fault.period().containsTime(claimNs))
                        .filter(fault -> fault.kind() != Kind.PAUSE
                                || (hasLostStep(owner.executor()) && !owner.isPolling(claimNs)))
                        .mapToLong(Fact::getEndNs)
                        .reduce(claimNs, Math::max));
    }

    private boolean mayBeLost(Ownership owner) {
        return !owner.disturbances().isEmpty()
                || !owner.longPolls().isEmpty()
                || timeouts.stepNs() < TimeRange.INFINITY_NS;
    }

    private boolean hasLostStep(Sender executor) {
        return losses.stream().anyMatch(loss -> loss.executor().equals(executor));
    }

    private List<Loss> listLosses(Ownership owner, long claimNs, long deadlineNs, @Nullable Sender successor) {
        if (claimNs > owner.exitNs() || !mayBeLost(owner)) {
            return List.of();
        }
        long recordCount = owner.disturbances().size() + owner.longPolls().size() + 1L;
        ruleCost += recordCount * (recordCount + owner.attemptTimesNs().size());
        if (ruleCost > MAX_RULE_COST) {
            isCutShort = true;
            return List.of();
        }
        Handover handover = new Handover(
                owner,
                losses.isEmpty() && owner.continuesWorkflow(),
                claimNs,
                deadlineNs,
                successor,
                timeouts,
                certainty);
        long limitNs = Math.min(deadlineNs, owner.findSettlementNs(timeouts));
        return LossRule.ALL.stream()
                .flatMap(rule -> rule.streamLosses(handover))
                .filter(loss -> loss.timeNs() <= limitNs && losses.stream().noneMatch(loss::isUsedUpBy))
                // A late start leaves doubt, unless the same disturbance is to end a second execution of that process.
                .filter(loss -> (!handover.needsProof() && losses.stream().noneMatch(loss::overlapsLoss))
                        || handover.showsInTime(loss, outboxDelayNs))
                .toList();
    }
}
