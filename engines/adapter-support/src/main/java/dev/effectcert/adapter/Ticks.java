package dev.effectcert.adapter;

import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.sdk.GatewayClient;
import java.time.Instant;

/** The ticks of a {@link RecurringSchedule}. */
public final class Ticks {
    private Ticks() {}

    /** Returns an expression whose first field is the second, as both Quartz and Spring read it. */
    public static String formatCronExpression(RecurringSchedule schedule) {
        return "*/" + schedule.periodSeconds() + " * * * * ?";
    }

    /** Runs the step, if any, of the tick that was due at {@code dueTime}. */
    public static void runTick(GatewayClient gateway, RecurringSchedule schedule, Instant dueTime) {
        schedule.findStepIndex(dueTime)
                .ifPresent(index ->
                        StepBody.runStep(gateway, schedule.steps().get(index), schedule.scheduleId() + "/" + index));
    }
}
