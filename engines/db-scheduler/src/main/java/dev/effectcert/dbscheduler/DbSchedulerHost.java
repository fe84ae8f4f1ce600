package dev.effectcert.dbscheduler;

import com.github.kagkarlsson.scheduler.Scheduler;
import com.github.kagkarlsson.scheduler.exceptions.TaskInstanceNotFoundException;
import com.github.kagkarlsson.scheduler.task.CompletionHandler;
import com.github.kagkarlsson.scheduler.task.FailureHandler;
import com.github.kagkarlsson.scheduler.task.Task;
import com.github.kagkarlsson.scheduler.task.TaskInstance;
import com.github.kagkarlsson.scheduler.task.TaskInstanceId;
import com.github.kagkarlsson.scheduler.task.helper.RecurringTaskWithPersistentSchedule;
import com.github.kagkarlsson.scheduler.task.helper.Tasks;
import dev.effectcert.adapter.Postgres;
import dev.effectcert.adapter.Progress;
import dev.effectcert.adapter.StepBody;
import dev.effectcert.adapter.StepTable;
import dev.effectcert.adapter.Ticks;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.sql.DataSource;

/** Runs each workflow as one db-scheduler task instance, which is rescheduled after each step. Thread-safe. */
@SuppressWarnings("deprecation") // Scheduler.schedule equals scheduleIfNotExists, which releases before 14 lack.
public final class DbSchedulerHost implements EngineHost {
    /** In a cell, polls and heartbeats must not wait for a connection behind workers whose requests are held. */
    private static final int POOL_SIZE = SchedulerFactory.MIN_THREAD_COUNT + 3;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    /** A completed workflow stays scheduled for this time, so that db-scheduler rejects a second start of its id. */
    private static final Instant NEVER = Instant.parse("9999-01-01T00:00:00Z");

    private final GatewayClient gateway;
    private final StepTable steps;
    private final Task<Progress> task;
    private final RecurringTaskWithPersistentSchedule<ScheduleData> tickTask;
    private final Scheduler scheduler;

    private DbSchedulerHost(HostEnvironment environment) {
        DataSource dataSource = Postgres.createDataSource(
                environment, POOL_SIZE, () -> DispatchedPoll.findCurrent().isPresent());
        gateway = new GatewayClient(environment, StepBody.ACK_TIMEOUT);
        steps = new StepTable(dataSource);
        task = Tasks.custom("workflow", Progress.class)
                .onFailure(new FailureHandler.OnFailureRetryLater<>(RETRY_DELAY))
                .onDeadExecutionRevive()
                .execute((instance, _) -> runStep(instance));
        tickTask = Tasks.recurringWithPersistentSchedule("schedule", ScheduleData.class)
                .execute((instance, context) ->
                        Ticks.runTick(gateway, instance.getData().definition(), context.getExecution().executionTime));
        scheduler = SchedulerFactory.createScheduler(environment, dataSource, task, tickTask);
    }

    public static void main(String[] arguments) throws IOException {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        DbSchedulerHost host = new DbSchedulerHost(environment);
        Runtime.getRuntime().addShutdownHook(new Thread(host.scheduler::stop));
        host.scheduler.start();
        HostServer.start(environment, host);
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        steps.storeSteps(workflow);
        scheduler.schedule(
                createInstance(workflow), workflow.awaitsDispatch() ? DispatchFilter.AWAITING_DISPATCH : Instant.now());
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        return scheduler
                .getScheduledExecution(task.instance(workflowId))
                .map(execution -> new WorkflowStatus(((Progress) execution.getData()).isCompleted(), List.of()));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        TaskInstance<Progress> instance = createInstance(dispatch.workflow());
        gateway.enterClaim(dispatch.dispatchId(), getLogicalId(instance));
        new DispatchedPoll(instance.getId(), won -> gateway.reportClaim(dispatch.dispatchId(), won)).runPoll(scheduler);
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        scheduler.schedule(tickTask.schedulableInstance(schedule.scheduleId(), new ScheduleData(schedule)));
    }

    /** db-scheduler refuses while a tick runs, and the harness then asks again. */
    @Override
    public void deleteSchedule(String scheduleId) {
        try {
            scheduler.cancel(TaskInstanceId.of(tickTask.getName(), scheduleId));
        } catch (TaskInstanceNotFoundException _) {
            // The schedule was already deleted.
        }
    }

    private CompletionHandler<Progress> runStep(TaskInstance<Progress> instance) {
        DispatchedPoll.findCurrent().ifPresent(poll -> poll.reportClaim(true));
        StepBody.runStep(
                gateway, steps.loadStep(instance.getId(), instance.getData().stepIndex()), getLogicalId(instance));
        Progress next = instance.getData().advanceStep();
        return (result, operations) ->
                operations.reschedule(result, next.isCompleted() ? NEVER : next.computeDueTime(), next);
    }

    private TaskInstance<Progress> createInstance(Workflow workflow) {
        return task.instance(workflow.workflowId(), Progress.fromWorkflow(workflow));
    }

    private static String getLogicalId(TaskInstance<Progress> instance) {
        return instance.getTaskAndInstance() + "/" + instance.getData().stepIndex();
    }
}
