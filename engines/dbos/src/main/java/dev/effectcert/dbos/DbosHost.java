package dev.effectcert.dbos;

import dev.dbos.transact.DBOS;
import dev.dbos.transact.StartWorkflowOptions;
import dev.dbos.transact.config.DBOSConfig;
import dev.dbos.transact.workflow.ListWorkflowsInput;
import dev.dbos.transact.workflow.WorkflowHandle;
import dev.dbos.transact.workflow.WorkflowSchedule;
import dev.dbos.transact.workflow.WorkflowState;
import dev.dbos.transact.workflow.internal.WorkflowHandleFuture;
import dev.effectcert.adapter.Postgres;
import dev.effectcert.adapter.StepBody;
import dev.effectcert.adapter.Ticks;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Runs each workflow as a DBOS workflow. DBOS claims a whole workflow by inserting its status row, so a dispatch is a
 * call of {@link DBOS#startWorkflow}. Thread-safe.
 */
public final class DbosHost implements EngineHost {
    /** DBOS's default. Its notification listener keeps one of these connections. */
    private static final int POOL_SIZE = 10;
    /** With more hosts, the two pools of each could exceed the connections of the built-in PostgreSQL. */
    private static final int MAX_HOST_COUNT_FOR_FULL_POOL = 20;
    /** By default, a host that is over a minute old notices a new schedule only after up to 30 s. */
    private static final Duration SCHEDULE_POLLING_INTERVAL = Duration.ofSeconds(1);

    private final GatewayClient gateway;
    private final DBOS dbos;
    private final StepSequence stepSequence;

    private DbosHost(HostEnvironment environment, String executorId) {
        gateway = new GatewayClient(environment, StepBody.ACK_TIMEOUT);
        int poolSize = environment.getHostCount() <= MAX_HOST_COUNT_FOR_FULL_POOL ? POOL_SIZE : POOL_SIZE / 2;
        dbos = new DBOS(DBOSConfig.defaults("effectcert")
                .withDataSource(Postgres.createDataSource(environment, poolSize, DispatchScope::isClaiming))
                .withSchedulerPollingInterval(SCHEDULE_POLLING_INTERVAL)
                .withExecutorId(executorId));
        stepSequence = DurableStepSequence.registerProxy(dbos, gateway);
    }

    /** The only argument is the executor id. */
    public static void main(String[] arguments) throws IOException {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        DbosHost host = new DbosHost(environment, arguments[0]);
        // This also recovers the pending workflows of the executor id.
        host.dbos.launch();
        HostServer.start(environment, host);
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        if (!workflow.awaitsDispatch()) {
            var _ = claimWorkflow(workflow);
        }
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        return findRow(workflowId, /* loadsInput= */ false)
                .map(row -> row.status() == WorkflowState.ERROR
                        ? describeFailure(workflowId)
                        : new WorkflowStatus(row.status() == WorkflowState.SUCCESS, List.of()));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        Workflow workflow = dispatch.workflow();
        String logicalId = DurableStepSequence.formatLogicalId(workflow.workflowId(), 0);
        DispatchScope.runProbe(
                () -> gateway.probeClaim(dispatch.dispatchId(), logicalId, () -> claimWorkflow(workflow)));
    }

    /** A repeated message stays unread, since a workflow receives from each topic once. */
    @Override
    public void signalWorkflow(Signal signal) {
        dbos.send(signal.workflowId(), true, Integer.toString(signal.stepIndex()));
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        dbos.applySchedules(new WorkflowSchedule(
                        schedule.scheduleId(),
                        "runTick",
                        DurableStepSequence.class.getName(),
                        Ticks.formatCronExpression(schedule))
                .withCronTimezone(ZoneId.of(schedule.timeZone()))
                .withContext(JsonText.encodeValue(schedule)));
    }

    @Override
    public void deleteSchedule(String scheduleId) {
        dbos.deleteSchedule(scheduleId);
    }

    private Optional<dev.dbos.transact.workflow.WorkflowStatus> findRow(String workflowId, boolean loadsInput) {
        return dbos
                .listWorkflows(new ListWorkflowsInput()
                        .withWorkflowIds(List.of(workflowId))
                        .withLoadInput(loadsInput))
                .stream()
                .findFirst();
    }

    /** A step's exception ends its workflow for good. Any other error leaves the workflow unfinished. */
    private WorkflowStatus describeFailure(String workflowId) {
        Object workflowJson =
                findRow(workflowId, /* loadsInput= */ true).orElseThrow().input()[0];
        int stepCount =
                JsonText.decodeValue(workflowJson, Workflow.class).steps().size();
        return dbos.listWorkflowSteps(workflowId).stream()
                .filter(step -> step.error() != null)
                .findFirst()
                .map(failed -> new WorkflowStatus(
                        true,
                        IntStream.range(Integer.parseInt(failed.functionName()), stepCount)
                                .boxed()
                                .toList()))
                .orElse(new WorkflowStatus(false, List.of()));
    }

    /** Returns the handle if DBOS runs {@code workflow} for this call. Every other caller gets a polling handle. */
    private Optional<WorkflowHandle<Void, RuntimeException>> claimWorkflow(Workflow workflow) {
        String workflowJson = JsonText.encodeValue(workflow);
        WorkflowHandle<Void, RuntimeException> handle = dbos.startWorkflow(
                () -> stepSequence.runSteps(workflowJson), new StartWorkflowOptions(workflow.workflowId()));
        return Optional.of(handle).filter(WorkflowHandleFuture.class::isInstance);
    }
}
