package dev.effectcert.verdict.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Searches for an order of a step's executions in which each one replaces a predecessor that was lost before it began.
 * That need not be the order of their records, since a displaced owner may deliver after its successor. The matcher
 * knows no protocol and no fault: its {@link Succession} says which loss can lie between two executions.
 *
 * @param <E> an execution, as run by one of its possible executors
 * @param <C> a chain of executions, each of which but the last was lost
 */
public final class Matcher<E, C> {
    /** The losses of one step. Each {@code pending} lists the candidates of every execution that is not in the chain. */
    public interface Succession<E, C> {
        /** Returns the chain that consists of {@code first}, unless that cannot have had the step. */
        Optional<C> startChain(E first);

        /** Returns false only if {@link #extendChain} would be empty for every successor. */
        boolean mayLoseOwner(C chain, List<List<E>> pending);

        /** Lists a longer chain for each loss of the last owner that precedes all of {@code pending}. */
        List<C> extendChain(C chain, E successor, List<List<E>> pending);

        /** Returns whether the last execution can be the step's last owner. */
        boolean mayEndChain(C chain);
    }

    public sealed interface Result<C> {}

    /** {@code chain} has every execution. */
    public record Assignment<C>(C chain) implements Result<C> {}

    /** In every order, at most {@code lossCount} executions in a row were lost. */
    public record Counterexample<C>(int lossCount) implements Result<C> {}

    /** The search was cut short, which proves nothing. */
    public record Undecided<C>() implements Result<C> {}

    private final Succession<E, C> succession;
    private long remainingTries;
    private int maxLossCount;

    private Matcher(Succession<E, C> succession, long maxTries) {
        this.succession = succession;
        remainingTries = maxTries;
    }

    /**
     * Matches each repeat to a loss.
     *
     * @param executions the candidates of each execution, of which a chain takes exactly one
     * @param maxTries how many candidates the search may try in all
     */
    public static <E, C> Result<C> matchExecutions(
            List<List<E>> executions, Succession<E, C> succession, long maxTries) {
        Matcher<E, C> matcher = new Matcher<>(succession, maxTries);
        return matcher.appendEach(
                        executions,
                        first -> succession.startChain(first).stream().toList(),
                        0)
                .<Result<C>>map(Assignment::new)
                .orElseGet(() ->
                        matcher.remainingTries < 0 ? new Undecided<>() : new Counterexample<>(matcher.maxLossCount));
    }

    /** Tries each candidate of each of {@code pending} as the next owner, after {@code lossCount} losses. */
    private Optional<C> appendEach(List<List<E>> pending, Function<E, List<C>> appender, int lossCount) {
        for (int index = 0; index < pending.size(); index++) {
            List<List<E>> later = new ArrayList<>(pending);
            for (E candidate : later.remove(index)) {
                if (--remainingTries < 0) {
                    return Optional.empty();
                }
                for (C chain : appender.apply(candidate)) {
                    Optional<C> completeChain = completeChain(chain, later, lossCount);
                    if (completeChain.isPresent()) {
                        return completeChain;
                    }
                }
            }
        }
        return Optional.empty();
    }

    private Optional<C> completeChain(C chain, List<List<E>> pending, int lossCount) {
        if (pending.isEmpty()) {
            return Optional.of(chain).filter(succession::mayEndChain);
        }
        maxLossCount = Math.max(maxLossCount, lossCount);
        return succession.mayLoseOwner(chain, pending)
                ? appendEach(pending, successor -> succession.extendChain(chain, successor, pending), lossCount + 1)
                : Optional.empty();
    }
}
