package dev.effectcert.experiment.workload;

import dev.effectcert.experiment.fault.Breakpoints;
import dev.effectcert.experiment.fault.FaultInjector;
import dev.effectcert.experiment.race.Races;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.workflow.ProgressMonitor;
import dev.effectcert.experiment.workflow.WorkflowDriver;

/** The parts with which the races and the load act on the engine. */
public record RunComponents(
        RunContext context,
        WorkflowDriver workflows,
        ProgressMonitor progress,
        Races races,
        Breakpoints breakpoints,
        FaultInjector faults) {}
