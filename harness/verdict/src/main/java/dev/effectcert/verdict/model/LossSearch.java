package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.match.Matcher;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Looks for the losses that permit the repeats or the abandonment of {@code step}, under {@code premises}. */
public record LossSearch(RunHistory history, StepRecords step, Premises premises) {
    public LossSearch {
        if (premises.model() instanceof ConnectionModel sessions
                && !sessions.membersEndSessions()
                && StandbyFailover.hasMovedWorkflow(history, step.getStep())) {
            premises = premises.withStandby(sessions);
        }
    }

    /** Matches each repeat to a distinct loss. */
    public Matcher.Result<Match> matchRepeats(EngineTraits traits) {
        List<Supplier<List<Ownership>>> suppliers = new ExecutorFinder(history, step, premises).listExecutions(traits);
        List<Ownership> lastOwners = suppliers.getLast().get();
        // A broken recovery repeats millions of complete steps, and no loss of their first execution could help.
        if (suppliers.size() == 2 && lastOwners.stream().allMatch(Ownership::isClaimedAfterCompletion)) {
            return new Matcher.Counterexample<>(0);
        }
        List<List<Ownership>> executions = Stream.concat(
                        suppliers.stream().limit(suppliers.size() - 1L).map(Supplier::get), Stream.of(lastOwners))
                .toList();
        StepSuccession succession = new StepSuccession(history.clocks(), step, premises, traits.outboxDelayNs());
        if (executions.stream().flatMap(List::stream).noneMatch(succession::mayBeLost)) {
            return new Matcher.Counterexample<>(0);
        }
        long candidateCount = executions.stream().mapToLong(List::size).sum();
        long maxTries = Math.min(Tolerances.MAX_TRIES, Tolerances.MAX_TRIES_PER_CANDIDATE * candidateCount);
        return switch (Matcher.matchExecutions(executions, succession, maxTries)) {
            case Matcher.Assignment(Chain chain) ->
                new Matcher.Assignment<>(Match.create(chain, premises.timeouts(), history));
            case Matcher.Counterexample(int lossCount)
            when !succession.isCutShort() -> new Matcher.Counterexample<>(lossCount);
            default -> new Matcher.Undecided<>();
        };
    }

    /**
     * Looks for the loss of an executor after {@code opening} and before {@code end}, which shows the step abandoned.
     *
     * @param isCandidate selects the executors that can have had the step
     */
    public Matcher.Result<Match> matchAbandonment(Recorded<?> opening, Recorded<?> end, Predicate<Sender> isCandidate) {
        StepSuccession succession = new StepSuccession(history.clocks(), step, premises, 0);
        return new ExecutorFinder(history, step, premises)
                .streamCandidateOwners(opening, end)
                .filter(owner -> isCandidate.test(owner.executor()))
                .map(owner -> Chain.EMPTY.withOwner(owner, owner.claim().earliestNs()))
                .flatMap(chain -> succession
                        .listLosses(chain, chain.getLastOwner().getStartNs(), null)
                        .stream()
                        .map(chain::withLoss))
                .findFirst()
                .<Matcher.Result<Match>>map(
                        chain -> new Matcher.Assignment<>(Match.create(chain, premises.timeouts(), history)))
                .orElseGet(() -> succession.isCutShort() ? new Matcher.Undecided<>() : new Matcher.Counterexample<>(0));
    }
}
