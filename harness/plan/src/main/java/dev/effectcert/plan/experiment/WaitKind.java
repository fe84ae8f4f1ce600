package dev.effectcert.plan.experiment;

import dev.effectcert.protocol.manifest.Capability;

/** What the steps of an experiment's workflow wait for, apart from their dependencies. */
public enum WaitKind {
    SHORT_TIMER(Capability.TIMERS, "a workflow with a timer shorter than a lease"),
    LONG_TIMER(Capability.TIMERS, "a workflow with a timer longer than a lease"),
    SIGNAL(Capability.SIGNALS, "a workflow that awaits a signal"),
    /** The workflow is a schedule, whose steps are independent. Points number its ticks in the order in which they begin. */
    TICK(Capability.SCHEDULES, "a schedule");

    private final Capability capability;
    private final String description;

    WaitKind(Capability capability, String description) {
        this.capability = capability;
        this.description = description;
    }

    Capability getCapability() {
        return capability;
    }

    String describeWorkflow() {
        return description;
    }
}
