package dev.effectcert.experiment.workflow;

import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the schedules of experiments and of the contract check. */
public final class TickSchedules {
    /** Its offset, +05:45, shows an engine that mixes local times and UTC, or assumes whole hours. */
    private static final String TIME_ZONE = "Asia/Kathmandu";

    private TickSchedules() {}

    /** Returns the longest period of up to half a lease that a cron expression can state, or else one second. */
    public static Duration choosePeriod(Timings timings) {
        long maxSeconds = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.ackTimeout())
                        .toSeconds()
                / 2;
        return Duration.ofSeconds(IntStream.rangeClosed(1, 30)
                .filter(seconds -> 60 % seconds == 0 && seconds <= maxSeconds)
                .max()
                .orElse(1));
    }

    /** Returns a number of ticks that outlasts a fault, the restart of the hosts and the recovery. */
    public static int chooseTickCount(Timings timings) {
        Duration lifetime = timings.recoveryDeadline().multipliedBy(4).plusMinutes(1);
        return (int) Math.min(Limits.MAX_STEPS_PER_WORKFLOW, lifetime.dividedBy(choosePeriod(timings)));
    }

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
