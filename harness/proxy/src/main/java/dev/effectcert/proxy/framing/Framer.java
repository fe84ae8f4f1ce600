package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requests and replies in the traffic of one connection. It must see all data of each direction, in order,
 * and changes no buffer. The defaults count all data as a message.
 */
public interface Framer {
    Framer NONE = new Framer() {};

    /** Returns whether {@code data} holds part of a request, and not only, for example, an HTTP/2 ping. */
    default boolean readClientData(ByteBuf data) {
        return true;
    }

    /** Returns whether {@code data} holds part of a message that the client may be waiting for. */
    default boolean readServerData(ByteBuf data) {
        return true;
    }

    /** Returns whether the latest server data can be the confirmation of a commit. */
    default boolean mayConfirmCommit() {
        return true;
    }

    /** Returns the request that started last, whether or not it has ended. */
    default @Nullable Request getLastRequest() {
        return null;
    }

    default CloseNotice getCloseNotice() {
        return CloseNotice.NONE;
    }

    /** Returns whether the protocol tells replies from errors and from messages that were sent unasked. */
    default boolean isFramed() {
        return true;
    }

    /** Returns whether the server may still be working on a request, even if it has begun to respond. */
    default boolean hasOpenCall() {
        return false;
    }

    /** Ends the pending requests, because no reply can arrive any more. */
    default void endRequests() {}
}
