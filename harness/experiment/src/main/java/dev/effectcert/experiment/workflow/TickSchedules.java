package dev.effectcert.experiment.workflow;

import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the schedules of experiments and of the contract check. */
public final class TickSchedules {
    /** Its offset, +05:45, shows an engine that mixes local times and UTC, or assumes whole hours. */
    private static final String TIME_ZONE = "Asia/Kathmandu";

    private static final int MAX_PERIOD_SECONDS = 30;

    private TickSchedules() {}

    /**
     * Returns the longest period of up to half a lease that a cron expression can state, or else the shortest with which the
     * ticks outlast an experiment.
     */
    public static Duration choosePeriod(Timings timings) {
        long halfLeaseSeconds = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.ackTimeout())
                        .toSeconds()
                / 2;
        long minSeconds = Math.ceilDiv(computeLifetime(timings).toSeconds(), Limits.MAX_STEPS_PER_WORKFLOW);
        int preferredSeconds = streamPeriodSeconds()
                .filter(seconds -> seconds <= halfLeaseSeconds)
                .max()
                .orElse(1);
        return Duration.ofSeconds(streamPeriodSeconds()
                .filter(seconds -> seconds >= Math.max(preferredSeconds, minSeconds))
                .min()
                .orElse(MAX_PERIOD_SECONDS));
    }

    public static int chooseTickCount(Timings timings) {
        return (int)
                Math.min(Limits.MAX_STEPS_PER_WORKFLOW, computeLifetime(timings).dividedBy(choosePeriod(timings)));
    }

    /** Outlasts the wait for a point, a fault, the restart of the hosts and the recovery. Each can last 1.5 leases. */
    private static Duration computeLifetime(Timings timings) {
        return Collections.max(List.of(timings.recoveryDeadline(), Plan.computeOverrunTime(timings)))
                .multipliedBy(4)
                .plusMinutes(1);
    }

    private static IntStream streamPeriodSeconds() {
        return IntStream.rangeClosed(1, MAX_PERIOD_SECONDS).filter(seconds -> 60 % seconds == 0);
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
