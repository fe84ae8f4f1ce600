package dev.effectcert.lab.api;

import java.util.Locale;

/** The life cycle of a run in a lab. */
public enum RunState {
    QUEUED,
    RUNNING,
    /** The verdict is final. The reports and logs are not stored yet. */
    PUBLISHED,
    /** The verdict is published and the results are stored. A run that is cancelled while it runs also ends here. */
    FINISHED,
    /** The run was cancelled in the queue, so it has no verdict. */
    CANCELLED;

    public boolean isFinal() {
        return this == FINISHED || this == CANCELLED;
    }

    public boolean hasEnded() {
        return this != QUEUED && this != RUNNING;
    }

    public boolean holdsAgents() {
        return this == RUNNING || this == PUBLISHED;
    }

    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
