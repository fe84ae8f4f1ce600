package dev.effectcert.proxy;

import dev.effectcert.proxy.framing.CloseNotice;

/**
 * How a connection began to end.
 *
 * @param isFramed whether its protocol tells replies from errors and from messages that were sent unasked
 * @param hasLostMessage whether the proxy had dropped a message, or still held one that can no longer be received
 * @param hasOpenCall whether the server had not finished a response
 */
public record ConnectionEnd(
        Cause cause, CloseNotice notice, boolean isFramed, boolean hasLostMessage, boolean hasOpenCall) {
    /** What ended the connection first. */
    public enum Cause {
        /** The client sent end of file or a reset. */
        CLIENT,
        /** The server sent end of file or a reset. */
        SERVER,
        /** The server could not be reached. */
        REFUSED,
        /** The proxy reset the connection to apply a fault. */
        FAULT
    }
}
