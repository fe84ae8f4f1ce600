package dev.effectcert.variants;

import dev.effectcert.reference.store.Request;
import dev.effectcert.reference.store.StorePolicy;
import dev.effectcert.reference.store.StoreServer;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.List;

/** Stores whose leases differ from the reference's. None is a defect. */
final class StorePolicies {
    private StorePolicies() {}

    /** The lease outlasts the overrun time, but not {@code recoveryDeadline}. */
    static final class LongLease extends StorePolicy {
        static final Duration LEASE_DURATION = Duration.ofSeconds(3);

        @Override
        public Duration getLeaseDuration() {
            return LEASE_DURATION;
        }
    }

    /** The lease is over four times the declared {@code takeoverTimeout}, which is still a true lower bound. */
    static final class UnderstatedLease extends StorePolicy {
        @Override
        public Duration getLeaseDuration() {
            return Duration.ofSeconds(7);
        }
    }

    /** Only heartbeats renew a lease, and once in the load each pass of a compaction blocks them for longer than it. */
    static final class SlowCompaction extends StorePolicy {
        /** The phases before the load commit fewer steps under the quick profile. */
        private static final int COMMITS_BEFORE_COMPACTION = 1000;

        private static final Duration PASS_DURATION = StoreServer.LEASE_DURATION.plusMillis(100);

        private long commitCount;
        private int remainingPassCount = 3;

        @Override
        public boolean isLeaseRenewedByCommit() {
            return false;
        }

        @Override
        public void runMaintenance(List<Request> requests) {
            commitCount += requests.stream()
                    .filter(Request.CommitDelivery.class::isInstance)
                    .count();
            if (commitCount >= COMMITS_BEFORE_COMPACTION && remainingPassCount > 0) {
                remainingPassCount--;
                System.out.println("compaction blocks requests for " + PASS_DURATION);
                Threads.sleep(PASS_DURATION);
            }
        }
    }
}
