package dev.effectcert.protocol;

import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;

/**
 * Body of {@code POST /v1/schedules} on a host: a recurring trigger, each of whose ticks runs one step.
 *
 * @param periodSeconds divides 60; a tick is due at each second of a minute that is a multiple of it
 * @param timeZone the IANA time zone in which the engine evaluates the trigger
 * @param startEpochMs the due time of the tick of step 0, which has already passed
 */
public record RecurringSchedule(
        String scheduleId, int periodSeconds, String timeZone, long startEpochMs, List<Step> steps) {
    /** Returns the index of the step of the tick that was due at {@code dueTime}. A tick without one does nothing. */
    public OptionalInt findStepIndex(Instant dueTime) {
        long index = Math.floorDiv(dueTime.toEpochMilli() - startEpochMs, periodSeconds * 1000L);
        return index >= 0 && index < steps.size() ? OptionalInt.of((int) index) : OptionalInt.empty();
    }
}
