package dev.effectcert.gateway;

/**
 * The response to a request that the gateway has read. Every method is thread-safe. One of {@link #sendResponse},
 * {@link #closeConnection} and {@link #refuseRequest} must be called in the end, even if the connection has closed;
 * later calls are ignored.
 */
public interface PendingResponse {
    /** Returns whether the client is known to be able to receive the response, which a half-close leaves unknown. */
    boolean isConnectionOpen();

    /** Answers 204. */
    void sendResponse();

    /** Answers a gate entry with 409 in place of {@link #sendResponse}, which tells the step's body to fail. */
    default void failBody() {
        throw new UnsupportedOperationException("this response is not to a gate entry");
    }

    /** Closes the connection without an answer. For an attempt, the gateway records the ack as withheld. */
    void closeConnection();

    /** Like {@link #closeConnection}, but for an attempt whose sender has not waited: the ack is recorded as dropped. */
    default void dropAck() {
        throw new UnsupportedOperationException("this response is not to an attempt");
    }

    /** Answers 400 and records an invalid request, which denies a pass. */
    void refuseRequest(String problem);
}
