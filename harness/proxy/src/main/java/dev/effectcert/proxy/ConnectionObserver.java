package dev.effectcert.proxy;

import dev.effectcert.proxy.framing.Request;
import dev.effectcert.proxy.framing.RequestListener;
import io.netty.buffer.ByteBuf;

/**
 * Observes one connection. Every call is made on the host's event loop when the traffic reaches the proxy, even if a
 * fault then holds or discards it. The host is the client, unless {@link LinkKind#isIncoming}.
 */
public interface ConnectionObserver extends RequestListener {
    ConnectionObserver NONE = new ConnectionObserver() {};

    /** {@code data} is valid only during the call, and its bytes and indexes must not be changed. */
    default void onData(boolean fromClient, ByteBuf data) {}

    /** Precedes {@link #onData} of the client, if all earlier calls have ended and their responses were forwarded. */
    default void onCallsFinished() {}

    /** An experiment holds {@code request}, or a message ahead of it. The request may have ended already. */
    default void onRequestHeld(Request request) {}

    /** Called when a request of {@link #onRequestHeld} is forwarded. */
    default void onRequestReleased(Request request) {}

    /** Called at most once, before the pending requests end. It is not called when the proxy closes. */
    default void onEnded(ConnectionEnd end) {}
}
