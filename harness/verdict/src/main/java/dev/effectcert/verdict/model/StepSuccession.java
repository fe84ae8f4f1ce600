package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.match.Matcher;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the rules to the executions of one step, for one search on one thread. */
final class StepSuccession implements Matcher.Succession<Ownership, Chain> {
    /** The first loss that fits is reported, so avoidable ones and doubts come last. */
    private static final List<Function<Handover, Stream<Loss>>> RULES = List.of(
            ExitRule::streamLosses,
            StopRule::streamLosses,
            CallEndRule::streamLosses,
            handover -> handover.model().streamExpiries(handover),
            StepTimeoutRule::streamLosses,
            ClockSkewRule::streamLosses,
            FailedAttemptRule::streamLosses,
            ConnectionEndRule::streamLosses,
            StoreErrorRule::streamLosses,
            LateRenewalRule::streamLosses,
            CompletionWriteRule::streamLosses,
            StalePoolRule::streamLosses);

    private final Clocks clocks;
    private final StepRecords step;
    private final Premises premises;
    private final long outboxDelayNs;
    private long ruleCost;
    private boolean isCutShort;

    /** {@code outboxDelayNs} is how long the engine's outbox has been seen to wait after a restart. */
    StepSuccession(Clocks clocks, StepRecords step, Premises premises, long outboxDelayNs) {
        this.clocks = clocks;
        this.step = step;
        this.premises = premises;
        this.outboxDelayNs = outboxDelayNs;
    }

    /** Returns whether a limit has hidden a loss or an execution from the search. */
    boolean isCutShort() {
        return isCutShort;
    }

    @Override
    public Optional<Chain> startChain(Ownership first) {
        return appendOwner(Chain.EMPTY, first, first.claim().earliestNs());
    }

    /** Every rule is most permissive toward the owner's own host. */
    @Override
    public boolean mayLoseOwner(Chain chain, List<List<Ownership>> pending) {
        Sender executor = chain.getLastOwner().executor();
        long deadlineNs = findDeadlineNs(chain, pending);
        return Stream.of(new Sender(executor.host(), executor.incarnation() + 1), executor)
                .anyMatch(successor -> !listLosses(chain, deadlineNs, successor).isEmpty());
    }

    @Override
    public List<Chain> extendChain(Chain chain, Ownership successor, List<List<Ownership>> pending) {
        long deadlineNs = findDeadlineNs(chain, pending);
        List<Chain> chains = new ArrayList<>();
        for (Loss loss : listLosses(chain, deadlineNs, successor.executor())) {
            long nextClaimNs = Math.min(loss.nextClaimNs(), deadlineNs);
            TimeRange nextClaim = clocks.convertRange(
                    new TimeRange(nextClaimNs, nextClaimNs),
                    chain.getLastOwner().agent(),
                    successor.agent());
            long claimNs = Math.max(
                    premises.certainty().selectStartNs(nextClaim),
                    successor.claim().earliestNs());
            appendOwner(chain.withLoss(loss), successor, claimNs).ifPresent(chains::add);
        }
        return chains;
    }

    /** Nothing may claim a step of a complete workflow, so an execution that shows later must have been slow. */
    @Override
    public boolean mayEndChain(Chain chain) {
        if (step.getExecutions().size() > chain.owners().size()) {
            isCutShort = true;
            return false;
        }
        Ownership owner = chain.getLastOwner();
        EngineTimeouts timeouts = premises.timeouts();
        long idleNs = owner.measureIdleNs(owner.deadlines().completionNs());
        Recorded<?> start = owner.activity().start();
        if (premises.needsProof()) {
            // An outbox may trail the completion, but it keeps the order of the steps.
            boolean followsDependent =
                    step.getDependentStarts().stream().anyMatch(dependent -> clocks.isBefore(dependent, start));
            return idleNs <= (followsDependent ? 0 : timeouts.stallNs());
        }
        // An owner whose completion write took effect after all has no successor that could be slow.
        Loss loss = chain.losses().getLast();
        boolean isOwnRetry = loss.type().isAvoidable()
                && loss.executor().equals(owner.executor())
                && start.event() instanceof GateEntered;
        return idleNs
                <= (isOwnRetry || loss.type().equals(CompletionWriteRule.DOUBT_TYPE)
                        ? timeouts.stallNs()
                        : timeouts.recoveryNs());
    }

    /**
     * Lists the losses of the last owner of {@code chain} by {@code deadlineNs}, and before the step was settled.
     *
     * @param successor null if the step was abandoned
     */
    List<Loss> listLosses(Chain chain, long deadlineNs, @Nullable Sender successor) {
        Ownership owner = chain.getLastOwner();
        if (chain.claimNs() > owner.deadlines().exitNs() || !mayBeLost(owner)) {
            return List.of();
        }
        // A step can run again minutes later, and the rules are quadratic in the facts of that time.
        Ownership earlyOwner = owner.withoutLaterFacts(deadlineNs, premises.timeouts());
        if (!chargeRuleCost(earlyOwner)) {
            return List.of();
        }
        List<Loss> earlierLosses = chain.losses();
        Handover handover = new Handover(
                owner,
                earlierLosses.isEmpty() && owner.claim().continuesWorkflow(),
                chain.claimNs(),
                deadlineNs,
                successor,
                premises);
        Handover earlyHandover = handover.withOwner(earlyOwner);
        long limitNs = Math.min(deadlineNs, earlyOwner.findSettlementNs(premises.timeouts()));
        return RULES.stream()
                .flatMap(rule -> rule.apply(earlyHandover))
                .filter(loss ->
                        loss.timeNs() <= limitNs && earlierLosses.stream().noneMatch(loss::isUsedUpBy))
                .filter(loss -> owner.claim().earliestLossNs() <= loss.cause().getEndNs())
                .filter(loss -> handover.startsInTime(loss, outboxDelayNs)
                        || (handover.mayStartLate(loss) && mayEndLateExecution(owner, loss, earlierLosses)))
                .toList();
    }

    /** A late start leaves doubt, unless that process is to lose a second execution to no new disturbance. */
    private static boolean mayEndLateExecution(Ownership owner, Loss loss, List<Loss> earlierLosses) {
        boolean lacksOwnDisturbance = earlierLosses.stream().anyMatch(loss::lacksOwnDisturbance);
        return loss.cause().kind() == Fact.Kind.LONG_POLL
                ? owner.claim().pollReplies().mayHaveGranted(loss.cause(), lacksOwnDisturbance)
                : !lacksOwnDisturbance;
    }

    /** Returns false if nothing at all has touched {@code owner}. */
    boolean mayBeLost(Ownership owner) {
        return !owner.facts().isEmpty()
                || !owner.claim().longPolls().isEmpty()
                || premises.timeouts().stepNs() < TimeRange.INFINITY_NS;
    }

    private Optional<Chain> appendOwner(Chain chain, Ownership owner, long earliestClaimNs) {
        boolean isRuledOut = owner.isClaimedAfterCompletion()
                || (premises.needsProof()
                        && (infersSecondExecution(chain, owner)
                                || owner.getStartNs() < owner.claim().dueNs()));
        return isRuledOut ? Optional.empty() : Optional.of(chain.withOwner(owner, earliestClaimNs));
    }

    /** An outbox proves no second execution by a process that already has one. */
    private static boolean infersSecondExecution(Chain chain, Ownership owner) {
        return chain.owners().stream()
                .anyMatch(other ->
                        other.executor().equals(owner.executor()) && (other.isInferred() || owner.isInferred()));
    }

    /** Returns when the first of {@code pending} began, on the clock of the last owner of {@code chain}. */
    private long findDeadlineNs(Chain chain, List<List<Ownership>> pending) {
        int agent = chain.getLastOwner().agent();
        return pending.stream()
                .mapToLong(candidates -> premises.certainty()
                        .selectDeadlineNs(clocks.convertTime(
                                candidates.getFirst().activity().start(), agent)))
                .min()
                .orElseThrow();
    }

    /** Returns whether the search can still afford to apply the rules to {@code owner}. */
    private boolean chargeRuleCost(Ownership owner) {
        long factCount = owner.facts().size() + owner.claim().longPolls().size() + 1L;
        ruleCost += factCount * (factCount + owner.activity().attemptTimesNs().size());
        isCutShort |= ruleCost > Tolerances.MAX_RULE_COST;
        return ruleCost <= Tolerances.MAX_RULE_COST;
    }
}
