package dev.effectcert.reference.host;

import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.Wait;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.GatewayException;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A host. It keeps no durable state; an executor is a virtual thread that claims one workflow and runs it. */
public final class ReferenceHost implements EngineHost, AutoCloseable {
    private static final int MAX_EXECUTORS = 256;
    /** The manifest's {@code host.executors}: other work leaves this many free for dispatches. */
    private static final int DISPATCH_EXECUTORS = 16;

    private static final int MAX_TAKEOVERS_PER_POLL = 16;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(6);

    private final HostContext context;
    private final Claimer claimer;
    private final StepRunner runner;
    private final TickScheduler scheduler;
    private final Semaphore executorPermits = new Semaphore(MAX_EXECUTORS);
    private final PeriodicTask takeoverTask;
    private volatile boolean isDraining;

    public ReferenceHost(HostContext context, Claimer claimer, StepRunner runner) {
        this(context, claimer, runner, new TickScheduler());
    }

    public ReferenceHost(HostContext context, Claimer claimer, StepRunner runner, TickScheduler scheduler) {
        this.context = context;
        this.claimer = claimer;
        this.runner = runner;
        this.scheduler = scheduler;
        takeoverTask = new PeriodicTask(
                POLL_INTERVAL,
                1,
                () -> context.store().pollExpired(MAX_TAKEOVERS_PER_POLL).forEach(this::startExecutor));
    }

    public static void main(String[] arguments) throws IOException {
        startHost(HostEnvironment.readProcessEnvironment());
    }

    /** Starts a host that drains when this JVM shuts down. */
    public static HostServer startHost(HostEnvironment environment) throws IOException {
        GatewayClient gateway =
                new GatewayClient(environment, HostContext.ACK_TIMEOUT, GatewayClient.Transport.PIPELINED);
        HostContext context = HostContext.open(environment, gateway);
        ReferenceHost host = new ReferenceHost(context, new Claimer(context), new StepRunner(context));
        Runtime.getRuntime().addShutdownHook(new Thread(host::close));
        return HostServer.start(environment, host);
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        context.store().createWorkflow(workflow);
        if (!workflow.awaitsDispatch()) {
            startExecutor(workflow.workflowId());
        }
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        WorkflowState state = context.store().readState(workflowId);
        return state == WorkflowState.UNKNOWN
                ? Optional.empty()
                : Optional.of(new WorkflowStatus(state == WorkflowState.COMPLETED, List.of()));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        String workflowId = dispatch.workflow().workflowId();
        String logicalId = runner.getLogicalId(dispatch.workflow(), 0);
        runExecutor(workflowId, () -> claimer.claimDispatched(dispatch.dispatchId(), workflowId, logicalId));
    }

    @Override
    public void signalWorkflow(Signal signal) {
        context.store().signalWorkflow(signal.workflowId(), signal.stepIndex());
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        context.store().createSchedule(schedule);
        startExecutor(schedule.scheduleId());
    }

    @Override
    public void deleteSchedule(String scheduleId) {
        context.store().deleteSchedule(scheduleId);
    }

    /** Tries to claim and run a workflow in the background. A full host leaves it to the polls of other hosts. */
    public void startExecutor(String workflowId) {
        Thread.startVirtualThread(() -> {
            if (executorPermits.availablePermits() > DISPATCH_EXECUTORS) {
                runExecutor(workflowId, () -> claimer.claimWorkflow(context.store(), workflowId));
            }
        });
    }

    /** Stops gracefully: claims nothing more, and keeps the heartbeats going while the executors finish. */
    @Override
    public void close() {
        isDraining = true;
        takeoverTask.close();
        try (context) {
            if (!executorPermits.tryAcquire(MAX_EXECUTORS, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                System.err.println("drain timed out after " + DRAIN_TIMEOUT + "; other hosts will take over");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runExecutor(String workflowId, Supplier<Optional<Snapshot>> claim) {
        if (isDraining) {
            return;
        }
        executorPermits.acquireUninterruptibly();
        try {
            claim.get()
                    .ifPresent(snapshot -> advanceWorkflow(snapshot)
                            .ifPresentOrElse(
                                    wait -> context.store().suspendWorkflow(snapshot.claim(), wait),
                                    () -> context.store().completeWorkflow(snapshot.claim())));
        } catch (StaleClaimException | GatewayException | CompletionException e) {
            // A successor has the workflow already, or takes it over when the lease expires.
            System.err.println("released workflow " + workflowId + ": " + e.getMessage());
        } finally {
            context.heartbeats().stopRenewal();
            executorPermits.release();
        }
    }

    /** Returns what the workflow waits for, or empty if it is complete. */
    private Optional<Wait> advanceWorkflow(Snapshot snapshot) {
        return snapshot.workflow().steps().isEmpty()
                ? context.store()
                        .readSchedule(snapshot.workflow().workflowId())
                        .map(schedule -> scheduler.advanceSchedule(schedule, this))
                : new WorkflowRun(snapshot, runner).runSteps();
    }
}
