package dev.effectcert.proxy;

import dev.effectcert.proxy.framing.Request;
import dev.effectcert.proxy.framing.RequestListener;
import io.netty.buffer.ByteBuf;

/**
 * Observes one connection. Every call is made on the host's event loop when the traffic reaches the proxy, even if a
 * fault then holds or discards it. The host is the client, except on a {@link LinkKind#INCOMING_PEER} link.
 */
public interface ConnectionObserver extends RequestListener {
    ConnectionObserver NONE = new ConnectionObserver() {};

    /** What ended a connection first. */
    enum CloseCause {
        /** The client sent end of file or a reset. */
        CLIENT,
        /** The server sent end of file or a reset. */
        SERVER,
        /** The server closed an idle connection as its protocol had announced, for example after {@code QUIT}. */
        ANNOUNCED,
        /** Either side closed the connection as the server had requested, for example by {@code GOAWAY}. */
        REQUESTED_BY_SERVER,
        /** The server could not be reached. */
        REFUSED,
        /** The proxy reset the connection to apply a fault. */
        FAULT
    }

    /** {@code data} is valid only during the call, and its bytes and indexes must not be changed. */
    default void onData(boolean fromClient, ByteBuf data) {}

    /** An experiment holds {@code request}, or a message ahead of it. The request may have ended already. */
    default void onRequestHeld(Request request) {}

    /** Called when a request of {@link #onRequestHeld} is forwarded. */
    default void onRequestReleased(Request request) {}

    /** A fault has discarded a message, and resets the connection for it. */
    default void onMessageDropped() {}

    /** Called at most once, before the pending requests end. It is not called when the proxy closes. */
    default void onClosed(CloseCause cause) {}

    /** Called at most once, before the pending requests end. It is not called when the proxy closes. */
    default void onEnded(ConnectionEnd end) {}
}
