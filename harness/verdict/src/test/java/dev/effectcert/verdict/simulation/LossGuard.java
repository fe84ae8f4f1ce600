package dev.effectcert.verdict.simulation;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Turns a mutant into its correct twin, which takes the defect's action only after a real loss. It reads no record and
 * draws no random number, so the two leave equal records until the mutant acts without a loss.
 */
final class LossGuard {
    final boolean isEnabled;

    private final EventLoop loop;
    private final Truth truth;
    private final long[] disconnectionTimesNs = new long[Workload.HOST_COUNT];
    private final Set<Grant> failedGrants = new HashSet<>();

    LossGuard(boolean isEnabled, EventLoop loop, Truth truth) {
        this.isEnabled = isEnabled;
        this.loop = loop;
        this.truth = truth;
    }

    /** A connection between {@code host} and the store broke, or either one exited. */
    void noteDisconnection(int host) {
        disconnectionTimesNs[host] = loop.getTimeNs();
    }

    /** An attempt had no ack, or the owner was told to stop and has sent its effect. */
    void noteFailure(Grant grant) {
        failedGrants.add(grant);
    }

    /** A retry that was acknowledged ends the failure. */
    void noteAck(Grant grant) {
        failedGrants.remove(grant);
    }

    /** Returns whether the defect may replace the execution of {@code grant}, which the twin then gives up. */
    boolean permitReplacement(Grant grant) {
        if (!isEnabled) {
            return true;
        }
        long grantNs = truth.getGrantTimeNs(grant);
        boolean isLost = failedGrants.contains(grant)
                || disconnectionTimesNs[grant.owner.sender.host()] > grantNs
                || grant.lease.lateRenewalNs > grantNs
                || grant.lease.correctExpiryNs <= loop.getTimeNs();
        return isLost && truth.tryWithdrawal(grant);
    }

    /** The twin's store had assigned the step, at {@code readyNs}, to a host that has since been disconnected. */
    boolean permitAbandonment(int step, long readyNs) {
        if (!isEnabled) {
            return true;
        }
        boolean isLost = Arrays.stream(disconnectionTimesNs).anyMatch(timeNs -> timeNs > readyNs);
        if (isLost) {
            truth.noteLostAssignment(step);
        }
        return isLost;
    }

    /** The twin's owner had prefetched the step at {@code claimNs}, and its {@code timeoutNs} has run from then. */
    boolean permitPrefetchTimeout(Grant grant, long claimNs, long timeoutNs) {
        return isEnabled
                && claimNs <= loop.getTimeNs() - timeoutNs
                && truth.isFirstGrant(grant)
                && truth.tryWithdrawal(grant);
    }
}
