package dev.effectcert.experiment.check;

import static dev.effectcert.experiment.check.ContractViolationException.requireCondition;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.experiment.workflow.WorkflowFactory;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.supervisor.engine.HostCallException;
import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Creates workflows, calls the hosts and waits for events. The checking thread owns it; races only read workflows. */
final class CheckDriver {
    static final int NO_GATE = -1;
    /** How long a part watches for a request that must not arrive. */
    static final Duration OBSERVATION_TIME = Duration.ofMillis(500);

    static final String PAYLOAD = "equal-payload";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final CheckDeployment deployment;
    private final EventLog log;
    private final StepTokens tokens;
    private final Duration timeout;
    private final List<TestWorkflow> workflows = new CopyOnWriteArrayList<>();
    private int stepCount;
    private long earlierRefusalCount;

    interface HostCall<T> {
        T callHost(HostClient client) throws HostCallException;
    }

    interface HostRequest {
        void sendRequest(HostClient client) throws HostCallException;
    }

    CheckDriver(CheckDeployment deployment, EventLog log) {
        this.deployment = deployment;
        this.log = log;
        tokens = deployment.getContext().share().stepTokens();
        timeout = deployment.getContext().plan().getProgressTimeout();
    }

    /** Creates a workflow with one step for each entry of {@code dependencies}. */
    TestWorkflow createWorkflow(List<List<Integer>> dependencies, int gatedIndex, boolean awaitsDispatch) {
        return createWorkflow(
                dependencies.size(),
                (index, token) -> new Step(token, PAYLOAD, dependencies.get(index), index == gatedIndex),
                awaitsDispatch);
    }

    /** {@code stepFactory} takes the index and the token of a step. */
    TestWorkflow createWorkflow(int length, BiFunction<Integer, String, Step> stepFactory, boolean awaitsDispatch) {
        int firstStep = stepCount;
        stepCount += length;
        List<Step> steps = IntStream.range(0, length)
                .mapToObj(index -> stepFactory.apply(index, tokens.mintToken(firstStep + index)))
                .toList();
        int index = workflows.size();
        workflows.add(new TestWorkflow(
                index, firstStep, new Workflow(WorkflowFactory.formatWorkflowId(index), awaitsDispatch, steps)));
        return workflows.getLast();
    }

    /** Creates a workflow of two steps, the second of which depends on the first. */
    TestWorkflow createSequence(int gatedIndex, boolean awaitsDispatch) {
        return createWorkflow(List.of(List.of(), List.of(0)), gatedIndex, awaitsDispatch);
    }

    TestWorkflow getWorkflow(int index) {
        return workflows.get(index);
    }

    void startWorkflow(int host, TestWorkflow workflow) {
        sendRequest(
                host,
                "Respond with 2xx once the workflow is durable, also if its workflowId exists.",
                client -> client.startWorkflow(workflow.definition()));
    }

    /** Repeats {@code request} until it succeeds. On timeout, the violation's message ends with {@code advice}. */
    void sendRequest(int host, String advice, HostRequest request) {
        retryCall(host, advice, client -> {
            request.sendRequest(client);
            return true;
        });
    }

    boolean isCompleted(int host, TestWorkflow workflow) {
        return retryCall(
                        host,
                        "Respond with {\"completed\": BOOLEAN} for every started workflow, on every host and after restarts.",
                        client -> client.getStatus(workflow.getId(), workflow.getStepCount()))
                .completed();
    }

    void awaitCompletion(int host, TestWorkflow workflow) {
        waitUntil(
                () -> isCompleted(host, workflow),
                "Host %d did not report %s completed".formatted(host, workflow.getId()),
                "Run every step, and report \"completed\": true after the last.");
    }

    void awaitEffects(TestWorkflow workflow) {
        for (int index = 0; index < workflow.getStepCount(); index++) {
            int step = workflow.firstStep() + index;
            waitUntil(
                    () -> !listAttempts(step).isEmpty(),
                    "Step %d of %s delivered no effect".formatted(index, workflow.getId()),
                    "Make each step's body post its effect to /v1/effects on the gateway, even if its payload equals another's.");
        }
    }

    List<Attempt> listAttempts(int step) {
        return log.streamEvents(Attempt.class)
                .filter(attempt -> attempt.step() == step)
                .toList();
    }

    List<Attempt> listAttempts(TestWorkflow workflow) {
        return log.streamEvents(Attempt.class)
                .filter(attempt -> workflow.containsStep(attempt.step()))
                .toList();
    }

    boolean hasRepeat(TestWorkflow workflow) {
        List<Attempt> attempts = listAttempts(workflow);
        return attempts.stream()
                        .map(attempt -> List.of(attempt.step(), attempt.deliveryId(), attempt.executionId()))
                        .distinct()
                        .count()
                > attempts.stream().map(Attempt::step).distinct().count();
    }

    /** On timeout, the violation's message consists of {@code problem}, the timeout and {@code advice}. */
    void waitUntil(BooleanSupplier condition, String problem, String advice) {
        requireCondition(
                pollUntil(condition, timeout),
                "%s within %s. %s".formatted(problem, Durations.format(timeout), advice));
    }

    /** Returns whether {@code condition} became true within {@code pollTimeout}. */
    boolean pollUntil(BooleanSupplier condition, Duration pollTimeout) {
        Deadline deadline = Deadline.fromTimeout(pollTimeout);
        while (!condition.getAsBoolean()) {
            requireNoRefusal();
            if (deadline.hasPassed()) {
                return false;
            }
            Waits.sleepFor(POLL_INTERVAL);
        }
        return true;
    }

    /** Reports the first request that the gateway has refused since the previous call. */
    void requireNoRefusal() {
        List<InvalidRequest> refusals =
                log.streamEvents(InvalidRequest.class).skip(earlierRefusalCount).toList();
        earlierRefusalCount += refusals.size();
        if (!refusals.isEmpty()) {
            InvalidRequest first = refusals.getFirst();
            throw new ContractViolationException("The gateway refused a request to %s: %s. Its body began with: %s"
                    .formatted(first.path(), first.problem(), first.bodyPrefix()));
        }
    }

    /** Repeats a failed call until the timeout, as a run does. */
    private <T> T retryCall(int host, String advice, HostCall<T> call) {
        Deadline deadline = Deadline.fromTimeout(timeout);
        while (true) {
            try {
                return call.callHost(deployment.getClient(host));
            } catch (HostCallException e) {
                requireCondition(!deadline.hasPassed(), "Host %d: %s. %s".formatted(host, e.getMessage(), advice));
                Waits.sleepFor(POLL_INTERVAL);
            }
        }
    }
}
