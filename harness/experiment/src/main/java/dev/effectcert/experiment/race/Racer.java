package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.proxy.ReplyHold;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One dispatch and the calls that its executor makes. Thread-safe: an event is recorded under the same lock as the
 * change of state, so whoever sees that state records after the event.
 */
final class Racer {
    private final int step;
    private final int dispatch;
    private final int host;
    private final Recorder recorder;
    private final BiConsumer<Racer, Sender> onEntry;
    private final Runnable onChange;
    private @Nullable ClaimEntered entry;
    private @Nullable ClaimReported result;
    private @Nullable PendingResponse parkedResponse;
    private @Nullable ReplyHold replyHold;
    private boolean released;
    private boolean dispatchFailed;

    /**
     * Creates a racer that has not entered.
     *
     * @param onEntry runs after the first claim entry is parked
     * @param onChange runs after a result, or a failure to dispatch
     */
    Racer(int step, int dispatch, int host, Recorder recorder, BiConsumer<Racer, Sender> onEntry, Runnable onChange) {
        this.step = step;
        this.dispatch = dispatch;
        this.host = host;
        this.recorder = recorder;
        this.onEntry = onEntry;
        this.onChange = onChange;
    }

    int getDispatch() {
        return dispatch;
    }

    /** Includes the step, because dispatch numbers are unique only within an agent. */
    String getDispatchId() {
        return "dispatch-" + step + "-" + dispatch;
    }

    int getHost() {
        return host;
    }

    void enterClaim(Sender sender, String logicalId, PendingResponse response) {
        if (parkEntry(new ClaimEntered(step, dispatch, sender, logicalId), response)) {
            onEntry.accept(this, sender);
        }
    }

    void reportClaim(Sender sender, boolean won, PendingResponse response) {
        recordResult(sender, won);
        onChange.run();
        response.sendResponse();
    }

    synchronized void markDispatchFailed() {
        dispatchFailed = true;
        onChange.run();
    }

    /** Returns whether a barrier has no reason to wait for this racer. */
    synchronized boolean hasEnteredOrWithdrawn() {
        return entry != null || result != null || dispatchFailed;
    }

    /** An executor that has reported is not waiting for the response, even if its request is still open. */
    synchronized boolean isParked() {
        return parkedResponse != null && parkedResponse.isConnectionOpen() && result == null;
    }

    synchronized Optional<String> getLogicalId() {
        return Optional.ofNullable(entry).map(ClaimEntered::logicalId);
    }

    synchronized boolean hasReported() {
        return result != null;
    }

    synchronized boolean hasWon() {
        return result != null && result.won();
    }

    synchronized boolean hasAwaitedReply() {
        return result != null && result.awaitedReply();
    }

    /** Sets the hold that decides whether the result waited for a reply. Without one it did not. */
    synchronized void setReplyHold(@Nullable ReplyHold replyHold) {
        this.replyHold = replyHold;
    }

    /** Answers the claim entry, now or whenever it arrives. Idempotent. */
    synchronized void releaseEntry() {
        released = true;
        if (parkedResponse != null) {
            parkedResponse.sendResponse();
            parkedResponse = null;
        }
    }

    private synchronized boolean parkEntry(ClaimEntered event, PendingResponse response) {
        boolean isFirst = entry == null;
        if (!event.equals(entry)) {
            recorder.recordEvent(event);
            entry = event;
        }
        if (parkedResponse != null) {
            // The host has retried. An answer to the earlier request could let its executor claim before the release.
            parkedResponse.closeConnection();
        }
        parkedResponse = response;
        if (released) {
            releaseEntry();
        }
        return isFirst;
    }

    private synchronized void recordResult(Sender sender, boolean won) {
        if (result == null) {
            boolean awaitedReply = replyHold != null && replyHold.getState().claimAnswered();
            result = new ClaimReported(step, dispatch, sender, won, awaitedReply);
            recorder.recordEvent(result);
        } else if (result.won() != won || !result.sender().equals(sender)) {
            recorder.recordEvent(new ClaimReported(step, dispatch, sender, won, false));
        }
    }
}
