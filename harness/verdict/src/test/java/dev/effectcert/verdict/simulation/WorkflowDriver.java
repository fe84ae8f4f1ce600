package dev.effectcert.verdict.simulation;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.ScheduleDeleted;
import dev.effectcert.evidence.event.WorkflowEvent.SignalSent;
import dev.effectcert.evidence.event.WorkflowEvent.TimerDeclared;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.verdict.history.RunHistory;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** What an agent does for one workflow: it submits it, dispatches its first step and polls its status. */
final class WorkflowDriver {
    private static final long REQUEST_TIMEOUT_NS = 2000 * RandomSource.MILLISECOND_NS;

    private final Context context;
    private final List<Host> hosts;
    private final PlannedWorkflow workflow;
    private final IntSupplier dispatchNumbers;
    private final long statusIntervalNs;
    private final long dispatchIntervalNs;
    private boolean isComplete;

    WorkflowDriver(Context context, List<Host> hosts, PlannedWorkflow workflow, IntSupplier dispatchNumbers) {
        this.context = context;
        this.hosts = hosts;
        this.workflow = workflow;
        this.dispatchNumbers = dispatchNumbers;
        statusIntervalNs = context.random().drawDelayNs(30, 2000);
        dispatchIntervalNs = context.random().drawDelayNs(100, 1500);
    }

    boolean isComplete() {
        return isComplete;
    }

    void startWorkflow(StepTable table) {
        RunHistory.streamSteps(workflow).forEach(context.truth()::noteSubmission);
        declareWait(table);
        submitWorkflow(() -> {
            if (workflow.waitKind() == WaitKind.SIGNAL) {
                context.loop().scheduleAction(context.random().drawDelayNs(10, 10_000), this::sendSignal);
            }
            if (workflow.awaitsDispatch()) {
                dispatchStep();
            }
            pollStatus();
            if (workflow.purpose() == PlannedWorkflow.Purpose.LOAD
                    && context.random().drawBoolean(0.2)) {
                context.loop().scheduleAction(context.random().drawDelayNs(1, 4000), () -> submitWorkflow(() -> {}));
            }
        });
    }

    private void declareWait(StepTable table) {
        int waitingStep = workflow.firstStep() + Steps.WAITING_INDEX;
        long takeoverNs = context.design().takeoverTimeoutNs();
        switch (workflow.waitKind()) {
            case null -> {}
            case SIGNAL -> {
                table.setDueTime(waitingStep, Long.MAX_VALUE);
                context.truth().noteWait(waitingStep, Long.MAX_VALUE, 0);
            }
            case SHORT_TIMER, LONG_TIMER -> {
                long delayNs = workflow.waitKind() == WaitKind.SHORT_TIMER ? takeoverNs / 4 : 5 * takeoverNs / 2;
                table.setTimer(waitingStep, delayNs);
                context.truth().noteWait(waitingStep, Long.MAX_VALUE, delayNs);
                context.log().recordEvent(workflow.group(), new TimerDeclared(workflow.index(), delayNs));
            }
            case TICK -> {
                long periodNs = context.random().drawNs(takeoverNs / 2, 2 * takeoverNs);
                RunHistory.streamSteps(workflow).forEach(step -> {
                    long dueNs = context.getTimeNs() + (step - workflow.firstStep()) * periodNs;
                    table.setDueTime(step, dueNs);
                    context.truth().noteWait(step, dueNs, 0);
                });
                long firstTickNs = context.log().readClockNs(workflow.group());
                context.log()
                        .recordEvent(workflow.group(), new ScheduleDeclared(workflow.index(), firstTickNs, periodNs));
            }
        }
    }

    private void sendSignal() {
        int step = workflow.firstStep() + Steps.WAITING_INDEX;
        int host = drawHost();
        context.truth().noteWait(step, context.getTimeNs(), 0);
        context.log().recordEvent(workflow.group(), new SignalSent(workflow.index(), host));
        callHost(
                host,
                "signal",
                table -> {
                    table.setDueTime(step, 0);
                    return true;
                },
                _ -> {});
    }

    private void submitWorkflow(Runnable onSubmitted) {
        context.log().recordEvent(workflow.group(), new WorkflowSubmitted(workflow.index(), workflow.host()));
        callHost(
                workflow.host(),
                "submit",
                table -> {
                    table.submitWorkflow(workflow);
                    return true;
                },
                _ -> onSubmitted.run());
    }

    /** Races up to three executors, again and again until one round after the completion. */
    private void dispatchStep() {
        for (int count = context.random().drawInteger(1, 3); count > 0; count--) {
            int index = drawHost();
            int dispatch = dispatchNumbers.getAsInt();
            context.log().recordEvent(workflow.group(), new Dispatched(workflow.firstStep(), dispatch, index, -1));
            if (hosts.get(index).acceptsRequests()) {
                Worker worker = hosts.get(index).getWorker();
                context.sendMessage(
                        () -> worker.process.runAction(() -> worker.acceptDispatch(workflow.firstStep(), dispatch)));
            }
        }
        if (!isComplete) {
            context.loop().scheduleAction(dispatchIntervalNs, this::dispatchStep);
        }
    }

    private void pollStatus() {
        Consumer<Optional<List<Integer>>> onStatus = completion -> completion.ifPresentOrElse(
                abandonedSteps -> {
                    isComplete = true;
                    RunHistory.streamSteps(workflow).forEach(context.truth()::noteReportedCompletion);
                    context.log()
                            .recordEvent(
                                    workflow.group(),
                                    workflow.isSchedule()
                                            ? new ScheduleDeleted(workflow.index())
                                            : new WorkflowCompleted(workflow.index(), abandonedSteps));
                },
                this::pollStatus);
        context.loop()
                .scheduleAction(
                        statusIntervalNs,
                        () -> callHost(drawHost(), "status", table -> table.readCompletion(workflow), onStatus));
    }

    /** Has a host run {@code transaction}, and tries other hosts until one has answered in time. */
    private <T> void callHost(int index, String shape, Function<StepTable, T> transaction, Consumer<T> onResponse) {
        Runnable retry = () -> context.loop()
                .scheduleAction(
                        context.random().drawDelayNs(20, 200),
                        () -> callHost(drawHost(), shape, transaction, onResponse));
        if (!hosts.get(index).acceptsRequests()) {
            retry.run();
            return;
        }
        Worker worker = hosts.get(index).getWorker();
        var call = new HostCall(worker.process, shape.equals("status"));
        context.loop().scheduleAction(REQUEST_TIMEOUT_NS, () -> call.finishCall(retry));
        worker.process.addExitListener(() -> call.finishCall(retry));
        worker.process.runAction(() -> worker.store.forwardRequest(
                shape,
                workflow.firstStep(),
                () -> {
                    worker.process.noteWorkflowId(workflow.index());
                    return transaction.apply(worker.table);
                },
                result -> context.sendMessage(() -> call.finishCall(() -> onResponse.accept(result))),
                () -> call.finishCall(retry)));
    }

    private int drawHost() {
        return Workload.drawHost(context.random(), workflow.group());
    }

    private final class HostCall {
        private final HostProcess process;
        private final boolean isStatusRequest;
        private final long startNs = context.getTimeNs();
        private boolean isFinished;

        HostCall(HostProcess process, boolean isStatusRequest) {
            this.process = process;
            this.isStatusRequest = isStatusRequest;
        }

        /** Runs {@code action} unless the call has already finished. */
        void finishCall(Runnable action) {
            if (isFinished) {
                return;
            }
            isFinished = true;
            long durationNs = context.getTimeNs() - startNs;
            if (isStatusRequest
                    && durationNs >= context.plan().getServiceDelayThreshold().toNanos()) {
                context.recordHostEvent(process.sender, new StatusDelayed(process.sender, durationNs));
            }
            action.run();
        }
    }
}
