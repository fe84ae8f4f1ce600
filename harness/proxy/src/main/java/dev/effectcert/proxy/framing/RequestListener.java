package dev.effectcert.proxy.framing;

import org.jspecify.annotations.Nullable;

/** Observes the requests that a {@link DetectingFramer} finds. The defaults ignore them. */
public interface RequestListener {
    RequestListener NONE = new RequestListener() {};

    default void onRequestStarted(Request request) {}

    /** Called once for each started request, when its reply has been read or its connection has ended. */
    default void onRequestEnded(Request request) {}

    /** Called when {@code error} answers {@code request}, before that request ends. */
    default void onTransientError(Request request, TransientError error) {}

    /** Called when the client resets an HTTP/2 stream that the server has not ended. The connection stays open. */
    default void onCallCancelled() {}

    /** Called when the connection begins TLS or GSSAPI encryption. */
    default void onEncrypted() {}

    /** Called when a known protocol becomes unframed. {@code feature} names the option that the client has turned on, if one is the cause. */
    default void onFramingLost(@Nullable String feature) {}
}
