package dev.effectcert.dbos;

import dev.dbos.transact.DBOS;
import dev.dbos.transact.workflow.StepOptions;
import dev.effectcert.adapter.StepBody;
import dev.effectcert.adapter.Ticks;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.StepFailureException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs each step as a DBOS step, whose checkpoint makes a recovered workflow skip it. Thread-safe. */
final class DurableStepSequence implements StepSequence {
    private static final int MAX_ATTEMPTS = 10;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    /** DBOS requires a timeout, and this one outlasts every run and every clock fault. */
    private static final Duration SIGNAL_TIMEOUT = Duration.ofDays(365);

    private final DBOS dbos;
    private final GatewayClient gateway;

    private volatile @Nullable StepSequence proxy;

    private DurableStepSequence(DBOS dbos, GatewayClient gateway) {
        this.dbos = dbos;
        this.gateway = gateway;
    }

    /** Returns the proxy, through which a call starts a DBOS workflow. */
    static StepSequence registerProxy(DBOS dbos, GatewayClient gateway) {
        DurableStepSequence sequence = new DurableStepSequence(dbos, gateway);
        StepSequence proxy = dbos.registerProxy(StepSequence.class, sequence);
        sequence.proxy = proxy;
        return proxy;
    }

    /** Returns the primary key of the step's checkpoint in {@code dbos.operation_outputs}. */
    static String formatLogicalId(String workflowId, int stepId) {
        return workflowId + "/" + stepId;
    }

    @Override
    @dev.dbos.transact.workflow.Workflow
    public void runSteps(String workflowJson) {
        DispatchScope.awaitClaimReport();
        Workflow workflow = JsonText.decodeValue(workflowJson, Workflow.class);
        for (int index = 0; index < workflow.steps().size(); index++) {
            Step step = workflow.steps().get(index);
            if (step.runsInChild()) {
                runChild(step.createChild(workflow.workflowId()));
            } else {
                runStep(step, Integer.toString(index));
            }
        }
    }

    @Override
    @dev.dbos.transact.workflow.Workflow
    public void runTick(Instant dueTime, Object scheduleJson) {
        RecurringSchedule schedule = JsonText.decodeValue(scheduleJson, RecurringSchedule.class);
        dbos.runStep(() -> Ticks.runTick(gateway, schedule, dueTime), "tick");
    }

    /** DBOS derives the child's id from that of its parent, and records it as a checkpoint. */
    private void runChild(Workflow child) {
        StepSequence sequence = Objects.requireNonNull(proxy);
        dbos.startWorkflow(() -> sequence.runSteps(JsonText.encodeValue(child))).getResult();
    }

    /** {@code name} is the step's index, and also the topic of its signal. */
    private void runStep(Step step, String name) {
        if (step.delayMs() > 0) {
            dbos.sleep(Duration.ofMillis(step.delayMs()));
        }
        if (step.awaitsSignal()) {
            var _ = dbos.recv(name, SIGNAL_TIMEOUT).orElseThrow();
        }
        dbos.runStep(
                () -> StepBody.runStep(gateway, step, getCurrentLogicalId()),
                new StepOptions(name, MAX_ATTEMPTS, RETRY_INTERVAL, 1, StepFailureException.class::isInstance));
    }

    private static String getCurrentLogicalId() {
        return formatLogicalId(Objects.requireNonNull(DBOS.workflowId()), Objects.requireNonNull(DBOS.stepId()));
    }
}
