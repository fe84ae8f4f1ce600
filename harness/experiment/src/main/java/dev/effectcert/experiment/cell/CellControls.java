package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.cell.api.CellWorkflow;
import dev.effectcert.experiment.cell.api.WorkflowSpec;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.proxy.monitor.RequestProfile;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The fault-free workflows of a cell, each held at a gate. They show the judge whether this engine's traffic names its
 * workflows, and which of its requests wait by design, so that a cell can be judged without any other deployment.
 */
final class CellControls implements CellListener {
    // The judge takes a request for a long poll only if it waited in two profiles.
    private static final int WORKFLOW_COUNT = ProcessCell.HOST_COUNT;
    private static final WorkflowSpec SPEC = new WorkflowSpec(2, false, false, List.of(0), 0);
    private static final Duration MAX_HOLD = Duration.ofSeconds(5);

    private record HeldGate(Sender sender, int step, PendingResponse response) {}

    private final Set<Integer> awaitedSteps = new HashSet<>();
    private final List<HeldGate> gates = new ArrayList<>();
    private final CompletableFuture<Boolean> allHeld = new CompletableFuture<>();

    /** Must be the cell's listener. {@code awaitWorkflows} blocks until the submitted workflows have ended. */
    void runControls(CellWorkflows workflows, Deployment deployment, Timings timings, Runnable awaitWorkflows) {
        List<CellWorkflow> controls = declareControls(workflows);
        // A submission or a claim can wait for a lock that a held transaction owns, so their requests are profiled too.
        List<RequestProfile> submissionProfiles = IntStream.range(0, WORKFLOW_COUNT)
                .mapToObj(index -> deployment
                        .getHost(index)
                        .getMonitor()
                        .startProfile(controls.get(index).firstStep()))
                .toList();
        for (int index = 0; index < WORKFLOW_COUNT; index++) {
            workflows.submitWorkflow(controls.get(index), deployment.getHost(index));
        }
        Duration lease = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.recoveryDeadline());
        // Both waits together stay below a lease, and so below a stepTimeout.
        Duration hold = Collections.min(List.of(lease.multipliedBy(2).dividedBy(5), MAX_HOLD));
        Waits.awaitCompletion(allHeld, hold);
        List<HeldGate> heldGates = stopHolding();
        List<RequestProfile> profiles = heldGates.stream()
                .map(gate ->
                        deployment.getHost(gate.sender().host()).getMonitor().startProfile(gate.step()))
                .toList();
        Waits.sleepFor(hold);
        profiles.forEach(RequestProfile::endHold);
        heldGates.forEach(gate -> gate.response().sendResponse());
        awaitWorkflows.run();
        profiles.forEach(RequestProfile::recordProfile);
        submissionProfiles.forEach(RequestProfile::recordProfile);
    }

    @Override
    public synchronized void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        if (!awaitedSteps.remove(step)) {
            response.sendResponse();
            return;
        }
        gates.add(new HeldGate(sender, step, response));
        if (awaitedSteps.isEmpty()) {
            allHeld.complete(true);
        }
    }

    private synchronized List<CellWorkflow> declareControls(CellWorkflows workflows) {
        List<CellWorkflow> controls = new ArrayList<>();
        while (controls.size() < WORKFLOW_COUNT) {
            controls.add(workflows.declareWorkflow(SPEC, PlannedWorkflow.Purpose.CONTROL));
            awaitedSteps.add(controls.getLast().firstStep());
        }
        return controls;
    }

    private synchronized List<HeldGate> stopHolding() {
        awaitedSteps.clear();
        return List.copyOf(gates);
    }
}
