package dev.effectcert.proxy.framing;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Infers the waits on a stream whose messages need no reply. A message is taken for a request, an unframed one, only if
 * the server sent something after the client's previous message. So a one-way stream has no waits.
 */
final class DuplexWaits {
    private final PendingRequests pending;
    private @Nullable Request request;
    private boolean hasClientMessage;
    private boolean isAnswered;

    DuplexWaits(PendingRequests pending) {
        this.pending = pending;
    }

    void addClientMessage(Supplier<Request> requestFactory) {
        if (isAnswered) {
            request = pending.startRequest(requestFactory.get());
        }
        hasClientMessage = true;
        isAnswered = false;
    }

    void addServerMessage() {
        isAnswered = hasClientMessage;
        pending.endRequest(request);
        request = null;
    }
}
