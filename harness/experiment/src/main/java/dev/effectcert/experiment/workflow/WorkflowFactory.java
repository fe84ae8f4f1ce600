package dev.effectcert.experiment.workflow;

import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.proxy.monitor.WorkflowIds;
import java.util.List;
import java.util.stream.IntStream;

/** Builds the wire form of planned workflows. Thread-safe. */
public final class WorkflowFactory {
    private final Plan plan;
    private final StepTokens tokens;

    WorkflowFactory(Plan plan, StepTokens tokens) {
        this.plan = plan;
        this.tokens = tokens;
    }

    public static String formatWorkflowId(int workflow) {
        return WorkflowIds.formatId(workflow);
    }

    /**
     * Any other engine runs a gated step again after a crash, which shows whether it derives its ids from the step token.
     * An at-most-once engine need not, so only a second gate entry tells its repeat from a resend.
     */
    public static boolean gatesEveryStep(Manifest manifest) {
        return manifest.guarantee() == Guarantee.AT_MOST_ONCE;
    }

    Workflow createWorkflow(int index) {
        PlannedWorkflow workflow = plan.getWorkflows().get(index);
        List<Step> steps = IntStream.range(workflow.firstStep(), workflow.firstStep() + workflow.stepCount())
                .mapToObj(step -> new Step(
                        tokens.mintToken(step),
                        plan.getPayload(step),
                        plan.getDependencies(step),
                        plan.isGated(step) || gatesEveryStep(plan.getManifest())))
                .toList();
        return new Workflow(formatWorkflowId(index), workflow.awaitsDispatch(), steps);
    }
}
