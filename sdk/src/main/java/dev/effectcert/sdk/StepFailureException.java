package dev.effectcert.sdk;

/** The gate told a step's body to fail. Pass it to the engine like any error of a step, so that the engine retries. */
public final class StepFailureException extends RuntimeException {
    StepFailureException(String message) {
        super(message);
    }
}
