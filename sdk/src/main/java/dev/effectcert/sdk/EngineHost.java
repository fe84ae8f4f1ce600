package dev.effectcert.sdk;

import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import java.util.Optional;

/** What the harness asks of a host. {@link HostServer} makes each call on a virtual thread, so all may block. */
public interface EngineHost {
    /** Answers a health check, which fails if this throws. */
    default void checkHealth() {}

    /** Returns once {@code workflow} is durable. Starting its id again, on any host, must change nothing. */
    void startWorkflow(Workflow workflow);

    /** Returns the status of a workflow that was started on any host, or empty if there is none. */
    Optional<WorkflowStatus> getWorkflowStatus(String workflowId);

    /**
     * Tries once to claim step 0 inside {@link GatewayClient#probeClaim}, and runs the workflow after a win. The
     * harness already has its response.
     */
    void dispatchStep(Dispatch dispatch);

    /** Returns once {@code signal} is durable. A repeated signal, also after completion, must change nothing. */
    default void signalWorkflow(Signal signal) {
        throw new UnsupportedOperationException("the signals capability needs signalWorkflow");
    }

    /** Returns once {@code schedule} is durable. Creating it again, on any host, must change nothing. */
    default void createSchedule(RecurringSchedule schedule) {
        throw new UnsupportedOperationException("the schedules capability needs createSchedule");
    }

    /** Ends a schedule, if it exists. Ticks that were already due may still run. */
    default void deleteSchedule(String scheduleId) {
        throw new UnsupportedOperationException("the schedules capability needs deleteSchedule");
    }
}
