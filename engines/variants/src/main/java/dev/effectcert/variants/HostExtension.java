package dev.effectcert.variants;

import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.sdk.EngineHost;
import java.util.Optional;

/** A part that acts at start-up or changes the host's endpoints. */
interface HostExtension {
    /** Runs before the host listens, and returns what serves its endpoints. */
    EngineHost extendHost(ReferenceHost host);

    /** Passes each call on to a host. */
    class Decorator implements EngineHost {
        private final EngineHost host;

        Decorator(EngineHost host) {
            this.host = host;
        }

        @Override
        public void startWorkflow(Workflow workflow) {
            host.startWorkflow(workflow);
        }

        @Override
        public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
            return host.getWorkflowStatus(workflowId);
        }

        @Override
        public void dispatchStep(Dispatch dispatch) {
            host.dispatchStep(dispatch);
        }

        @Override
        public void signalWorkflow(Signal signal) {
            host.signalWorkflow(signal);
        }

        @Override
        public void createSchedule(RecurringSchedule schedule) {
            host.createSchedule(schedule);
        }

        @Override
        public void deleteSchedule(String scheduleId) {
            host.deleteSchedule(scheduleId);
        }
    }
}
