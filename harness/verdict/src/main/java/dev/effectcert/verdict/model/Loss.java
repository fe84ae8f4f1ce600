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
     * @param isAvoidable whether the executor kept its lease, so that it could have retried instead
     * @param isSingleUse whether one cause can end only one execution of a step. Any other loss takes time to recur
     */
    public record Type(Rule rule, boolean isAvoidable, boolean isSingleUse) {
        static Type createSingleUse(Rule rule) {
            return new Type(rule, false, true);
        }

        static Type createRecurring(Rule rule) {
            return new Type(rule, false, false);
        }

        Type toAvoidable() {
            return new Type(rule, true, isSingleUse);
        }
    }

    /** Returns a clause, such as "host 0 (incarnation 1) lost its lease through a pause of 3000 ms (rule lease-expiry)". */
    public String formatDescription(Certainty certainty) {
        return Messages.formatSender(executor) + (certainty == Certainty.PROVEN ? " lost " : " may have lost ")
                + type.rule().getLostObject() + " through " + cause.formatDescription() + " (rule "
                + type.rule().getCode() + ")";
    }

    Loss withNextClaim(long claimNs) {
        return new Loss(type, executor, timeNs, Math.max(timeNs, claimNs), cause);
    }

    /**
     * Returns whether the process of {@code earlier} loses a second execution without a further disturbance on record. Every
     * idle host has a long poll, so that is none.
     */
    boolean lacksOwnDisturbance(Loss earlier) {
        return executor.equals(earlier.executor)
                && (cause.kind() == Fact.Kind.LONG_POLL || cause.period().overlapsRange(earlier.cause.period()));
    }

    /** Causes with a common record are one event, as are the connections that one hold ended. */
    boolean isUsedUpBy(Loss earlier) {
        // Nobody claims a step through a frozen agent, so even a long freeze ends only one execution.
        if (cause.kind() == Fact.Kind.AGENT_FREEZE && cause.records().equals(earlier.cause.records())) {
            return true;
        }
        return type.isSingleUse()
                && earlier.type.isSingleUse()
                // An outage or a stall ages the lease of every host, and each of those can end once.
                && (type.rule() != Rule.LATE_RENEWAL || executor.equals(earlier.executor))
                && (type.rule() == earlier.type.rule() || (endsLease() && earlier.endsLease()))
                && !Collections.disjoint(cause.records(), earlier.cause.records());
    }

    private boolean endsLease() {
        return type.rule() == Rule.LEASE_EXPIRY
                || type.rule() == Rule.SESSION_EXPIRY
                || type.rule() == Rule.LATE_RENEWAL;
    }
}
