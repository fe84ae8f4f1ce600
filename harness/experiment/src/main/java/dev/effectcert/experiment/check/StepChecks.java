package dev.effectcert.experiment.check;

import static dev.effectcert.experiment.check.ContractViolationException.requireCondition;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.supervisor.task.Waits;
import java.util.Collections;
import java.util.List;

/** Checks how a step behaves while the gateway withholds its ack or holds its gate. */
record StepChecks(Plan plan, CheckDriver driver, CheckHooks hooks) {
    void checkRetry() {
        Guarantee guarantee = plan.getManifest().guarantee();
        TestWorkflow workflow = driver.createSequence(CheckDriver.NO_GATE, false);
        int step = workflow.firstStep();
        hooks.withholdNextAck(step);
        driver.startWorkflow(0, workflow);
        driver.waitUntil(
                () -> driver.listAttempts(step).size() > 1
                        || (guarantee == Guarantee.AT_MOST_ONCE && driver.isCompleted(0, workflow)),
                "The gateway closed a connection without an ack, and the effect was not sent again",
                "Retry an attempt that got no response.");
        driver.awaitCompletion(0, workflow);
        List<Attempt> attempts = driver.listAttempts(step);
        for (Attempt retry : attempts) {
            Attempt first = attempts.getFirst();
            requireSameId("logicalId", first.logicalId(), retry.logicalId());
            // After a failed attempt, effectively-once allows the body to run again under the same logicalId.
            if (guarantee != Guarantee.EFFECTIVELY_ONCE || first.executionId().equals(retry.executionId())) {
                requireSameId("deliveryId", first.deliveryId(), retry.deliveryId());
                requireSameId("executionId", first.executionId(), retry.executionId());
            }
        }
    }

    void checkGate() {
        TestWorkflow workflow = driver.createSequence(0, false);
        int step = workflow.firstStep();
        driver.startWorkflow(0, workflow);
        String advice =
                "Make the body of a gated step post to /v1/gate-entries, and wait for the response before the effect.";
        try {
            driver.waitUntil(
                    () -> !hooks.listGateEntries(step).isEmpty()
                            || !driver.listAttempts(step).isEmpty(),
                    "A gated step did not enter its gate",
                    advice);
            // The stall threshold is well within the engine's lease.
            Waits.sleepFor(Collections.min(List.of(CheckDriver.OBSERVATION_TIME, plan.getStallThreshold())));
            requireCondition(
                    driver.listAttempts(step).isEmpty(),
                    "A gated step delivered its effect before its gate opened. " + advice);
            requireCondition(
                    driver.listAttempts(step + 1).isEmpty(),
                    "Step 1 ran while step 0 was at its gate. Run a step only after the steps in its dependsOn.");
            requireCondition(
                    !driver.isCompleted(0, workflow),
                    "The workflow was reported completed while step 0 was at its gate. Report it only after the last step.");
        } finally {
            hooks.openGate(step);
        }
        driver.awaitEffects(workflow);
        GateEntered entry = hooks.listGateEntries(step).getFirst();
        requireCondition(
                driver.listAttempts(step).stream()
                        .anyMatch(attempt -> attempt.executionId().equals(entry.executionId())),
                "The effect does not have the executionId \"%s\" of its gate entry. Use one executionId for both."
                        .formatted(entry.executionId()));
        driver.awaitCompletion(0, workflow);
    }

    /** Makes a body run twice, by crashing the hosts while it waits at its gate. */
    void checkExecutionId(Runnable restartHosts) {
        TestWorkflow workflow = driver.createSequence(0, false);
        int step = workflow.firstStep();
        driver.startWorkflow(0, workflow);
        try {
            driver.waitUntil(
                    () -> !hooks.listGateEntries(step).isEmpty(),
                    "A gated step did not enter its gate",
                    "Make the body of every gated step post to /v1/gate-entries.");
            restartHosts.run();
        } finally {
            hooks.openGate(step);
        }
        driver.waitUntil(
                () -> driver.isCompleted(0, workflow),
                "After SIGKILL and a restart, a workflow whose step was at its gate did not complete",
                "Resume or abandon an interrupted step within recoveryDeadline.");
        List<GateEntered> entries = hooks.listGateEntries(step);
        GateEntered first = entries.getFirst();
        requireCondition(
                entries.stream()
                        .noneMatch(entry -> entry.executionId().equals(first.executionId())
                                && !entry.sender().equals(first.sender())),
                "After a crash, the body ran again with the same executionId \"%s\", so a run would be blocked as execution-id-reused. Generate a random one each time a step's body runs."
                        .formatted(first.executionId()));
    }

    void checkParallelBranches() {
        TestWorkflow workflow =
                driver.createWorkflow(List.of(List.of(), List.of(0), List.of(0), List.of(1, 2)), 1, false);
        int gatedStep = workflow.firstStep() + 1;
        driver.startWorkflow(0, workflow);
        try {
            driver.waitUntil(
                    () -> !hooks.listGateEntries(gatedStep).isEmpty()
                            && !driver.listAttempts(gatedStep + 1).isEmpty(),
                    "While step 1 was at its gate, its sibling delivered no effect",
                    "Run steps concurrently once their dependencies are complete, or remove the parallel-branches capability.");
        } finally {
            hooks.openGate(gatedStep);
        }
        driver.awaitEffects(workflow);
        driver.awaitCompletion(0, workflow);
    }

    private static void requireSameId(String field, String firstId, String retryId) {
        requireCondition(
                firstId.equals(retryId),
                "After a failed attempt, the retry changed %s from \"%s\" to \"%s\". Generate the ids once, and resend the same effect."
                        .formatted(field, firstId, retryId));
    }
}
