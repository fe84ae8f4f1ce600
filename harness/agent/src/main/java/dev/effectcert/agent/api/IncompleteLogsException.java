package dev.effectcert.agent.api;

/** The download is complete, but the agent has logs that it does not serve. A retry gets no more. */
public final class IncompleteLogsException extends RuntimeException {
    public IncompleteLogsException(String message) {
        super(message);
    }
}
