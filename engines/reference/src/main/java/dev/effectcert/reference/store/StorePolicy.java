package dev.effectcert.reference.store;

import java.time.Duration;
import java.util.List;

/** Choices that affect when a takeover happens, which ids are remembered or what is durable, and never the fence. The commit thread calls each method. */
public class StorePolicy {
    public Duration getLeaseDuration() {
        return StoreServer.LEASE_DURATION;
    }

    public boolean isLeaseRenewedByCommit() {
        return true;
    }

    /** Returns whether a heartbeat that lists {@code claims} renews their leases. */
    public boolean acceptsHeartbeat(List<Claim> claims) {
        return true;
    }

    /** Returns whether creating {@code workflowId} again replaces the stored workflow. */
    public boolean isReplacedByCreation(String workflowId) {
        return false;
    }

    /** Returns whether the log reaches the disk before a reply, and not only the operating system. */
    public boolean syncsLog() {
        return true;
    }

    /** Runs after the replies to {@code requests} and before the next batch. Leases keep expiring meanwhile. */
    public void runMaintenance(List<Request> requests) {}
}
