package dev.effectcert.transport;

/** A call timed out or its connection failed. The server may or may not have executed it. */
public final class NoResponseException extends RuntimeException {
    NoResponseException(Address address, String path, Throwable cause) {
        super("no response from " + address + " to " + path + ": " + cause.getMessage(), cause);
    }
}
