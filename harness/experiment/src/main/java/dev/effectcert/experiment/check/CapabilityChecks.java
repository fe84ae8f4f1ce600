package dev.effectcert.experiment.check;

import static dev.effectcert.experiment.check.ContractViolationException.requireCondition;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.experiment.workflow.TickSchedules;
import dev.effectcert.plan.TickPeriods;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks retries, timers, signals, schedules and child workflows, without faults. */
record CapabilityChecks(Manifest manifest, CheckDriver driver, CheckHooks hooks) {
    /** Experiments fail a body at most this often. */
    private static final int FAILURE_COUNT = 2;

    private static final Duration TIMER_DELAY = Duration.ofMillis(1500);

    /** Maps the name of each declared capability to its check. */
    Map<String, Runnable> listParts() {
        Map<String, Runnable> parts = new LinkedHashMap<>();
        for (Capability capability : manifest.capabilities()) {
            switch (capability) {
                case STEP_RETRIES -> parts.put("step-retries", this::checkStepRetries);
                case TIMERS -> parts.put("timers", this::checkTimer);
                case SIGNALS -> parts.put("signals", this::checkSignals);
                case SCHEDULES -> parts.put("schedules", this::checkSchedule);
                case CHILD_WORKFLOWS -> parts.put("child-workflows", this::checkChildWorkflow);
                default -> {}
            }
        }
        return parts;
    }

    private void checkStepRetries() {
        TestWorkflow workflow = driver.createSequence(1, false);
        int step = workflow.firstStep() + 1;
        hooks.failBodies(step, FAILURE_COUNT);
        driver.startWorkflow(0, workflow);
        driver.waitUntil(
                () -> !driver.listAttempts(step).isEmpty(),
                "The gate failed a step's body up to " + FAILURE_COUNT
                        + " times with status 409, and no retry delivered the effect",
                "Let the engine run a failed step at least 5 times, or remove the step-retries capability.");
        List<String> failedIds = hooks.listGateEntries(step).stream()
                .limit(FAILURE_COUNT)
                .map(GateEntered::executionId)
                .toList();
        requireCondition(
                driver.listAttempts(step).stream().noneMatch(attempt -> failedIds.contains(attempt.executionId())),
                "An effect has the executionId of a body that the gate failed with status 409. End that body with an error, and give the retry a new executionId.");
        finishWorkflow(workflow, "Retry only the step that failed.");
    }

    private void checkTimer() {
        TestWorkflow workflow = createWaitingWorkflow((int) TIMER_DELAY.toMillis(), false);
        Deadline earliestDueTime = Deadline.fromTimeout(TIMER_DELAY);
        hooks.openGate(workflow.firstStep());
        driver.startWorkflow(0, workflow);
        String advice = "Run a step delayMs after its dependencies have completed.";
        driver.waitUntil(() -> hasSecondEffect(workflow), "A step with delayMs delivered no effect", advice);
        requireCondition(earliestDueTime.hasPassed(), "A step ran before its delayMs had passed. " + advice);
        finishWorkflow(workflow, "Fire each timer once.");
    }

    private void checkSignals() {
        TestWorkflow waiting = createWaitingWorkflow(0, true);
        hooks.openGate(waiting.firstStep());
        driver.startWorkflow(0, waiting);

        TestWorkflow early = createWaitingWorkflow(0, true);
        try {
            driver.startWorkflow(0, early);
            sendSignal(1, early);
        } finally {
            hooks.openGate(early.firstStep());
        }
        driver.waitUntil(
                () -> hasSecondEffect(early),
                "A signal arrived before its step waited, and the step delivered no effect",
                "Store a signal until its step needs it.");

        Waits.sleepFor(CheckDriver.OBSERVATION_TIME);
        String advice = "Run a step with awaitsSignal once its own signal has arrived.";
        requireCondition(!hasSecondEffect(waiting), "A step ran before its signal. " + advice);
        sendSignal(1, waiting);
        sendSignal(0, waiting);
        driver.waitUntil(() -> hasSecondEffect(waiting), "After its signal, a step delivered no effect", advice);
        driver.awaitCompletion(0, early);
        sendSignal(0, early);
        finishWorkflow(waiting, "Ignore a repeated signal.");
    }

    private void checkSchedule() {
        Timings timings = manifest.timings();
        TestWorkflow ticks = driver.createWorkflow(
                TickPeriods.chooseTickCount(timings),
                (_, token) -> new Step(token, CheckDriver.PAYLOAD, List.of(), false),
                false);
        RecurringSchedule schedule = TickSchedules.createSchedule(
                ticks.definition(), TickPeriods.choosePeriod(timings), /* timeZone= */ null, Instant.now());
        for (int host : CheckDeployment.HOSTS) {
            driver.sendRequest(
                    host,
                    "Respond with 2xx once the schedule is durable, also if its scheduleId exists.",
                    client -> client.createSchedule(schedule));
        }
        String advice = "At each tick, run the step at index (due time - startEpochMs) / period, on one host.";
        try {
            driver.waitUntil(
                    () -> driver.listAttempts(ticks).stream()
                                    .map(Attempt::step)
                                    .distinct()
                                    .count()
                            > 1,
                    "A schedule did not run two of its steps",
                    advice);
        } finally {
            driver.sendRequest(
                    1,
                    "Respond with 2xx once the schedule is deleted.",
                    client -> client.deleteSchedule(ticks.getId()));
        }
        requireCondition(!driver.hasRepeat(ticks), "A tick ran twice without a fault. " + advice);
        requireCondition(
                driver.listAttempts(ticks).stream()
                                .map(Attempt::logicalId)
                                .distinct()
                                .count()
                        > 1,
                "Two ticks have the same logicalId. Include the tick in it.");
    }

    private void checkChildWorkflow() {
        TestWorkflow workflow = driver.createWorkflow(
                2,
                (index, token) -> index == 0
                        ? new Step(token, CheckDriver.PAYLOAD, List.of(), false)
                        : new Step(token, CheckDriver.PAYLOAD, List.of(0), false, 0, false, /* runsInChild= */ true),
                false);
        driver.startWorkflow(0, workflow);
        driver.waitUntil(
                () -> hasSecondEffect(workflow),
                "A step with runsInChild delivered no effect",
                "Start a child workflow that runs the step, and wait for its completion.");
        finishWorkflow(workflow, "Start each child workflow once.");
    }

    /** Step 0 is gated, and step 1 waits. */
    private TestWorkflow createWaitingWorkflow(int delayMs, boolean awaitsSignal) {
        return driver.createWorkflow(
                2,
                (index, token) -> index == 0
                        ? new Step(token, CheckDriver.PAYLOAD, List.of(), true)
                        : new Step(token, CheckDriver.PAYLOAD, List.of(0), false, delayMs, awaitsSignal),
                false);
    }

    private void sendSignal(int host, TestWorkflow workflow) {
        driver.sendRequest(
                host,
                "Respond with 2xx once the signal is durable, also if it is repeated or its workflow is complete.",
                client -> client.sendSignal(new Signal(workflow.getId(), 1)));
    }

    private boolean hasSecondEffect(TestWorkflow workflow) {
        return !driver.listAttempts(workflow.firstStep() + 1).isEmpty();
    }

    private void finishWorkflow(TestWorkflow workflow, String repeatAdvice) {
        driver.awaitCompletion(0, workflow);
        requireCondition(!driver.hasRepeat(workflow), "A step ran twice without a fault. " + repeatAdvice);
    }
}
