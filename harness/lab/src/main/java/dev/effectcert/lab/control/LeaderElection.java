package dev.effectcert.lab.control;

import dev.effectcert.lab.node.DiskMonitor;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.registry.CoordinatorLease;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Alternates between standby and active. The timeout only decides when to take over: it is the epoch that makes the
 * registry and the agents refuse a predecessor. Confined to the thread of {@link #maintainLease}, except for the getters.
 */
public final class LeaderElection {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);
    private static final int POLLS_PER_TIMEOUT = 10;
    // A standby with a disk fault lets the healthy ones go first. If there is none, it can still serve status and
    // cancel.
    private static final int POLLS_WITH_DISK_FAULT = 3 * POLLS_PER_TIMEOUT;

    /** No standby can take over before {@code expiryNs}. */
    private record LeaderTerm(ActiveLab lab, long expiryNs) {}

    private final CoordinatorSetup setup;
    private final DiskMonitor disk;
    private final long timeoutNs;
    private final Duration pollInterval;
    private volatile @Nullable LeaderTerm term;
    private volatile String holder = "";
    private volatile long lastContactNs;

    /** After a partition, each other coordinator gets an epoch first. This is the last of the epochs that they may take over. */
    private long lastYieldedEpoch = -1;

    public LeaderElection(CoordinatorSetup setup, DiskMonitor disk) {
        this.setup = setup;
        this.disk = disk;
        timeoutNs = setup.config().limits().leaseTimeout().toNanos();
        pollInterval = Duration.ofNanos(timeoutNs / POLLS_PER_TIMEOUT);
        lastContactNs = System.nanoTime() - timeoutNs;
    }

    /** Is empty unless the lease is certain to be held, so that a resumed predecessor serves no stale answer. */
    public Optional<ActiveLab> findActiveLab() {
        return Optional.ofNullable(term)
                .filter(current -> current.expiryNs() - System.nanoTime() > 0
                        && current.lab().isOpen())
                .map(LeaderTerm::lab);
    }

    public boolean isRegistryReachable() {
        return System.nanoTime() - lastContactNs < timeoutNs;
    }

    /** Returns the name of the lease's last known holder, which is empty at first. */
    public String getHolder() {
        return holder;
    }

    /** Runs until the thread is interrupted. */
    public void maintainLease() throws InterruptedException {
        while (true) {
            try {
                CoordinatorLease lease = setup.registry().acquireEpoch(awaitExpiry(), setup.name());
                LOG.info("{} is active in epoch {}", setup.name(), lease.epoch());
                holdEpoch(lease.epoch());
            } catch (RegistryRefusedException | RegistryUnavailableException e) {
                LOG.warn("{} is a standby: {}", setup.name(), e.getMessage());
            }
            Thread.sleep(pollInterval);
        }
    }

    private CoordinatorLease awaitExpiry() throws InterruptedException {
        CoordinatorLease lease = recordLease(setup.registry().getLease());
        // Counting polls, not time, keeps an outage of the registry from counting against the holder.
        int unchangedCount = 0;
        while (!canAcquire(lease, unchangedCount)) {
            Thread.sleep(pollInterval);
            CoordinatorLease current = recordLease(setup.registry().getLease());
            unchangedCount = current.equals(lease) ? unchangedCount + 1 : 0;
            lease = current;
        }
        return lease;
    }

    private boolean canAcquire(CoordinatorLease lease, int unchangedCount) {
        return (disk.isHealthy() && lease.epoch() > lastYieldedEpoch)
                ? lease.epoch() == 0 || lease.holder().equals(setup.name()) || unchangedCount > POLLS_PER_TIMEOUT
                : unchangedCount > POLLS_WITH_DISK_FAULT;
    }

    /** Without renewals, coordinators that need longer than the timeout to load would depose each other for ever. */
    private ActiveLab loadLab(long epoch) {
        try (PeriodicTask _ = new PeriodicTask(
                "lease-renewal",
                pollInterval,
                () -> recordLease(setup.registry().renewEpoch(epoch)))) {
            return new ActiveLab(setup, epoch);
        }
    }

    private void holdEpoch(long epoch) throws InterruptedException {
        try (ActiveLab lab = loadLab(epoch)) {
            long renewalCount = 0;
            while (lab.isOpen()) {
                if (!disk.isHealthy() && lab.hasHealthyStandby()) {
                    LOG.warn(
                            "{} ends epoch {}, because its disk has a fault and a standby is healthy",
                            setup.name(),
                            epoch);
                    return;
                }
                if (lab.isPartitioned()) {
                    LOG.warn("{} ends epoch {}, because a standby reaches more nodes or clients", setup.name(), epoch);
                    lastYieldedEpoch = epoch + setup.config().coordinators().size() - 2;
                    return;
                }
                long sentNs = System.nanoTime();
                CoordinatorLease lease = recordLease(setup.registry().renewEpoch(epoch));
                if (lease.renewalCount() <= renewalCount || !lease.holder().equals(setup.name())) {
                    LOG.error(
                            "{} ends epoch {}, because the registry was rolled back to {}", setup.name(), epoch, lease);
                    return;
                }
                renewalCount = lease.renewalCount();
                term = new LeaderTerm(lab, sentNs + timeoutNs);
                Thread.sleep(pollInterval);
            }
        } finally {
            term = null;
        }
    }

    private CoordinatorLease recordLease(CoordinatorLease lease) {
        holder = lease.holder();
        lastContactNs = System.nanoTime();
        return lease;
    }
}
