package dev.effectcert.cli.common;

/** The machine cannot run the harness. The message names the cause, and the command line exits 3. */
public final class EnvironmentException extends RuntimeException {
    public EnvironmentException(String message) {
        super(message);
    }
}
