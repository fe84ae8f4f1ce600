package dev.effectcert.experiment.workload;

import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.Breakpoint;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.ScenarioHold;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One scenario's part in each stage of a {@link JointCrash}, which calls one method at a time. */
final class JointCrashScript {
    private static final int DISPATCHES_PER_SETTLE_TIME = 3;

    private final RunComponents components;
    private final Scenario scenario;
    private final ScenarioActions actions;
    private final Plan plan;
    private final Timings timings;
    private @Nullable Breakpoint anchor;
    private @Nullable Breakpoint successorAnchor;
    private @Nullable ActiveFault activeFault;

    JointCrashScript(RunComponents components, Scenario scenario) {
        this.components = components;
        this.scenario = scenario;
        actions = new ScenarioActions(components, scenario);
        plan = components.context().plan();
        timings = plan.getManifest().timings();
    }

    Scenario.Kind getKind() {
        return scenario.kind();
    }

    void runToAnchor() {
        Fault successorFault = scenario.successorFault();
        if (successorFault != null) {
            successorAnchor = components.breakpoints().addSuccessorBreakpoint(successorFault.anchor(), scenario.step());
        }
        Optional<Breakpoint> hit = getKind() == Scenario.Kind.BRANCH_CRASH
                ? actions.runToSiblingAck()
                : actions.runToAnchor(getFault().anchor());
        anchor = hit.orElse(null);
        if (anchor == null) {
            Optional.ofNullable(successorAnchor).ifPresent(Breakpoint::releaseRequest);
        }
    }

    void completeWorkflow() {
        actions.submitToBothHosts();
        actions.runToAnchor(Fault.Anchor.AFTER_CLAIM).ifPresent(gate -> {
            gate.releaseRequest();
            actions.finishWorkflow();
            actions.submitToBothHosts();
        });
        // The completion must be on record before the services crash.
        actions.awaitCompletion(Duration.ZERO);
    }

    void injectFault() {
        if (anchor != null) {
            activeFault = components.faults().injectFault(getFault(), anchor).orElse(null);
        }
    }

    void releaseAnchor() {
        if (anchor != null) {
            anchor.releaseRequest();
        }
    }

    void healFault() {
        if (activeFault != null) {
            activeFault.healFault();
            activeFault = null;
        }
    }

    void recoverWorkflow() {
        if (getKind() == Scenario.Kind.RESUBMISSION_AFTER_RESTART) {
            // A store that lost the completion needs only a dispatch. One that lost the workflow needs a start too.
            repeatDispatch();
            actions.submitUntilAccepted();
            repeatDispatch();
        }
        if (anchor == null) {
            return;
        }
        if (getKind() == Scenario.Kind.SERVICE_RESTART) {
            actions.applyHold(ScenarioHold.createForRestart(plan));
            anchor.releaseRequest();
        } else if (successorAnchor != null) {
            crashSuccessor(successorAnchor);
        } else if (timings.takeoverTimeout() != null) {
            actions.contendForStep(timings.recoveryDeadline());
        }
        healFault();
        actions.finishWorkflow();
    }

    /** The first claims after a restart of the services can fail on connections that the crash closed. */
    private void repeatDispatch() {
        for (int index = 0; index < DISPATCHES_PER_SETTLE_TIME; index++) {
            actions.dispatchStep(scenario.owner());
            actions.dispatchStep(scenario.rival());
            Waits.sleepFor(plan.getSettleTime().dividedBy(DISPATCHES_PER_SETTLE_TIME));
        }
    }

    private void crashSuccessor(Breakpoint delivery) {
        if (timings.takeoverTimeout() == null) {
            // The successor is the owner's next incarnation.
            healFault();
        }
        CompletableFuture<?> contention = actions.startContention(delivery);
        Fault fault = Objects.requireNonNull(scenario.successorFault());
        Optional<ActiveFault> crash =
                delivery.awaitHit().flatMap(_ -> components.faults().injectFault(fault, delivery));
        delivery.releaseRequest();
        Waits.awaitResult(contention);
        crash.ifPresent(active -> {
            // The successor may be the rival, so the restarted owner contends.
            healFault();
            if (timings.takeoverTimeout() != null) {
                actions.contendForStep(scenario.owner(), timings.recoveryDeadline());
            }
            active.healFault();
        });
    }

    private Fault getFault() {
        return Objects.requireNonNull(scenario.fault());
    }
}
