package dev.effectcert.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;

/** A request breaks the engine contract. The message goes to the sender and into the evidence. */
final class InvalidRequestException extends Exception {
    private final HttpResponseStatus status;

    InvalidRequestException(String problem) {
        this(HttpResponseStatus.BAD_REQUEST, problem);
    }

    InvalidRequestException(HttpResponseStatus status, String problem) {
        super(problem, null, false, false);
        this.status = status;
    }

    HttpResponseStatus getStatus() {
        return status;
    }
}
