package dev.effectcert.supervisor.engine;

/** A host gave no response, or one that breaks the contract. */
public final class HostCallException extends Exception {
    private final int status;

    HostCallException(String message) {
        this(message, 0);
    }

    HostCallException(String message, int status) {
        super(message, null, false, false);
        this.status = status;
    }

    /** Returns the HTTP status if that is why the call failed, and otherwise 0. */
    public int getStatus() {
        return status;
    }
}
