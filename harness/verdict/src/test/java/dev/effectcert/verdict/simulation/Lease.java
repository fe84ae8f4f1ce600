package dev.effectcert.verdict.simulation;

/** A lease in the store, on one step, one workflow or one host. */
final class Lease {
    long expiryNs;
    /** When the lease would expire if the engine had no defect. Only {@link Truth} reads it. */
    long correctExpiryNs;

    void extendUntil(long timeNs) {
        expiryNs = timeNs;
        correctExpiryNs = timeNs;
    }
}
