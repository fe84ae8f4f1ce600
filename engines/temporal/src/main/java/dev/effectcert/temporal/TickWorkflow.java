package dev.effectcert.temporal;

import dev.effectcert.protocol.RecurringSchedule;
import io.temporal.common.SearchAttributeKey;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.time.OffsetDateTime;

/** The workflow that a Temporal schedule starts at each tick. */
@WorkflowInterface
public interface TickWorkflow {
    @WorkflowMethod
    void runTick(RecurringSchedule schedule);

    /** Runs the tick's step as an activity. */
    final class Implementation implements TickWorkflow {
        private static final SearchAttributeKey<OffsetDateTime> DUE_TIME =
                SearchAttributeKey.forOffsetDateTime("TemporalScheduledStartTime");

        @Override
        public void runTick(RecurringSchedule schedule) {
            schedule.findStepIndex(
                            Workflow.getTypedSearchAttributes().get(DUE_TIME).toInstant())
                    .ifPresent(index -> StepGraphWorkflow.scheduleActivity(
                                    schedule.steps().get(index), StepGraphWorkflow.SHARED_QUEUE)
                            .get());
        }
    }
}
