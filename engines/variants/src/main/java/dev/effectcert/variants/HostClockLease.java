package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import dev.effectcert.reference.store.StorePolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Dates each heartbeat by the host's wall clock, so a host whose clock is a lease behind the store's loses its steps. */
final class HostClockLease extends Claimer {
    /** The id of the last entry of a heartbeat, whose epoch is the host's time in milliseconds. */
    private static final String TIMESTAMP_ID = "timestamp";

    private final Map<Thread, Claim> claimsByExecutor = new ConcurrentHashMap<>();

    HostClockLease(HostContext context) {
        super(context);
        var _ = new PeriodicTask(Heartbeats.INTERVAL, 1, this::sendHeartbeat);
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        Optional<Snapshot> claimed = store.claimWorkflow(workflowId, createExecutorId());
        claimed.ifPresent(snapshot -> claimsByExecutor.put(Thread.currentThread(), snapshot.claim()));
        return claimed;
    }

    private void sendHeartbeat() {
        claimsByExecutor.keySet().removeIf(executor -> !executor.isAlive());
        List<Claim> entries = new ArrayList<>(claimsByExecutor.values());
        if (!entries.isEmpty()) {
            entries.add(new Claim(TIMESTAMP_ID, System.currentTimeMillis()));
            context.store().renewLeases(entries);
        }
    }

    /** Ignores a heartbeat whose lease has already expired by the store's wall clock. */
    static final class Policy extends StorePolicy {
        @Override
        public boolean acceptsHeartbeat(List<Claim> claims) {
            return claims.getLast().epoch() + getLeaseDuration().toMillis() > System.currentTimeMillis();
        }
    }
}
