package dev.effectcert.experiment.check;

import static dev.effectcert.experiment.check.CheckDriver.NO_GATE;
import static dev.effectcert.experiment.check.ContractViolationException.requireCondition;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.supervisor.engine.HostCallException;
import dev.effectcert.supervisor.task.Waits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Checks start, effects, status and restarts on two workflows, one started on each host. The checking thread owns it. */
final class WorkflowChecks {
    private static final int NOT_FOUND = 404;

    private final CheckDeployment deployment;
    private final CheckDriver driver;
    private final List<TestWorkflow> workflows;

    WorkflowChecks(CheckDeployment deployment, CheckDriver driver) {
        this.deployment = deployment;
        this.driver = driver;
        workflows = List.of(driver.createSequence(NO_GATE, false), driver.createSequence(NO_GATE, false));
    }

    void checkUnknownStatus() {
        String advice = ". Respond with 404 for a workflowId that was never started.";
        try {
            deployment
                    .getClient(0)
                    .getStatus(driver.createSequence(NO_GATE, false).getId(), 0);
            throw new ContractViolationException("Host 0 returned a status for an unknown workflow" + advice);
        } catch (HostCallException e) {
            requireCondition(e.getStatus() == NOT_FOUND, "Host 0: " + e.getMessage() + advice);
        }
    }

    void checkStart() {
        CheckDeployment.HOSTS.forEach(host -> driver.startWorkflow(host, workflows.get(host)));
    }

    void checkEffects() {
        for (TestWorkflow workflow : workflows) {
            driver.awaitEffects(workflow);
            for (Attempt attempt : driver.listAttempts(workflow)) {
                requireCondition(
                        attempt.payload().equals(CheckDriver.PAYLOAD),
                        "An effect has the payload \"%s\" instead of \"%s\". Send the step's payload unchanged."
                                .formatted(attempt.payload(), CheckDriver.PAYLOAD));
            }
        }
    }

    void checkEffectIds() {
        requireDistinctIds("logicalId", Attempt::logicalId, "Derive it from both the workflowId and the step's index.");
        requireDistinctIds("deliveryId", Attempt::deliveryId, "Make it unique across steps, hosts and restarts.");
        requireDistinctIds("executionId", Attempt::executionId, "Generate a random one each time a step's body runs.");
    }

    void checkStatus() {
        for (TestWorkflow workflow : workflows) {
            CheckDeployment.HOSTS.forEach(host -> driver.awaitCompletion(host, workflow));
        }
    }

    void checkIdempotentStart() {
        TestWorkflow workflow = driver.createSequence(NO_GATE, false);
        // The first round starts a running workflow again, and the second a completed one.
        for (int round = 0; round < 2; round++) {
            CheckDeployment.HOSTS.forEach(host -> driver.startWorkflow(host, workflow));
            driver.awaitCompletion(1, workflow);
        }
        runNewWorkflows();
        Waits.sleepFor(CheckDriver.OBSERVATION_TIME);
        requireCondition(
                !driver.hasRepeat(workflow),
                "A step ran twice after its workflow was started repeatedly. Make starting an existing workflowId change nothing.");
    }

    void checkRestart(Runnable restart) {
        restart.run();
        for (int host : CheckDeployment.HOSTS) {
            driver.waitUntil(
                    () -> driver.isCompleted(host, workflows.get(host)),
                    "After SIGKILL and a restart, host " + host + " did not report a completed workflow as completed",
                    "Make completion durable before reporting it.");
        }
        runNewWorkflows();
        requireCondition(
                workflows.stream().noneMatch(driver::hasRepeat),
                "A step of a completed workflow has run twice. Make completion durable, and recover only incomplete steps.");
    }

    private void runNewWorkflows() {
        for (int host : CheckDeployment.HOSTS) {
            TestWorkflow workflow = driver.createSequence(NO_GATE, false);
            driver.startWorkflow(host, workflow);
            driver.awaitEffects(workflow);
            driver.awaitCompletion(host, workflow);
        }
    }

    private void requireDistinctIds(String field, Function<Attempt, String> idExtractor, String advice) {
        Map<String, Integer> stepsById = new HashMap<>();
        for (TestWorkflow workflow : workflows) {
            for (Attempt attempt : driver.listAttempts(workflow)) {
                String id = idExtractor.apply(attempt);
                requireCondition(
                        stepsById.computeIfAbsent(id, _ -> attempt.step()) == attempt.step(),
                        "Two steps have the %s \"%s\". %s".formatted(field, id, advice));
            }
        }
    }
}
