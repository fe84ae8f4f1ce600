package dev.effectcert.proxy.message;

/** Decides on each message of a cell, except connection handshakes and protocol heartbeats. */
@FunctionalInterface
public interface MessageInterceptor {
    MessageInterceptor PASS_ALL = _ -> Decision.PASS;

    enum Decision {
        PASS,
        /** Holds the message until it is released, with what follows it on its connection or HTTP/2 stream. */
        HOLD,
        /** Discards the message and all that is held on its connection, and resets both ends. */
        RESET,
        /** Answers a {@link Rejectability#REJECTABLE} request with the store's transient error. Any other message passes. */
        REJECT
    }

    /**
     * Called when {@code message} arrives, even behind a held message or a partition. All calls for one cell are made
     * on one event loop, in the order of arrival, and must not block.
     */
    Decision interceptMessage(Message message);
}
