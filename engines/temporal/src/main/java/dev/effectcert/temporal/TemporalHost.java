package dev.effectcert.temporal;

import dev.effectcert.adapter.StepBody;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import dev.effectcert.sdk.Threads;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowExecutionAlreadyStarted;
import io.temporal.client.WorkflowNotFoundException;
import io.temporal.client.WorkflowOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import io.temporal.worker.tuning.CompositeTuner;
import io.temporal.worker.tuning.FixedSizeSlotSupplier;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A Temporal worker and client. The server makes the claim when it gives an activity task to one poll, so a dispatch
 * is a worker that polls once. Thread-safe.
 */
public final class TemporalHost implements EngineHost {
    static final Duration WORKFLOW_TASK_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HISTORY_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

    private final GatewayClient gateway;
    private final TemporalServers servers;
    private final Set<WorkerFactory> factories = ConcurrentHashMap.newKeySet();

    private TemporalHost(HostEnvironment environment) {
        gateway = new GatewayClient(environment, StepBody.ACK_TIMEOUT);
        servers = TemporalServers.connectServers(environment);
    }

    public static void main(String[] arguments) throws IOException {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        TemporalHost host = new TemporalHost(environment);
        Runtime.getRuntime().addShutdownHook(new Thread(host::drainWorkers));
        host.startSharedWorker();
        HostServer.start(environment, host);
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        WorkflowOptions options = createOptionsBuilder(workflow.workflowId())
                .setWorkflowIdReusePolicy(WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE)
                .build();
        try {
            getClient(workflow.workflowId())
                    .newUntypedWorkflowStub(StepGraphWorkflow.TYPE, options)
                    .start(workflow);
        } catch (WorkflowExecutionAlreadyStarted _) {
            // The contract treats a repeated start as a success.
        }
        if (workflow.awaitsDispatch()) {
            // The harness dispatches next, and until then there would be no task to claim.
            awaitFirstActivityId(workflow.workflowId());
        }
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        try {
            WorkflowExecutionStatus status = getClient(workflowId)
                    .newUntypedWorkflowStub(workflowId)
                    .describe()
                    .getStatus();
            return Optional.of(new WorkflowStatus(
                    status == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED, List.of()));
        } catch (WorkflowNotFoundException _) {
            return Optional.empty();
        }
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        String workflowId = dispatch.workflow().workflowId();
        String runId = getClient(workflowId)
                .newUntypedWorkflowStub(workflowId)
                .describe()
                .getExecution()
                .getRunId();
        DispatchSlotSupplier slots = new DispatchSlotSupplier(
                gateway, dispatch.dispatchId(), StepActivity.formatLogicalId(runId, awaitFirstActivityId(workflowId)));
        WorkerOptions options = WorkerOptions.newBuilder()
                .setMaxConcurrentActivityTaskPollers(1)
                .setWorkerTuner(new CompositeTuner(
                        new FixedSizeSlotSupplier<>(1),
                        slots,
                        new FixedSizeSlotSupplier<>(1),
                        new FixedSizeSlotSupplier<>(1)))
                .build();
        WorkerFactory factory = createFactory(servers.selectServer(workflowId).dispatches());
        factory.newWorker(StepGraphWorkflow.formatDispatchQueue(workflowId), options)
                .registerActivitiesImplementations(new StepActivity(gateway));
        try {
            factory.start();
            slots.finishDispatch();
        } finally {
            factory.shutdown();
            factories.remove(factory);
        }
    }

    @Override
    public void signalWorkflow(Signal signal) {
        try {
            getClient(signal.workflowId())
                    .newUntypedWorkflowStub(signal.workflowId())
                    .signal("step", signal.stepIndex());
        } catch (WorkflowNotFoundException _) {
            // The workflow has completed.
        }
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        servers.selectServer(schedule.scheduleId())
                .schedules()
                .createSchedule(
                        schedule, createOptionsBuilder(schedule.scheduleId()).build());
    }

    @Override
    public void deleteSchedule(String scheduleId) {
        servers.selectServer(scheduleId).schedules().deleteSchedule(scheduleId);
    }

    private WorkflowClient getClient(String workflowId) {
        return servers.selectServer(workflowId).workflows();
    }

    private static WorkflowOptions.Builder createOptionsBuilder(String workflowId) {
        return WorkflowOptions.newBuilder()
                .setWorkflowId(workflowId)
                .setTaskQueue(StepGraphWorkflow.SHARED_QUEUE)
                .setWorkflowTaskTimeout(WORKFLOW_TASK_TIMEOUT);
    }

    private void startSharedWorker() {
        WorkerFactory factory = createFactory(servers.getOwnServer().workflows());
        // On a busy machine, class loading alone can outlast the default deadlock timeout of 1 s.
        Worker worker = factory.newWorker(
                StepGraphWorkflow.SHARED_QUEUE,
                WorkerOptions.newBuilder()
                        .setDefaultDeadlockDetectionTimeout(WORKFLOW_TASK_TIMEOUT.toMillis())
                        .build());
        worker.registerWorkflowImplementationTypes(StepGraphWorkflow.class, TickWorkflow.Implementation.class);
        worker.registerActivitiesImplementations(new StepActivity(gateway));
        factory.start();
    }

    private WorkerFactory createFactory(WorkflowClient workerClient) {
        WorkerFactory factory = WorkerFactory.newInstance(workerClient);
        factories.add(factory);
        return factory;
    }

    private void drainWorkers() {
        factories.forEach(WorkerFactory::shutdown);
        factories.forEach(factory -> factory.awaitTermination(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }

    /** Waits until a workflow task has scheduled step 0, and returns its activity id. */
    private String awaitFirstActivityId(String workflowId) {
        while (true) {
            Optional<HistoryEvent> scheduled = getClient(workflowId)
                    .streamHistory(workflowId)
                    .filter(HistoryEvent::hasActivityTaskScheduledEventAttributes)
                    .findFirst();
            if (scheduled.isPresent()) {
                return scheduled.get().getActivityTaskScheduledEventAttributes().getActivityId();
            }
            Threads.sleep(HISTORY_POLL_INTERVAL);
        }
    }
}
