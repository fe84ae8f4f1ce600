package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.verdict.history.Disturbance;

/**
 * An event that could have ended an execution's ownership, or destroyed its completion record. Times are on the clock
 * of the executor's agent.
 *
 * @param timeNs the earliest time at which a correct engine could have given the execution up
 * @param nextClaimNs the earliest time at which a successor could then have claimed the step
 * @param record the record that shows it
 * @param isSingleUse whether it can end only one execution of a step. Any other loss takes time to recur
 */
public record Loss(Type type, long timeNs, long nextClaimNs, RecordId record, boolean isSingleUse) {
    public enum Type {
        EXIT,
        STOP,
        LEASE_EXPIRY,
        STEP_TIMEOUT,
        FAILED_ATTEMPT,
        BROKEN_LINK,
        SERVICE_CRASH,
        STORE_TIMEOUT;

        /** Returns whether the executor kept its lease, so that it could have retried instead of running the step again. */
        public boolean isAvoidable() {
            return switch (this) {
                case EXIT, STOP, LEASE_EXPIRY, STEP_TIMEOUT -> false;
                case FAILED_ATTEMPT, BROKEN_LINK, SERVICE_CRASH, STORE_TIMEOUT -> true;
            };
        }
    }

    static Loss createSingleUse(Type type, long timeNs, Disturbance cause) {
        return new Loss(type, timeNs, timeNs, cause.records().getFirst(), true);
    }

    static Loss createRecurring(Type type, long timeNs, Disturbance cause) {
        return new Loss(type, timeNs, timeNs, cause.records().getFirst(), false);
    }

    Loss withNextClaim(long claimNs) {
        return new Loss(type, timeNs, Math.max(timeNs, claimNs), record, isSingleUse);
    }

    boolean isOfAgedLease() {
        return type == Type.LEASE_EXPIRY && isSingleUse;
    }

    boolean isUsedUpBy(Loss earlier) {
        return isSingleUse && type == earlier.type && record.equals(earlier.record);
    }
}
