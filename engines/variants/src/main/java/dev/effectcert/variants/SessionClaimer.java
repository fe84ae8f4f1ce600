package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StaleClaimException;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Holds each claim by a connection to the {@link SessionService}, and renews no lease. */
final class SessionClaimer extends Claimer {
    private final Duration maxConnectionAge;
    private final boolean sendsPings;
    private final Set<Claim> lostClaims = ConcurrentHashMap.newKeySet();

    private SessionClaimer(HostContext context, Duration maxConnectionAge, boolean sendsPings) {
        super(context);
        this.maxConnectionAge = maxConnectionAge;
        this.sendsPings = sendsPings;
    }

    static SessionClaimer createCorrect(HostContext context) {
        return new SessionClaimer(context, Duration.ofNanos(Long.MAX_VALUE), /* sendsPings= */ false);
    }

    /** For a service that ends a silent session. */
    static SessionClaimer createWithPings(HostContext context) {
        return new SessionClaimer(context, Duration.ofNanos(Long.MAX_VALUE), /* sendsPings= */ true);
    }

    /** Kind C: a pool retires the connection as idle, although its session still holds the claim of a running step. */
    static SessionClaimer createWithIdleTimeout(HostContext context) {
        return new SessionClaimer(context, Duration.ofSeconds(3), /* sendsPings= */ false);
    }

    @Override
    public Optional<Snapshot> claimDispatched(String dispatchId, String workflowId, String logicalId) {
        return context.gateway()
                .probeClaim(
                        dispatchId, logicalId, () -> context.claimLink().claimWorkflow(workflowId, createExecutorId()))
                .filter(this::openSession);
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        return store.claimWorkflow(workflowId, createExecutorId()).filter(this::openSession);
    }

    /** Returns whether the claim is still current. The session ends with the calling executor's thread. */
    private boolean openSession(Snapshot snapshot) {
        Thread executor = Thread.currentThread();
        CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
        Thread.startVirtualThread(() -> holdSession(snapshot.claim(), executor, confirmation));
        return confirmation.join();
    }

    private void holdSession(Claim claim, Thread executor, CompletableFuture<Boolean> confirmation) {
        InetSocketAddress address = context.environment().getServiceAddress(SessionService.NAME);
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            output.writeUTF(claim.workflowId());
            output.writeLong(claim.epoch());
            output.flush();
            confirmation.complete(socket.getInputStream().read() == 1);
            Thread.startVirtualThread(() -> watchSession(claim, socket));
            while (!executor.join(sendsPings ? Heartbeats.INTERVAL : maxConnectionAge) && sendsPings) {
                socket.getOutputStream().write(0);
            }
        } catch (IOException | InterruptedException _) {
            confirmation.complete(false);
        }
    }

    private void watchSession(Claim claim, Socket socket) {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // A reset ends the session like a close.
        }
        if (!socket.isClosed()) {
            lostClaims.add(claim);
        }
    }

    /** The store accepts the writes of a lost session until another host claims, so they do not stop its executor. */
    StepRunner guardRunner(StepRunner runner) {
        return new ForwardingRunner(context, runner) {
            @Override
            public void runStep(Snapshot snapshot, int stepIndex) {
                if (lostClaims.contains(snapshot.claim())) {
                    throw new StaleClaimException(snapshot.claim());
                }
                super.runStep(snapshot, stepIndex);
            }
        };
    }
}
