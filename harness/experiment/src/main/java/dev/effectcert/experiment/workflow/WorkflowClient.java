package dev.effectcert.experiment.workflow;

import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.supervisor.engine.HostCallException;
import java.util.List;
import java.util.Optional;

/** Single requests about workflows, with their records. A request to an unavailable host fails at once. Thread-safe. */
final class WorkflowClient {
    private final RunContext context;
    private final Deployment deployment;
    private final WorkflowFactory factory;
    private final ProgressMonitor progress;
    private final StatusTimer statusTimer;

    private volatile CallListener callListener = (_, _, _) -> {};

    WorkflowClient(RunContext context, Deployment deployment, WorkflowFactory factory, ProgressMonitor progress) {
        this.context = context;
        this.deployment = deployment;
        this.factory = factory;
        this.progress = progress;
        statusTimer =
                new StatusTimer(context.gateway().getRecorder(), context.plan().getServiceDelayThreshold());
    }

    void setCallListener(CallListener listener) {
        callListener = listener;
    }

    /** Returns whether a host accepted the start. A retry is no new submission. */
    boolean sendStart(WorkflowState state, int preferredHost) {
        Optional<Host> host = findHost(state, preferredHost);
        if (host.isEmpty()) {
            return false;
        }
        if (!state.submitted) {
            context.recordEvent(
                    new WorkflowSubmitted(state.workflow.index(), host.get().getIndex()));
            state.submitted = true;
        }
        long startNs = System.nanoTime();
        try {
            host.get().getClient().startWorkflow(factory.createWorkflow(state.workflow.index()));
            noteResponse(host.get(), CallListener.Call.START, state, startNs);
            state.started = true;
            return true;
        } catch (HostCallException e) {
            return noteFailure(state, host.get(), e);
        }
    }

    boolean sendDispatch(WorkflowState state, int hostIndex, String dispatchId) {
        Host host = deployment.getHost(hostIndex);
        if (!host.isAvailable()) {
            return false;
        }
        try {
            host.getClient().sendDispatch(new Dispatch(dispatchId, factory.createWorkflow(state.workflow.index())));
            return true;
        } catch (HostCallException e) {
            return noteFailure(state, host, e);
        }
    }

    /** Returns whether the workflow is complete. */
    boolean pollStatus(WorkflowState state, int preferredHost) {
        Optional<Host> host = findHost(state, preferredHost);
        if (host.isEmpty()) {
            return false;
        }
        PlannedWorkflow workflow = state.workflow;
        long startNs = System.nanoTime();
        WorkflowStatus status;
        Runnable requestEnd = host.get().getMonitor().startRequest();
        try {
            status = statusTimer.measureRequest(
                    host.get().getSender(),
                    () -> host.get()
                            .getClient()
                            .getStatus(WorkflowFactory.formatWorkflowId(workflow.index()), workflow.stepCount()));
        } catch (HostCallException e) {
            return noteFailure(state, host.get(), e);
        } finally {
            requestEnd.run();
        }
        noteResponse(host.get(), CallListener.Call.STATUS, state, startNs);
        if (!status.completed()) {
            state.lastResponse = "the workflow status has completed=false";
        } else if (state.completed.compareAndSet(false, true)) {
            List<Integer> abandonedSteps = status.abandonedSteps().stream()
                    .map(index -> workflow.firstStep() + index)
                    .toList();
            context.recordEvent(new WorkflowCompleted(workflow.index(), abandonedSteps));
            progress.noteCompletion();
        }
        return status.completed();
    }

    /** A host can pass health checks and still fail requests, so each failure moves the workflow on to the next host. */
    Optional<Host> findHost(WorkflowState state, int preferredHost) {
        int failedHost = state.lastFailedHost;
        return deployment.findAvailableHost(failedHost < 0 ? preferredHost : failedHost + 1);
    }

    private void noteResponse(Host host, CallListener.Call call, WorkflowState state, long startNs) {
        if (host.isAvailable()) {
            host.getMonitor().noteTraffic(host.getSender());
            callListener.onCallAnswered(call, state.workflow.stepCount(), System.nanoTime() - startNs);
        }
    }

    private static boolean noteFailure(WorkflowState state, Host host, HostCallException failure) {
        state.lastFailedHost = host.getIndex();
        state.lastResponse = "host " + host.getIndex() + ": " + failure.getMessage();
        return false;
    }
}
