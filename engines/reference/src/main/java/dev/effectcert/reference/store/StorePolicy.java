package dev.effectcert.reference.store;

import java.time.Duration;
import java.util.List;

/** Choices that affect when a takeover happens, and never the fence. The commit thread calls each method. */
public class StorePolicy {
    public Duration getLeaseDuration() {
        return StoreServer.LEASE_DURATION;
    }

    public boolean isLeaseRenewedByCommit() {
        return true;
    }

    /** Runs after the replies to {@code requests} and before the next batch. Leases keep expiring meanwhile. */
    public void runMaintenance(List<Request> requests) {}
}
