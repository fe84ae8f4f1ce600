package dev.effectcert.sdk;

import java.io.IOException;

/** The gateway answered with status 429 or 5xx, so the request should be sent again. */
public final class RetryableStatusException extends IOException {
    private final int statusCode;

    RetryableStatusException(String message, int statusCode) {
        super(message);
        this.statusCode = statusCode;
    }

    public int getStatusCode() {
        return statusCode;
    }
}
