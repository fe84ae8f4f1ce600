package dev.effectcert.experiment.workflow;

import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.experiment.race.RaceDriver;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Starts workflows and waits for their completion. Methods are thread-safe and, except for {@link #noteAck}, block. */
public final class WorkflowDriver implements RaceDriver {
    private static final int RESUBMISSION_COUNT = 16;
    private static final Duration START_RETRY_DELAY = Duration.ofMillis(100);
    // The first poll after the last ack waits for the engine's completion record, which takes longer under load.
    private static final Duration IDLE_POLL_DELAY = Duration.ofMillis(2);
    private static final Duration LOAD_POLL_DELAY = Duration.ofMillis(40);
    private static final Duration MAX_POLL_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_LOAD_POLL_INTERVAL = Duration.ofSeconds(10);

    private final RunContext context;

    private final Plan plan;
    private final ProgressMonitor progress;
    private final Dispatcher dispatcher;
    private final WorkflowFactory factory;
    private final WorkflowClient client;
    private final List<WorkflowState> states;
    private final BurstLimiter controls;

    /** Dispatches the first step of a workflow outside a race. */
    public interface Dispatcher {
        void dispatchStep(int workflow, int host);
    }

    public WorkflowDriver(RunContext context, Deployment deployment, ProgressMonitor progress, Dispatcher dispatcher) {
        this.context = context;

        this.progress = progress;
        this.dispatcher = dispatcher;
        plan = context.plan();
        controls = new BurstLimiter(context.tasks());
        factory = new WorkflowFactory(plan, context.share().stepTokens());
        client = new WorkflowClient(context, deployment, factory, progress);
        states = plan.getWorkflows().stream().map(WorkflowState::new).toList();
    }

    public void setCallListener(CallListener listener) {
        client.setCallListener(listener);
    }

    /** Replaces the planned host of {@code workflow}, which has not been submitted, with {@code host} of this agent. */
    public void moveWorkflow(int workflow, int host) {
        states.get(workflow).host = host;
    }

    /** Called for every ack of an engine's step, on the gateway's event loops. */
    public void noteAck(int step) {
        states.get(plan.getWorkflowOfStep(step).index()).noteAck(step);
    }

    @Override
    public Workflow getWorkflow(int workflow) {
        return factory.createWorkflow(workflow);
    }

    @Override
    public boolean startWorkflow(int workflow) {
        WorkflowState state = states.get(workflow);

        Deadline earliestTimeout = computeEarliestTimeout();
        while (!state.started && !client.sendStart(state, state.host)) {
            if (checkTimeout(state, earliestTimeout)) {
                return false;
            }
            Waits.sleepFor(START_RETRY_DELAY);
        }
        return true;
    }

    @Override
    public boolean sendDispatch(int host, int workflow, String dispatchId) {
        return client.sendDispatch(states.get(workflow), host, dispatchId);
    }

    /** Dispatches the workflow again while it needs that, and records a timeout if the engine stops making progress. */
    @Override
    public boolean awaitCompletion(int workflow) {
        WorkflowState state = states.get(workflow);
        // A race keeps the planned host reserved, so these requests disturb no other race.
        int host = state.host;
        Deadline earliestTimeout = computeEarliestTimeout();
        long startNs = System.nanoTime();
        while (!pollWithBackoff(state, Duration.ofNanos(System.nanoTime() - startNs))) {
            if (checkTimeout(state, earliestTimeout)) {
                return false;
            }
            if (state.mayNeedDispatch()) {
                client.findHost(state, host)
                        .ifPresent(available -> dispatcher.dispatchStep(workflow, available.getIndex()));
            }
        }
        return true;
    }

    /**
     * Polls a running load workflow less often as its {@code age} grows. At a fixed interval, a slow engine would spend
     * more time on the status requests for all workflows in flight than on their steps.
     */
    private boolean pollWithBackoff(WorkflowState state, Duration age) {
        Duration timeout = plan.getStallThreshold();
        if (state.workflow.purpose() == PlannedWorkflow.Purpose.LOAD && !state.mayNeedDispatch()) {
            state.awaitFinalAck(
                    Collections.max(List.of(MAX_POLL_DELAY, age.dividedBy(2))),
                    Deadline.fromTimeout(MAX_LOAD_POLL_INTERVAL));
            timeout = state.hasFinalAck() ? timeout : Duration.ZERO;
        }
        return pollCompletion(state.workflow.index(), state.host, timeout);
    }

    /** Polls the status with exponential backoff, and returns whether it showed completion within {@code timeout}. */
    private boolean pollCompletion(int workflow, int preferredHost, Duration timeout) {
        WorkflowState state = states.get(workflow);
        Deadline deadline = Deadline.fromTimeout(timeout);
        boolean isLoad = state.workflow.purpose() == PlannedWorkflow.Purpose.LOAD;
        Duration delay = isLoad ? LOAD_POLL_DELAY : IDLE_POLL_DELAY;
        // The steps may run on another agent, so the status is also polled when no acks arrive here.
        Duration ackTimeout = isLoad ? MAX_POLL_DELAY : LOAD_POLL_DELAY;
        while (!state.completed.get()) {
            state.awaitFinalAck(ackTimeout, deadline);
            ackTimeout = doubleDelay(ackTimeout);
            if (state.hasFinalAck()) {
                Waits.sleepFor(deadline.limitTimeout(delay));
                delay = doubleDelay(delay);
            }
            if (!client.pollStatus(state, preferredHost) && deadline.hasPassed()) {
                return false;
            }
        }
        return true;
    }

    /** Gives every submitted workflow that is not complete its last chance. */
    public void finishWorkflows() {
        List<WorkflowState> unfinished = states.stream()
                .filter(state -> state.submitted && !state.completed.get())
                .toList();
        context.tasks().runInParallel(unfinished, state -> runWorkflow(state.workflow.index()));
    }

    /** Submits the oldest completed workflows again, since an engine that remembers only its latest ones would run them again. */
    public void resubmitOldestWorkflows() {
        List<PlannedWorkflow> oldest = states.stream()
                .filter(state -> state.completed.get() && !state.workflow.awaitsDispatch())
                .map(state -> state.workflow)
                .limit(RESUBMISSION_COUNT)
                .toList();
        Deadline deadline = computeEarliestTimeout();
        context.tasks().runInParallel(oldest, workflow -> {
            // A new state gives the submission its own record.
            WorkflowState state = new WorkflowState(workflow);
            while (!client.sendStart(state, states.get(workflow.index()).host) && !deadline.hasPassed()) {
                Waits.sleepFor(START_RETRY_DELAY);
            }
        });
    }

    public void runWorkflow(int workflow) {
        // A control is the first workflow of its host, which loads and compiles its code meanwhile.
        if (!states.get(workflow).submitted
                && states.get(workflow).workflow.purpose() == PlannedWorkflow.Purpose.CONTROL) {
            controls.runTask(() -> startAndAwait(workflow));
        } else {
            startAndAwait(workflow);
        }
    }

    private void startAndAwait(int workflow) {
        if (startWorkflow(workflow)) {
            awaitCompletion(workflow);
        }
    }

    private static Duration doubleDelay(Duration delay) {
        return Collections.min(List.of(delay.multipliedBy(2), MAX_POLL_DELAY));
    }

    /** Each wait lasts at least {@code recoveryDeadline}, even if the engine had stopped making progress before it. */
    private Deadline computeEarliestTimeout() {
        return Deadline.fromTimeout(plan.getManifest().timings().recoveryDeadline());
    }

    private boolean checkTimeout(WorkflowState state, Deadline earliestTimeout) {
        if (!progress.hasTimedOut() || !earliestTimeout.hasPassed()) {
            return false;
        }
        context.recordEvent(new WorkflowTimedOut(state.workflow.index(), state.lastResponse));
        progress.noteTimeout();
        return true;
    }
}
