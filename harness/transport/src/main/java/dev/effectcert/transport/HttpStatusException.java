package dev.effectcert.transport;

/** An error response. A handler throws it, and the caller receives it with the same status and message. */
public final class HttpStatusException extends RuntimeException {
    private final int status;

    public HttpStatusException(int status, String message) {
        super(message);
        this.status = status;
    }

    public int getStatus() {
        return status;
    }
}
