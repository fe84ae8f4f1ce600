package dev.effectcert.registry;

/** The registry refused a write: the call had no effect and never will. */
public final class RegistryRefusedException extends RuntimeException {
    /** The precondition that failed. */
    public enum Reason {
        /** The epoch is not the current one, so the caller must stop coordinating. */
        STALE_EPOCH,
        /** The stored lease, version or write-once value differs from the expected one. */
        CONFLICT,
        /** The run was never created. */
        UNKNOWN_RUN
    }

    private final Reason reason;

    RegistryRefusedException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
