package dev.effectcert.registry;

import dev.effectcert.evidence.RunDescription;
import java.time.Instant;

/**
 * The immutable part of a run.
 *
 * @param coordinatorData opaque text, such as JSON with the placement and the token key; it may hold secrets
 * @param submittedAt when the run started, after any wait in a queue
 */
public record RunRegistration(RunDescription description, String coordinatorData, Instant submittedAt) {
    @Override
    public String toString() {
        return "RunRegistration[runId=" + description.runId() + ", submittedAt=" + submittedAt + "]";
    }
}
