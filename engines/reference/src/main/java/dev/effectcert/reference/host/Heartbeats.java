package dev.effectcert.reference.host;

import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Renews the leases of a host's executors, all in one request. Each executor thread holds at most one claim. */
public final class Heartbeats implements AutoCloseable {
    public static final Duration INTERVAL = Duration.ofMillis(300);
    // Heartbeats overlap, so that a round trip longer than the lease does not end it.
    private static final int MAX_IN_FLIGHT = 32;

    private final Map<Thread, Claim> claims = new ConcurrentHashMap<>();
    private final PeriodicTask task;

    Heartbeats(StoreClient store) {
        task = new PeriodicTask(INTERVAL, MAX_IN_FLIGHT, () -> !claims.isEmpty(), () -> {
            if (!claims.isEmpty()) {
                store.renewLeases(List.copyOf(claims.values()));
            }
        });
    }

    /** Renews {@code claim} until the calling executor ends. */
    public void startRenewal(Claim claim) {
        claims.put(Thread.currentThread(), claim);
        task.signalWork();
    }

    public void stopRenewal() {
        claims.remove(Thread.currentThread());
    }

    @Override
    public void close() {
        task.close();
    }
}
