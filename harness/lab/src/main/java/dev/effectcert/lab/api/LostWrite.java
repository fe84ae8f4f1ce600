package dev.effectcert.lab.api;

import dev.effectcert.verdict.Outcome;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A fact about a run that another node remembers, and that a shard has lost in a rollback.
 *
 * @param outcome present if the run was published
 */
public record LostWrite(
        String runId, String team, Kind kind, @Nullable Outcome outcome) {
    /** The facts that the lab confirms to a team, and that are never undone. */
    public enum Kind {
        QUEUED,
        CANCELLED,
        PUBLISHED,
        FINISHED,
        PURGED,
        /** Streams, or the archive of the remaining evidence. They have no receipt, and their loss does not stop the lab. */
        EVIDENCE;

        public String getCode() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
