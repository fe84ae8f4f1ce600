package dev.effectcert.proxy;

/**
 * A snapshot of a {@link ReplyHold}. A <em>step exchange</em> is a request and its reply, either of which names the
 * raced step. <em>Other exchanges</em> are, for example, BEGIN, a connection set-up, a pool check or a heartbeat.
 *
 * @param waitStartNs the {@link System#nanoTime} of the pending step request or, without one, of the latest request or
 *     release
 * @param claimAnswered whether the reply to the host's last claim request has been held and released. A claim request
 *     is that of a step exchange or, if there has been none, any request on a claim link
 * @param claimRequestBytes the size of that request, or 0
 */
public record HoldState(
        Progress stepExchanges,
        Progress otherExchanges,
        long waitStartNs,
        boolean claimAnswered,
        long claimRequestBytes) {
    /** Whether any of the exchanges has an unanswered request, and whether any has a held reply. */
    public record Progress(boolean requestPending, boolean replyHeld) {}

    public boolean hasHeldReply() {
        return stepExchanges.replyHeld() || otherExchanges.replyHeld();
    }

    public boolean hasPendingRequest() {
        return stepExchanges.requestPending() || otherExchanges.requestPending();
    }
}
