package dev.effectcert.experiment.workload;

import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.Breakpoint;
import dev.effectcert.experiment.workflow.WorkflowDriver;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.ScenarioHold;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The blocking operations from which scenarios are composed, bound to one scenario's workflow and hosts. */
final class ScenarioActions {
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(200);
    private static final int DISPATCHES_PER_TAKEOVER_TIMEOUT = 10;
    /** The rival should win against the polls of hosts on other agents, whose requests this agent cannot hold. */
    private static final int SUCCESSOR_DISPATCHES_PER_TAKEOVER_TIMEOUT = 50;

    private final RunComponents components;
    private final WorkflowDriver workflows;
    private final Plan plan;
    private final Scenario scenario;

    ScenarioActions(RunComponents components, Scenario scenario) {
        this.components = components;
        this.scenario = scenario;
        workflows = components.workflows();
        plan = components.context().plan();
    }

    /** Dispatches the step to the owner, and returns the breakpoint at {@code anchor} if an executor hit it. */
    Optional<Breakpoint> runToAnchor(Anchor anchor) {
        return runToAnchor(anchor, () -> components.races().dispatchStep(scenario.workflow(), scenario.owner()));
    }

    private Optional<Breakpoint> runToAnchor(Anchor anchor, Waits.BlockingCall<Boolean> dispatch) {
        Breakpoint breakpoint = components.breakpoints().addBreakpoint(anchor, scenario.step());
        if (workflows.startWorkflow(scenario.workflow()) && retryWhileIncomplete(() -> sendOrDelay(dispatch))) {
            retryWhileIncomplete(() -> breakpoint.awaitHit(STATUS_INTERVAL).isPresent());
        }
        breakpoint.disarmBreakpoint();
        return breakpoint.awaitHit().map(_ -> breakpoint);
    }

    /** Like {@link #runToAnchor}, with the owner held at its claim entry until {@code release} completes. */
    Optional<Breakpoint> runToClaimEntry(CompletableFuture<?> release) {
        return runToAnchor(
                Anchor.CLAIM_ENTRY,
                () -> components.races().dispatchStep(scenario.workflow(), scenario.owner(), sender -> {
                    components.breakpoints().signalAnchor(Anchor.CLAIM_ENTRY, scenario.step(), sender);
                    return release;
                }));
    }

    /** Runs to the gate of a branch, and then waits for the ack of the other branch. */
    Optional<Breakpoint> runToSiblingAck() {
        int sibling = scenario.findSibling(plan).orElseThrow();
        Breakpoint siblingAck = components.breakpoints().addBreakpoint(Anchor.AFTER_ACK, sibling);
        Optional<Breakpoint> gate = runToAnchor(Anchor.AFTER_CLAIM);
        if (gate.isPresent()) {
            // The ack is not seen here if the sibling runs on another agent.
            var _ = siblingAck.awaitHit(plan.getOverrunTime());
        }
        return gate;
    }

    /** Returns the result of {@code attempt}, repeated until it is true, the workflow completes or a timeout ends. */
    private boolean retryWhileIncomplete(BooleanSupplier attempt) {
        Deadline deadline = Deadline.fromTimeout(plan.getProfile().windows().barrierTimeout());
        while (!attempt.getAsBoolean()) {
            if (deadline.hasPassed() || awaitCompletion(Duration.ZERO)) {
                return false;
            }
        }
        return true;
    }

    void awaitConfirmation(ActiveFault fault) {
        retryWhileIncomplete(() -> fault.awaitConfirmation(STATUS_INTERVAL));
    }

    /** Dispatches the step to the rival, at least once, until the workflow completes or {@code timeout} ends. */
    void contendForStep(Duration timeout) {
        contendForStep(scenario.rival(), timeout);
    }

    void contendForStep(int host, Duration timeout) {
        repeatDispatch(host, DISPATCHES_PER_TAKEOVER_TIMEOUT, timeout, () -> false);
    }

    private void repeatDispatch(
            int host, int dispatchesPerTakeoverTimeout, Duration timeout, BooleanSupplier stopCondition) {
        Duration takeoverTimeout =
                Objects.requireNonNullElse(plan.getManifest().timings().takeoverTimeout(), plan.getOverrunTime());
        Duration interval = takeoverTimeout.dividedBy(dispatchesPerTakeoverTimeout);
        Deadline deadline = Deadline.fromTimeout(timeout);
        do {
            dispatchStep(host);
        } while (!awaitCompletion(deadline.limitTimeout(interval))
                && !deadline.hasPassed()
                && !stopCondition.getAsBoolean());
    }

    /**
     * Contends until a successor hits {@code delivery}, and disarms it if none does. This uses another thread, so that the
     * caller can act at once, within the successor's {@code ackTimeout}.
     */
    CompletableFuture<?> startContention(Breakpoint delivery) {
        return components.context().tasks().forkTask(() -> {
            repeatDispatch(
                    scenario.rival(),
                    SUCCESSOR_DISPATCHES_PER_TAKEOVER_TIMEOUT,
                    plan.getManifest().timings().recoveryDeadline(),
                    () -> delivery.awaitHit(Duration.ZERO).isPresent());
            delivery.disarmBreakpoint();
        });
    }

    /** Dispatches the step to the rival, and waits until it enters the claim, which a slow host does only later. */
    void awaitRivalAtClaim() {
        CompletableFuture<Boolean> entry = new CompletableFuture<>();
        boolean isDispatched =
                Waits.callBlocking(() -> components.races().dispatchStep(scenario.workflow(), scenario.rival(), _ -> {
                    entry.complete(true);
                    return entry;
                }));
        if (isDispatched) {
            Waits.awaitCompletion(entry, plan.getProfile().windows().barrierTimeout());
        }
    }

    void dispatchStep(int host) {
        Waits.runBlocking(() -> components.races().dispatchStep(scenario.workflow(), host));
    }

    /** Starts and dispatches the workflow without a breakpoint. The healing phase awaits its completion. */
    void startWithoutStaging() {
        if (workflows.startWorkflow(scenario.workflow())) {
            dispatchStep(scenario.owner());
        }
    }

    /** A workflow that is still incomplete after this gets its last chance in the healing phase. */
    void finishWorkflow() {
        if (!awaitCompletion(plan.getSettleTime())) {
            contendForStep(plan.getManifest().timings().recoveryDeadline());
        }
    }

    void applyHold(ScenarioHold hold) {
        applyHold(hold, () -> false);
    }

    /** Waits until {@code hold} is over, or {@code stopCondition} is true. */
    void applyHold(ScenarioHold hold, BooleanSupplier stopCondition) {
        Deadline end = Deadline.fromTimeout(hold.duration());
        if (hold.isContended()) {
            repeatDispatch(scenario.rival(), DISPATCHES_PER_TAKEOVER_TIMEOUT, hold.duration(), stopCondition);
        } else {
            boolean isComplete;
            do {
                isComplete = awaitCompletion(end.limitTimeout(STATUS_INTERVAL));
            } while (!isComplete && !end.hasPassed() && !stopCondition.getAsBoolean());
        }
        if (!hold.endsAtCompletion()) {
            Waits.sleepFor(end.getRemainingTime());
        }
    }

    boolean awaitCompletion(Duration timeout) {
        return workflows.pollCompletion(scenario.workflow(), scenario.rival(), timeout);
    }

    void submitToBothHosts() {
        components
                .context()
                .tasks()
                .runInParallel(
                        List.of(scenario.owner(), scenario.rival()),
                        host -> workflows.submitWorkflow(scenario.workflow(), host));
    }

    /** Submits the workflow until a host accepts it or {@code recoveryDeadline} ends. */
    void submitUntilAccepted() {
        Deadline deadline = Deadline.fromTimeout(plan.getManifest().timings().recoveryDeadline());
        boolean accepted;
        do {
            accepted = sendOrDelay(() -> workflows.submitWorkflow(scenario.workflow(), scenario.rival()));
        } while (!accepted && !deadline.hasPassed());
    }

    private static boolean sendOrDelay(Waits.BlockingCall<Boolean> request) {
        boolean accepted = Waits.callBlocking(request);
        if (!accepted) {
            Waits.sleepFor(STATUS_INTERVAL);
        }
        return accepted;
    }
}
