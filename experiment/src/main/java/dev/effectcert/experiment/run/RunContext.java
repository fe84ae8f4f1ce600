package dev.effectcert.experiment.run;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.supervisor.task.TaskScope;
import io.vertx.core.Vertx;
import java.util.List;

/** What every part of an agent's run needs. */
public record RunContext(Assignment assignment, Plan plan, Gateway gateway, TaskScope tasks, Vertx vertx) {
    public void recordEvent(Event event) {
        gateway.getRecorder().recordEvent(event);
    }

    public List<HostGroup> listOwnGroups() {
        return plan.getGroups().stream()
                .filter(group -> assignment.ownsGroup(group.index()))
                .toList();
    }

    public List<PlannedWorkflow> listOwnWorkflows(PlannedWorkflow.Purpose purpose) {
        return plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == purpose && assignment.ownsGroup(workflow.group()))
                .toList();
    }

    public List<Fault> listOwnFaults() {
        return plan.getFaults().stream()
                .filter(fault -> assignment.ownsGroup(fault.group()))
                .toList();
    }
}
