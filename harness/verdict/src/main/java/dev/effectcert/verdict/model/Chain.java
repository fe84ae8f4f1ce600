package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * Executions in the order in which they owned a step.
 *
 * @param losses of each owner but the last
 * @param claimNs the earliest claim of the last owner, given those losses
 */
record Chain(List<Ownership> owners, List<Loss> losses, long claimNs) {
    static final Chain EMPTY = new Chain(List.of(), List.of(), -TimeRange.INFINITY_NS);

    Ownership getLastOwner() {
        return owners.getLast();
    }

    Chain withLoss(Loss loss) {
        return new Chain(owners, Stream.concat(losses.stream(), Stream.of(loss)).toList(), claimNs);
    }

    /** A crashed service grants no claim, and a paused host gets a step back, or one that falls due, only through a long poll. */
    Chain withOwner(Ownership owner, long earliestClaimNs) {
        boolean hasLostStep = losses.stream().anyMatch(loss -> loss.executor().equals(owner.executor()));
        long grantNs = owner.streamFacts(Kind.SERVICES_DOWN, Kind.PAUSE)
                .filter(fault -> fault.period().containsTime(earliestClaimNs))
                .filter(fault -> fault.kind() != Kind.PAUSE
                        || ((hasLostStep || fault.getStartNs() < owner.claim().dueBoundNs())
                                && !owner.claim().isPolling(earliestClaimNs)))
                .mapToLong(Fact::getEndNs)
                .reduce(earliestClaimNs, Math::max);
        return new Chain(
                Stream.concat(owners.stream(), Stream.of(owner)).toList(),
                losses,
                Math.min(owner.getStartNs(), grantNs));
    }
}
