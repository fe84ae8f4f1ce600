package dev.effectcert.quartz;

import dev.effectcert.adapter.Postgres;
import dev.effectcert.adapter.Progress;
import dev.effectcert.adapter.StepBody;
import dev.effectcert.adapter.StepTable;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.sql.DataSource;
import org.quartz.JobKey;
import org.quartz.SchedulerException;

/** Runs each step as a Quartz job with a repeating trigger. Thread-safe. */
public final class QuartzHost implements EngineHost {
    /** A job schedules its successor before it ends, so a workflow is complete once no job runs or awaits its firing. */
    private static final String SELECT_COMPLETED = """
            SELECT NOT EXISTS (SELECT FROM qrtz_fired_triggers f WHERE (f.sched_name, f.job_group) = (j.sched_name, j.job_group))
               AND NOT EXISTS (SELECT FROM qrtz_triggers t WHERE (t.sched_name, t.job_group) = (j.sched_name, j.job_group)
                               AND t.prev_fire_time < 0)
            FROM qrtz_job_details j WHERE j.job_group = ? AND j.job_name = '0'""";

    private final DataSource dataSource;
    private final GatewayClient gateway;
    private final StepTable steps;
    private final QuartzNode node;

    private QuartzHost(DataSource dataSource, GatewayClient gateway, QuartzNode node) {
        this.dataSource = dataSource;
        this.gateway = gateway;
        this.node = node;
        steps = new StepTable(dataSource);
    }

    public static void main(String[] arguments) throws Exception {
        HostEnvironment environment = HostEnvironment.readProcessEnvironment();
        ConnectionPools pools = ConnectionPools.openPools(environment);
        // Quartz appends a counter to the instance id to name a firing, so the id must not end in a digit.
        QuartzNode node = new QuartzNode(
                "host-" + environment.getHostId() + "-node",
                pools,
                Boolean.parseBoolean(System.getenv("ACQUIRE_TRIGGERS_WITHIN_LOCK")));
        QuartzHost host = new QuartzHost(pools.queryPool(), new GatewayClient(environment, StepBody.ACK_TIMEOUT), node);
        node.getScheduler()
                .setJobFactory((firing, _) -> firing.getJobDetail().getJobClass() == TickJob.class
                        ? new TickJob(host.gateway)
                        : new StepJob(host.gateway, host.steps));
        Runtime.getRuntime().addShutdownHook(new Thread(node::drainJobs));
        node.getScheduler().start();
        HostServer.start(environment, host);
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        steps.storeSteps(workflow);
        Instant fireTime = workflow.awaitsDispatch() ? DispatchDelegate.DISPATCH_FIRE_TIME : Instant.now();
        try {
            StepJob.scheduleStep(node.getScheduler(), workflow.workflowId(), Progress.fromWorkflow(workflow), fireTime);
        } catch (SchedulerException e) {
            throw new IllegalStateException("cannot schedule the workflow " + workflow.workflowId(), e);
        }
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        return Postgres.executeStatement(dataSource, SELECT_COMPLETED, workflowId)
                .map(completed -> new WorkflowStatus((Boolean) completed, List.of()));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        StepKey key = new StepKey(dispatch.workflow().workflowId(), 0);
        gateway.probeClaim(
                        dispatch.dispatchId(),
                        key.getLogicalId(DispatchDelegate.DISPATCH_FIRE_TIME),
                        () -> node.claimTrigger(key.toTriggerKey()))
                .ifPresent(node::runJob);
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        try {
            TickJob.scheduleTicks(node.getScheduler(), schedule);
        } catch (SchedulerException e) {
            throw new IllegalStateException("cannot create the schedule " + schedule.scheduleId(), e);
        }
    }

    @Override
    public void deleteSchedule(String scheduleId) {
        try {
            node.getScheduler().deleteJob(new JobKey(scheduleId));
        } catch (SchedulerException e) {
            throw new IllegalStateException("cannot delete the schedule " + scheduleId, e);
        }
    }
}
