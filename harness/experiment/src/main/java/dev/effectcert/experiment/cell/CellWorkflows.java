package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeleted;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.TimerDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.WorkflowSpec;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.workflow.TickSchedules;
import dev.effectcert.experiment.workflow.WorkflowFactory;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.supervisor.engine.HostCallException;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The workflows of a cell, and blocking requests about them, with their records. Thread-safe. */
final class CellWorkflows {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final WorkflowSpec CLOSING_SPEC = new WorkflowSpec(2, false, false, List.of(), 0);

    private final Recorder recorder;
    private final CellHooks hooks;
    private final int agent;
    private final boolean gatesEveryStep;
    private final IntFunction<String> tokens;
    private final IntFunction<String> payloads;
    private final List<State> states = new CopyOnWriteArrayList<>();
    private final List<State> closingStates = new CopyOnWriteArrayList<>();
    private int stepCount;

    private interface HostCall<T> {
        T callHost(HostClient client) throws HostCallException;
    }

    private static final class State {
        final CellWorkflow workflow;
        final Workflow wireForm;
        final @Nullable RecurringSchedule schedule;
        final AtomicBoolean isCompleted = new AtomicBoolean();
        volatile boolean isSubmitted;
        volatile boolean isAccepted;
        volatile boolean isTimedOut;
        volatile boolean needsSignal;
        volatile String lastResponse = "no host was available";

        State(CellWorkflow workflow, Workflow wireForm, WorkflowSpec spec) {
            this.workflow = workflow;
            this.wireForm = wireForm;
            schedule = spec.waitKind() == WaitKind.TICK
                    ? TickSchedules.createSchedule(wireForm, spec.waitTime(), spec.timeZone(), Instant.now())
                    : null;
            needsSignal = spec.waitKind() == WaitKind.SIGNAL;
        }
    }

    /** {@code tokens} and {@code payloads} take the index of a step. */
    CellWorkflows(
            Recorder recorder,
            CellHooks hooks,
            int agent,
            boolean gatesEveryStep,
            IntFunction<String> tokens,
            IntFunction<String> payloads) {
        this.recorder = recorder;
        this.hooks = hooks;
        this.agent = agent;
        this.gatesEveryStep = gatesEveryStep;
        this.tokens = tokens;
        this.payloads = payloads;
    }

    synchronized CellWorkflow declareWorkflow(WorkflowSpec spec, PlannedWorkflow.Purpose purpose) {
        int index = states.size();
        int firstStep = stepCount;
        stepCount += spec.stepCount();
        PlannedWorkflow planned = new PlannedWorkflow(
                index,
                purpose,
                agent,
                0,
                firstStep,
                spec.stepCount(),
                spec.awaitsDispatch(),
                spec.branched(),
                spec.waitKind(),
                spec.payloadBytes());
        String id = chooseId(index, spec);
        List<Integer> gatedSteps =
                spec.gatedSteps().stream().map(step -> firstStep + step).toList();
        List<Step> steps = IntStream.range(firstStep, stepCount)
                .mapToObj(step -> new Step(
                        tokens.apply(step),
                        planned.padPayload(payloads.apply(step)),
                        planned.getDependencies(step),
                        gatesEveryStep || gatedSteps.contains(step),
                        spec.getDelayMs(step - firstStep),
                        spec.awaitsSignal(step - firstStep),
                        spec.runsInChild(step - firstStep)))
                .toList();
        recorder.recordEvent(new WorkflowDeclared(planned, id, gatedSteps));
        CellWorkflow workflow = new CellWorkflow(index, id, firstStep, spec.stepCount());
        State state = new State(workflow, new Workflow(id, spec.awaitsDispatch(), steps), spec);
        recordDueTimes(state, spec.waitTime());
        states.add(state);
        return workflow;
    }

    private void recordDueTimes(State state, Duration waitTime) {
        int index = state.workflow.index();
        if (state.schedule != null) {
            // The clocks are read in this order so that a delay between them makes the ticks seem early, not late.
            long nowNs = recorder.getTimeNs();
            Duration age = Duration.between(Instant.ofEpochMilli(state.schedule.startEpochMs()), Instant.now());
            recorder.recordEvent(new ScheduleDeclared(index, nowNs - age.toNanos(), waitTime.toNanos()));
        } else if (waitTime.isPositive()) {
            recorder.recordEvent(new TimerDeclared(index, waitTime.toNanos()));
        }
    }

    boolean submitWorkflow(CellWorkflow workflow, Host host) {
        State state = states.get(workflow.index());
        return callHost(state, host, client -> {
                    recorder.recordEvent(new WorkflowSubmitted(workflow.index(), host.getIndex()));
                    state.isSubmitted = true;
                    if (state.schedule == null) {
                        client.startWorkflow(state.wireForm);
                    } else if (!state.isCompleted.get()) {
                        // An engine need not remember a deleted schedule.
                        client.createSchedule(state.schedule);
                        state.lastResponse = "a host had accepted the schedule";
                    }
                    state.isAccepted = true;
                    return true;
                })
                .isPresent();
    }

    boolean dispatchWorkflow(CellWorkflow workflow, Host host) {
        State state = states.get(workflow.index());
        return callHost(state, host, client -> {
                    String dispatchId = hooks.addDispatch(workflow.firstStep(), host.getIndex());
                    client.sendDispatch(new Dispatch(dispatchId, state.wireForm));
                    return true;
                })
                .isPresent();
    }

    /** Fails until a host has accepted the workflow, since an engine need not keep the signal of an unknown one. */
    boolean signalWorkflow(CellWorkflow workflow, Host host) {
        State state = states.get(workflow.index());
        return state.isAccepted
                && callHost(state, host, client -> {
                            recorder.recordEvent(new SignalSent(workflow.index(), host.getIndex()));
                            client.sendSignal(new Signal(workflow.id(), WorkflowSpec.WAITING_STEP));
                            state.needsSignal = false;
                            return true;
                        })
                        .isPresent();
    }

    boolean deleteSchedule(CellWorkflow workflow, Host host) {
        State state = states.get(workflow.index());
        return callHost(state, host, client -> {
                    client.deleteSchedule(workflow.id());
                    if (state.isCompleted.compareAndSet(false, true)) {
                        recorder.recordEvent(new ScheduleDeleted(workflow.index()));
                    }
                    return true;
                })
                .isPresent();
    }

    Optional<WorkflowStatus> queryStatus(CellWorkflow workflow, Host host) {
        State state = states.get(workflow.index());
        return callHost(state, host, client -> {
            WorkflowStatus status = client.getStatus(workflow.id(), workflow.stepCount());
            if (!status.completed()) {
                state.lastResponse = "the workflow status has completed=false";
            } else if (state.isCompleted.compareAndSet(false, true)) {
                recorder.recordEvent(new WorkflowCompleted(
                        workflow.index(),
                        status.abandonedSteps().stream()
                                .map(step -> workflow.firstStep() + step)
                                .toList()));
            }
            return status;
        });
    }

    /**
     * Does what a client does for its unfinished workflows, until {@code deadline}: it repeats a start that failed, and asks for the
     * status. One that has timed out before is asked about, but not awaited.
     */
    void awaitWorkflows(List<Host> hosts, Deadline deadline) {
        awaitWorkflows(this::listUnfinished, hosts, deadline);
    }

    /** Asks about no other workflow, since that could make the engine resume it. A cell that was never given one needs none. */
    void runClosingWorkflow(List<Host> hosts, Deadline deadline) {
        if (states.stream().anyMatch(state -> state.isSubmitted)) {
            closingStates.add(states.get(declareWorkflow(CLOSING_SPEC, PlannedWorkflow.Purpose.CLOSING)
                    .index()));
            awaitWorkflows(
                    () -> closingStates.stream()
                            .filter(state -> !state.isCompleted.get())
                            .toList(),
                    hosts,
                    deadline);
        }
    }

    private void awaitWorkflows(Supplier<List<State>> unfinished, List<Host> hosts, Deadline deadline) {
        for (int round = 0; ; round++) {
            for (State state : unfinished.get()) {
                advanceWorkflow(state, hosts.get(round % hosts.size()));
            }
            List<State> awaited =
                    unfinished.get().stream().filter(state -> !state.isTimedOut).toList();
            if (awaited.isEmpty() || deadline.hasPassed()) {
                awaited.forEach(this::recordTimeout);
                return;
            }
            Waits.sleepFor(POLL_INTERVAL);
        }
    }

    boolean hasUnfinishedWorkflow() {
        return !listUnfinished().isEmpty();
    }

    private void advanceWorkflow(State state, Host host) {
        if (state.schedule != null) {
            // Its experiment would have deleted a schedule that kept ticking.
            if (!state.isTimedOut) {
                recordTimeout(state);
            }
            deleteSchedule(state.workflow, host);
        } else if (state.isAccepted || submitWorkflow(state.workflow, host)) {
            if (!state.needsSignal || signalWorkflow(state.workflow, host)) {
                queryStatus(state.workflow, host);
            }
        }
    }

    private String chooseId(int index, WorkflowSpec spec) {
        // Without a separator, step 10 of workflow "a" and step 0 of workflow "a1" get the same logical id. The
        // messages of such a pair cannot be told apart, so the second has one step and follows the end of the first.
        if (spec.stepCount() == 1
                && index > 0
                && states.getLast().isCompleted.get()
                && states.getLast().workflow.stepCount() > 11) {
            return states.getLast().workflow.id() + "1";
        }
        // Long ids differ only at their end, so that an engine which truncates them confuses them.
        String suffix = WorkflowFactory.formatWorkflowId(index);
        return "x".repeat(Math.max(0, spec.minIdLength() - suffix.length())) + suffix;
    }

    private List<State> listUnfinished() {
        return states.stream()
                .filter(state -> state.isSubmitted && !state.isCompleted.get())
                .toList();
    }

    private void recordTimeout(State state) {
        state.isTimedOut = true;
        recorder.recordEvent(new WorkflowTimedOut(state.workflow.index(), state.lastResponse));
    }

    private static <T> Optional<T> callHost(State state, Host host, HostCall<T> call) {
        try {
            return host.isAvailable() ? Optional.of(call.callHost(host.getClient())) : Optional.empty();
        } catch (HostCallException e) {
            state.lastResponse = "host " + host.getIndex() + ": " + e.getMessage();
            return Optional.empty();
        }
    }
}
