package dev.effectcert.experiment.check;

import dev.effectcert.protocol.Workflow;

/** A workflow of the contract check, whose steps have the run-wide indexes from {@code firstStep}. */
record TestWorkflow(int index, int firstStep, Workflow definition) {
    String getId() {
        return definition.workflowId();
    }

    int getStepCount() {
        return definition.steps().size();
    }

    boolean containsStep(int step) {
        return step >= firstStep && step < firstStep + getStepCount();
    }
}
