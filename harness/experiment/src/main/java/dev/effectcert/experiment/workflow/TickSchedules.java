package dev.effectcert.experiment.workflow;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates the schedules of experiments and of the contract check. */
public final class TickSchedules {
    /** Its offset, +05:45, shows an engine that mixes local times and UTC, or assumes whole hours. */
    private static final String TIME_ZONE = "Asia/Kathmandu";

    private TickSchedules() {}

    /** Returns a schedule with the id and the steps of {@code workflow}, whose first tick is the last one up to {@code now}. */
    public static RecurringSchedule createSchedule(
            Workflow workflow, Duration period, @Nullable String timeZone, Instant now) {
        long startEpochMs = now.toEpochMilli() - now.toEpochMilli() % period.toMillis();
        return new RecurringSchedule(
                workflow.workflowId(),
                (int) period.toSeconds(),
                Objects.requireNonNullElse(timeZone, TIME_ZONE),
                startEpochMs,
                workflow.steps());
    }
}
