package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds the first request that reaches one anchor of one step, until it is released. Thread-safe. */
public final class Breakpoint {
    private final CompletableFuture<Optional<Sender>> hit = new CompletableFuture<>();
    private @Nullable PendingResponse heldResponse;
    private Runnable beforeRelease = () -> {};
    private final boolean holdsRetries;
    private final List<PendingResponse> heldRetries = new ArrayList<>();
    private final @Nullable Breakpoint successor;

    /**
     * Creates an armed breakpoint.
     *
     * @param holdsRetries whether further requests of the sender that hit it are held with the first
     * @param successor receives the requests of other senders after the hit
     */
    Breakpoint(boolean holdsRetries, @Nullable Breakpoint successor) {
        this.holdsRetries = holdsRetries;
        this.successor = successor;
    }

    /** Returns the sender that hit the breakpoint within {@code timeout}. */
    public Optional<Sender> awaitHit(Duration timeout) {
        return Waits.awaitCompletion(hit, timeout) ? awaitHit() : Optional.empty();
    }

    /** Returns the sender that hit the breakpoint, or empty if it was released first. */
    public Optional<Sender> awaitHit() {
        return Waits.awaitResult(hit);
    }

    /** Returns the sender of a breakpoint that has been hit. */
    public Sender getSender() {
        return hit.resultNow().orElseThrow();
    }

    /** Returns whether a sender is still waiting for the held response, or for that of a retry. */
    public synchronized boolean isSenderWaiting() {
        return heldResponse != null
                && (heldResponse.isConnectionOpen()
                        || heldRetries.stream().anyMatch(PendingResponse::isConnectionOpen));
    }

    /** Answers the held request, and holds none after this. */
    public synchronized void releaseRequest() {
        disarmBreakpoint();
        if (heldResponse != null) {
            beforeRelease.run();
            heldResponse.sendResponse();
            heldResponse = null;
            heldRetries.forEach(PendingResponse::sendResponse);
        }
    }

    /** Holds no request after this, but keeps one that is already held. */
    public synchronized void disarmBreakpoint() {
        hit.complete(Optional.empty());
    }

    /** Signals an anchor that has no response to hold. */
    public synchronized void signalHit(Sender sender) {
        hit.complete(Optional.of(sender));
    }

    synchronized void holdRequest(Sender sender, PendingResponse response, Runnable beforeRelease) {
        if (!hit.isDone()) {
            heldResponse = response;
            this.beforeRelease = beforeRelease;
            signalHit(sender);
            return;
        }
        boolean isRetry = hit.resultNow().equals(Optional.of(sender));
        if (isRetry && holdsRetries && heldResponse != null) {
            heldRetries.add(response);
        } else if (!isRetry && successor != null) {
            successor.holdRequest(sender, response, beforeRelease);
        } else {
            response.sendResponse();
        }
    }

    synchronized boolean isHoldingResponse() {
        return heldResponse != null;
    }

    synchronized void closeConnection() {
        if (heldResponse != null) {
            heldResponse.closeConnection();
            heldResponse = null;
        }
    }
}
