package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run as the registry stores it. The cancellation and the outcome share this document, which orders them.
 *
 * @param items those that need no trace
 * @param stallTimeout how long a task's status may stay unchanged, which must exceed the quiet window
 * @param outcome set once, by the publication
 */
public record ScheduledRun(
        String runId,
        String team,
        Instant submittedAt,
        List<WorkItem> items,
        Duration stallTimeout,
        boolean isCancelled,
        @Nullable Outcome outcome) {
    ScheduledRun withCancellation() {
        return new ScheduledRun(runId, team, submittedAt, items, stallTimeout, true, outcome);
    }

    ScheduledRun withOutcome(Outcome published) {
        return new ScheduledRun(runId, team, submittedAt, items, stallTimeout, isCancelled, published);
    }
}
