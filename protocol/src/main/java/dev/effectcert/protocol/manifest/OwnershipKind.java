package dev.effectcert.protocol.manifest;

/** What ends an executor's hold on a claimed step. */
public enum OwnershipKind {
    /** The owner loses its step when it fails to renew a lease. */
    LEASE,
    /** The owner keeps its step for as long as its connection to a service is open, even while it is paused. */
    CONNECTION
}
