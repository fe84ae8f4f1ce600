package dev.effectcert.verdict.simulation;

/** A lease in the store, on one step, one workflow or one host. */
final class Lease {
    long expiryNs;
    /** When the lease would expire if the engine had no defect. Only {@link Truth} and twins read it. */
    long correctExpiryNs;

    /** When the lease was last renewed after {@link #correctExpiryNs}. Only {@link LossGuard} reads it. */
    long lateRenewalNs;

    void extendUntil(long timeNs) {
        expiryNs = timeNs;
        correctExpiryNs = timeNs;
    }
}
