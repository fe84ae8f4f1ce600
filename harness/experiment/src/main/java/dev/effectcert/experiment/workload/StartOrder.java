package dev.effectcert.experiment.workload;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The workflows of the load, in the order in which they start. A pure function of the plan. */
final class StartOrder {
    private static final double MAX_ADVANCE_SHARE = 0.5;

    private final Plan plan;
    private final List<PlannedWorkflow> workflows;
    private final long[] precedingStepCounts;

    /**
     * Moves each workflow earlier by the share of the load's duration that its sequential steps take. In index order, the
     * load would end with a few long workflows on an otherwise idle engine.
     */
    StartOrder(Plan plan) {
        this.plan = plan;
        double sharePerStep = (double) plan.getProfile().hosts()
                * plan.getProfile().load().workflowsInFlightPerHost()
                / plan.getStepCount();
        workflows = plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD)
                .sorted(Comparator.comparingDouble(workflow ->
                        workflow.index() * (1 - Math.min(MAX_ADVANCE_SHARE, workflow.stepCount() * sharePerStep))))
                .toList();
        precedingStepCounts = new long[workflows.size()];
        for (int position = 1; position < workflows.size(); position++) {
            precedingStepCounts[position] = precedingStepCounts[position - 1]
                    + workflows.get(position - 1).stepCount();
        }
    }

    PlannedWorkflow getWorkflow(int position) {
        return workflows.get(position);
    }

    /** Returns the earliest start, from that of the load. It comes from the plan alone, so a slow start delays no later one. */
    long getDueNs(int position) {
        return TimeUnit.SECONDS.toNanos(precedingStepCounts[position])
                / plan.getProfile().load().offeredRate();
    }

    /** A workflow with a race or a fault is pinned to its group, so the fault schedule does not depend on the agents' speeds. */
    List<LoadQueue.Entry> listEntries(RunDescription task) {
        Set<Integer> anchoredIndexes = plan.getFaults().stream()
                .map(fault -> plan.getWorkflowOfStep(fault.step()).index())
                .collect(Collectors.toSet());
        return workflows.stream()
                .map(workflow -> new LoadQueue.Entry(
                        task.getAgentOfGroup(workflow.group()),
                        workflow.awaitsDispatch() || anchoredIndexes.contains(workflow.index())))
                .toList();
    }

    /**
     * Lists the positions halfway between the anchors of two faults of members. The load passes none while such a fault is active, since
     * a short load would otherwise end before the next.
     */
    List<Integer> listBarriers() {
        Set<Integer> anchorSteps = plan.getFaults().stream()
                .filter(fault -> fault.role().targetsMembers())
                .map(Fault::step)
                .collect(Collectors.toSet());
        int[] anchors = IntStream.range(0, workflows.size())
                .filter(position -> anchorSteps.contains(workflows.get(position).firstStep()))
                .toArray();
        return IntStream.range(1, anchors.length)
                .mapToObj(index -> (anchors[index - 1] + anchors[index] + 1) / 2)
                .toList();
    }
}
