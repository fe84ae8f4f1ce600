package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/**
 * A server's call granted the step, and its connection ended because the host had been unreachable for the declared
 * timeout. The call can wait in the host's socket, so the execution may begin only after the hold.
 */
final class CallEndRule {
    private static final Loss.Type TYPE = Loss.Type.createSingleUse(Rule.CALL_END);

    private CallEndRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        return streamGrants(handover)
                .filter(call -> handover.owner().streamHolds().anyMatch(hold -> hasTimedOut(handover, call, hold)))
                .map(call -> handover.createLoss(
                        TYPE, call.getEndNs() - handover.premises().getRecordDelayNs(), call));
    }

    /** Returns whether {@code connectionEnd} interrupted a call that can have granted the owner's step. */
    static boolean endsCall(Handover handover, Fact connectionEnd) {
        TimeRange period = connectionEnd.period().addMargin(handover.timeouts().getRecordDelayNs());
        return streamGrants(handover).anyMatch(call -> period.containsTime(call.getEndNs()));
    }

    /** One call can grant several steps in turn, but not an execution that replaces one which was lost during that call. */
    private static Stream<Fact> streamGrants(Handover handover) {
        Ownership owner = handover.owner();
        return owner.streamFacts(Kind.INTERRUPTED_CALL)
                .filter(call -> handover.claimNs() <= call.getEndNs())
                .filter(call -> handover.claimNs() <= Math.max(owner.claim().earliestNs(), call.getStartNs()));
    }

    /** A timeout can expire between the end of a hold and the host's first answer. */
    private static boolean hasTimedOut(Handover handover, Fact call, Fact hold) {
        long timeoutNs = handover.model().getExpiryTimeoutNs();
        return call.getStartNs() <= hold.getEndNs()
                && timeoutNs <= Math.min(hold.getEndNs(), call.getEndNs()) - hold.getStartNs()
                && call.getEndNs() <= hold.getEndNs() + handover.timeouts().stallNs();
    }
}
