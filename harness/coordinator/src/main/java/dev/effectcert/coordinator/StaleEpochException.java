package dev.effectcert.coordinator;

/** A coordinator with a higher epoch owns the run, so this one must leave it untouched. */
public final class StaleEpochException extends RuntimeException {
    StaleEpochException(RuntimeException refusal) {
        super(refusal.getMessage(), refusal);
    }
}
