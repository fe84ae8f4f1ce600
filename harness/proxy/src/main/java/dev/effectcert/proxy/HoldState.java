package dev.effectcert.proxy;

/**
 * A snapshot of a {@link ReplyHold}. A <em>step exchange</em> is a request and its reply, either of which names the
 * raced step. <em>Other exchanges</em> are, for example, BEGIN, a connection set-up, a pool check or a heartbeat.
 *
 * @param waitStartNs the {@link System#nanoTime} of the pending step request or, without one, of the latest request or
 *     release
 * @param claimAnswered whether the reply of the host's last step exchange has been held and released. If it
 *     had none, a request on a claim link counts whose shape has had a reply to another racer that names the step
 */
public record HoldState(Progress stepExchanges, Progress otherExchanges, long waitStartNs, boolean claimAnswered) {
    /** Whether any of the exchanges has an unanswered request, and whether any has a held reply. */
    public record Progress(boolean requestPending, boolean replyHeld) {}

    public boolean hasHeldReply() {
        return stepExchanges.replyHeld() || otherExchanges.replyHeld();
    }

    public boolean hasPendingRequest() {
        return stepExchanges.requestPending() || otherExchanges.requestPending();
    }
}
