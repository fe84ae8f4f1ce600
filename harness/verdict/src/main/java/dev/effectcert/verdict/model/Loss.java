package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.text.Messages;
import java.util.Collections;

/**
 * An event that could have ended an execution's ownership, or destroyed its completion record. Times are on the clock
 * of the agent of {@code executor}.
 *
 * @param timeNs the earliest time at which a correct engine could have given the execution up
 * @param nextClaimNs the earliest time at which a successor is taken to have claimed the step, unless it began earlier
 */
public record Loss(Type type, Sender executor, long timeNs, long nextClaimNs, Fact cause) {
    /**
     * A kind of loss, which its rule defines.
     *
     * @param object what the executor lost, such as "its lease"
     * @param isAvoidable whether the executor kept its lease, so that it could have retried instead
     * @param isSingleUse whether one cause can end only one execution of a step. Any other loss takes time to recur
     */
    public record Type(String object, boolean isAvoidable, boolean isSingleUse) {
        static Type createSingleUse(String object) {
            return new Type(object, false, true);
        }

        static Type createRecurring(String object) {
            return new Type(object, false, false);
        }

        Type toAvoidable() {
            return new Type(object, true, isSingleUse);
        }
    }

    /** Returns a clause, such as "host 0 (incarnation 1) lost its lease through a pause of 3000 ms". */
    public String formatDescription(Certainty certainty) {
        return Messages.formatSender(executor) + (certainty == Certainty.PROVEN ? " lost " : " may have lost ")
                + type.object() + " through " + cause.formatDescription();
    }

    Loss withNextClaim(long claimNs) {
        return new Loss(type, executor, timeNs, Math.max(timeNs, claimNs), cause);
    }

    /** Returns whether one period of disturbance cost one process both executions. */
    boolean overlapsLoss(Loss earlier) {
        return executor.equals(earlier.executor) && cause.period().overlapsRange(earlier.cause.period());
    }

    /** Causes with a common record are one event, as are the connections that one hold ended. */
    boolean isUsedUpBy(Loss earlier) {
        return type.isSingleUse()
                && type.equals(earlier.type)
                && !Collections.disjoint(cause.records(), earlier.cause.records());
    }
}
