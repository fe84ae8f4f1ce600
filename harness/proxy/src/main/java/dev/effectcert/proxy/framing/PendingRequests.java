package dev.effectcert.proxy.framing;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The unanswered requests of one connection, oldest first. */
final class PendingRequests {
    private static final int MAX_COUNT = 16 * 1024;

    private final Deque<Request> requests = new ArrayDeque<>();
    private final RequestListener listener;
    private final @Nullable MessageSplitter splitter;
    private @Nullable Request lastStarted;
    private boolean isClosed;

    PendingRequests(RequestListener listener, @Nullable MessageSplitter splitter) {
        this.splitter = splitter;
        this.listener = listener;
    }

    Request startRequest(Request request) {
        FramingException.require(requests.size() < MAX_COUNT, "too many unanswered requests");
        if (!isClosed) {
            requests.add(request);
            lastStarted = request;
            listener.onRequestStarted(request);
            if (splitter != null) {
                splitter.getSegmenter(/* fromClient= */ true).addRequest(request);
            }
        }
        return request;
    }

    @Nullable
    Request getLastStarted() {
        return lastStarted;
    }

    @Nullable
    Request getOldest() {
        return requests.peek();
    }

    /** Has no effect if {@code request} is null or has ended. */
    void endRequest(@Nullable Request request) {
        if (request != null && requests.remove(request)) {
            listener.onRequestEnded(request);
        }
    }

    void reportError(Request request, TransientError error) {
        listener.onTransientError(request, error);
    }

    /** Returns when {@code request} can be rejected, in a protocol whose replies come in order. */
    Rejection.Turn findTurn(Request request) {
        if (request.equals(requests.peek())) {
            return Rejection.Turn.NOW;
        }
        return requests.contains(request) ? Rejection.Turn.LATER : Rejection.Turn.NEVER;
    }

    void reportCancellation() {
        listener.onCallCancelled();
    }

    void endAllRequests() {
        while (!requests.isEmpty()) {
            listener.onRequestEnded(requests.remove());
        }
    }

    /** Ends all requests, and ignores later ones. */
    void close() {
        isClosed = true;
        endAllRequests();
    }
}
