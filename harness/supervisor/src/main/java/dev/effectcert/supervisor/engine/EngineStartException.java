package dev.effectcert.supervisor.engine;

/** A host or service did not start or stay running. This is the engine's failure, not the harness's. */
public final class EngineStartException extends RuntimeException {
    public EngineStartException(String message) {
        super(message);
    }
}
