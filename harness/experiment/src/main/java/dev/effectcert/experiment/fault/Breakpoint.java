package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.supervisor.task.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Holds the first request that reaches one anchor of one step, until it is released. Thread-safe. */
public final class Breakpoint {
    private final CompletableFuture<Optional<Sender>> hit = new CompletableFuture<>();
    private final boolean holdsRetries;
    private final List<PendingResponse> heldResponses = new ArrayList<>();
    private Runnable beforeRelease = () -> {};

    /** If {@code holdsRetries}, further requests of the sender that hit it are held with the first. */
    Breakpoint(boolean holdsRetries) {
        this.holdsRetries = holdsRetries;
    }

    /** Returns the sender that hit the breakpoint, or empty if it was disarmed first. */
    public Optional<Sender> awaitHit() {
        return Waits.awaitResult(hit);
    }

    /** Returns whether a sender is still waiting for the held response, or for that of a retry. */
    synchronized boolean isSenderWaiting() {
        return heldResponses.stream().anyMatch(PendingResponse::isConnectionOpen);
    }

    /** Answers the held request, and holds none after this. */
    public synchronized void releaseRequest() {
        disarmBreakpoint();
        if (!heldResponses.isEmpty()) {
            beforeRelease.run();
            heldResponses.forEach(PendingResponse::sendResponse);
            heldResponses.clear();
        }
    }

    /** Holds no request after this, but keeps one that is already held. */
    public synchronized void disarmBreakpoint() {
        hit.complete(Optional.empty());
    }

    /** Signals an anchor that has no response to hold. */
    synchronized void signalHit(Sender sender) {
        hit.complete(Optional.of(sender));
    }

    synchronized void holdRequest(Sender sender, PendingResponse response, Runnable beforeRelease) {
        if (!hit.isDone()) {
            heldResponses.add(response);
            this.beforeRelease = beforeRelease;
            signalHit(sender);
        } else if (holdsRetries && !heldResponses.isEmpty() && hit.resultNow().equals(Optional.of(sender))) {
            heldResponses.add(response);
        } else {
            response.sendResponse();
        }
    }
}
