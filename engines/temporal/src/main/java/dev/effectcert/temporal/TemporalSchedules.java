package dev.effectcert.temporal;

import dev.effectcert.protocol.RecurringSchedule;
import io.grpc.Status;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.schedules.Schedule;
import io.temporal.client.schedules.ScheduleActionStartWorkflow;
import io.temporal.client.schedules.ScheduleAlreadyRunningException;
import io.temporal.client.schedules.ScheduleClient;
import io.temporal.client.schedules.ScheduleException;
import io.temporal.client.schedules.ScheduleOptions;
import io.temporal.client.schedules.SchedulePolicy;
import io.temporal.client.schedules.ScheduleSpec;
import java.util.List;

/** Creates and deletes the Temporal schedules that start a {@link TickWorkflow}. Thread-safe. */
record TemporalSchedules(ScheduleClient client) {
    /** Temporal appends each tick's time to the workflow id in {@code options}. */
    void createSchedule(RecurringSchedule definition, WorkflowOptions options) {
        Schedule schedule = Schedule.newBuilder()
                .setAction(ScheduleActionStartWorkflow.newBuilder()
                        .setWorkflowType(TickWorkflow.class)
                        .setArguments(definition)
                        .setOptions(options)
                        .build())
                // Temporal reads the first field as the second only if there are seven.
                .setSpec(ScheduleSpec.newBuilder()
                        .setCronExpressions(List.of("*/" + definition.periodSeconds() + " * * * * * *"))
                        .setTimeZoneName(definition.timeZone())
                        .build())
                .setPolicy(SchedulePolicy.newBuilder()
                        .setOverlap(ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL)
                        .build())
                .build();
        try {
            client.createSchedule(
                    definition.scheduleId(),
                    schedule,
                    ScheduleOptions.newBuilder().build());
        } catch (ScheduleAlreadyRunningException _) {
            // The contract treats a repeated creation as a success.
        }
    }

    void deleteSchedule(String scheduleId) {
        try {
            client.getHandle(scheduleId).delete();
        } catch (ScheduleException e) {
            if (Status.fromThrowable(e).getCode() != Status.Code.NOT_FOUND) {
                throw e;
            }
        }
    }
}
