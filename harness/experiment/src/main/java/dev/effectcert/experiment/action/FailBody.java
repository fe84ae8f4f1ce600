package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;

/** Makes the body at a gate fail. It answers only when healed, so that the next point is awaited before the engine reacts. */
final class FailBody implements Action {
    private final TestedWorkflow workflow;
    private final Gate gate;

    FailBody(ActionContext context) {
        workflow = context.workflow();
        gate = workflow.listHeldGates().reversed().stream()
                .filter(held -> held.step() == context.point().step())
                .findFirst()
                .orElseThrow();
    }

    @Override
    public Status confirmAction() {
        return Status.APPLIED;
    }

    @Override
    public boolean healAction() {
        workflow.failBody(gate);
        return true;
    }

    /** A parallel branch stays in its step during the retry. */
    @Override
    public boolean holdsOwners() {
        return workflow.listHeldGates().stream().anyMatch(held -> held.step() != gate.step());
    }
}
