package dev.effectcert.experiment.workload;

import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.Breakpoint;
import dev.effectcert.experiment.workflow.BurstLimiter;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Scenario;
import dev.effectcert.plan.ScenarioHold;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.proxy.monitor.RequestProfile;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Forces the interleaving of one {@link Scenario}, on the calling thread. */
final class ScenarioScript {
    private final RunComponents components;
    private final Scenario scenario;
    private final ScenarioActions actions;
    private final BurstLimiter restarts;
    private final Plan plan;
    private final Timings timings;

    private Optional<RequestProfile> profile = Optional.empty();

    ScenarioScript(RunComponents components, Scenario scenario, BurstLimiter restarts) {
        this.components = components;
        this.scenario = scenario;
        this.restarts = restarts;
        actions = new ScenarioActions(components, scenario);
        plan = components.context().plan();
        timings = plan.getManifest().timings();
    }

    void runScenario() {
        Optional<Breakpoint> anchor = switch (scenario.kind()) {
            case FAULT -> runFault(getFault());
            case SLOW_STEP -> profileAtGate(_ -> actions.applyHold(ScenarioHold.createForLiveOwner(timings)));
            case STALE_OWNER -> runAtGate(this::resumeStaleOwner);
            case RIVAL_RESTART -> profileAtGate(this::restartRival);
            case REPEATED_SUBMISSION -> runRepeatedSubmission();
            case PARALLEL_BRANCHES -> runParallelBranches();
            case SERVICE_RESTART, BRANCH_CRASH, SUCCESSOR_CRASH, RESUBMISSION_AFTER_RESTART ->
                throw new IllegalArgumentException("scenario kind " + scenario.kind() + " runs in JointCrash");
        };
        if (anchor.isPresent()) {
            actions.finishWorkflow();
        }
        profile.ifPresent(RequestProfile::recordProfile);
    }

    private Fault getFault() {
        return Objects.requireNonNull(scenario.fault());
    }

    private Optional<Breakpoint> runAtGate(Consumer<Breakpoint> action) {
        Optional<Breakpoint> gate = actions.runToAnchor(Anchor.AFTER_CLAIM);
        gate.ifPresent(action.andThen(Breakpoint::releaseRequest));
        return gate;
    }

    /** An owner that is held under no fault is the control that tells its long polls from its other requests. */
    private Optional<Breakpoint> profileAtGate(Consumer<Breakpoint> action) {
        return runAtGate(gate -> {
            profile = Optional.of(
                    components.workflows().startProfile(gate.getSender().host(), scenario.step()));
            action.accept(gate);
            profile.ifPresent(RequestProfile::endHold);
        });
    }

    private void resumeStaleOwner(Breakpoint gate) {
        // After a reset, a successor can send at once.
        Breakpoint delivery = components.breakpoints().addBreakpoint(Anchor.EFFECT_STORED, scenario.step());
        components.faults().injectFault(getFault(), gate).ifPresent(displacement -> {
            if (getFault().kind() == Fault.Kind.PAUSE) {
                gate.releaseRequest();
            }
            CompletableFuture<?> contention = actions.startContention(delivery);
            var _ = delivery.awaitHit();
            gate.releaseRequest();
            displacement.healFault(() -> {
                // This stays far below the successor's ackTimeout, so it can excuse no further execution.
                Waits.sleepFor(plan.getSettleTime());
                delivery.releaseRequest();
            });
            Waits.awaitResult(contention);
        });
        delivery.releaseRequest();
    }

    private void restartRival(Breakpoint gate) {
        components.faults().injectFault(getFault(), gate).ifPresent(this::healFault);
        actions.applyHold(ScenarioHold.createForRestart(plan));
    }

    private Optional<Breakpoint> runRepeatedSubmission() {
        actions.submitToBothHosts();
        Optional<Breakpoint> gate = runAtGate(_ -> {
            actions.submitToBothHosts();
            actions.awaitRivalAtClaim();
            actions.contendForStep(plan.getSettleTime());
        });
        if (gate.isPresent() && actions.awaitCompletion(timings.recoveryDeadline())) {
            // A workflow that the submission has reset awaits a dispatch, like a new one.
            actions.submitToBothHosts();
            actions.contendForStep(plan.getSettleTime());
        }
        return gate;
    }

    private Optional<Breakpoint> runParallelBranches() {
        Optional<Breakpoint> gate = actions.runToSiblingAck();
        gate.ifPresent(breakpoint -> {
            Waits.sleepFor(plan.getSettleTime());
            breakpoint.releaseRequest();
        });
        return gate;
    }

    private Optional<Breakpoint> runFault(Fault fault) {
        if (fault.kind() == Fault.Kind.WITHHELD_ACK) {
            components.breakpoints().addSingleAttemptBreakpoint(scenario.step());
        }
        CompletableFuture<Boolean> claimEntryRelease = new CompletableFuture<>();
        Optional<Breakpoint> anchor = switch (fault.anchor()) {
            case CLAIM_ENTRY -> actions.runToClaimEntry(claimEntryRelease);
            // The injector releases the ack.
            case AFTER_ACK -> actions.runToAnchor(Anchor.EFFECT_STORED);
            default -> actions.runToAnchor(fault.anchor());
        };
        Runnable releaseOwner = () -> {
            claimEntryRelease.complete(true);
            anchor.ifPresent(Breakpoint::releaseRequest);
        };
        anchor.flatMap(breakpoint -> components.faults().injectFault(fault, breakpoint))
                .ifPresent(active -> {
                    holdFault(fault, active, anchor.orElseThrow(), releaseOwner);
                    healFault(active);
                });
        releaseOwner.run();
        return anchor;
    }

    private void healFault(ActiveFault active) {
        if (getFault().kind().endsProcess()) {
            restarts.runTask(active::healFault);
        } else {
            active.healFault();
        }
    }

    private void holdFault(Fault fault, ActiveFault active, Breakpoint anchor, Runnable releaseOwner) {
        ScenarioHold hold = ScenarioHold.createForFault(plan, fault);
        long startNs = System.nanoTime();
        switch (fault.kind()) {
            case WITHHELD_ACK -> {
                actions.applyHold(hold);
                // If ackTimeout is understated, closing the connection now would bypass the engine's timeout path.
                if (anchor.isSenderWaiting()) {
                    actions.applyHold(
                            new ScenarioHold(timings.recoveryDeadline(), hold.isContended(), true),
                            () -> !anchor.isSenderWaiting());
                }
            }
            case STOP -> {
                // A stop is confirmed by the exit of its target.
                actions.applyHold(
                        hold, () -> fault.anchor() == Anchor.AFTER_CLAIM && active.awaitConfirmation(Duration.ZERO));
                if (fault.anchor() == Anchor.EFFECT_STORED && anchor.isSenderWaiting()) {
                    extendPastTimeouts(startNs);
                }
                releaseOwner.run();
                if (timings.takeoverTimeout() != null) {
                    actions.contendForStep(timings.recoveryDeadline());
                }
            }
            case LOST_REPLY -> {
                releaseOwner.run();
                // A rival that claimed first would leave the owner no commit whose reply could be lost.
                actions.awaitConfirmation(active);
                actions.applyHold(hold);
            }
            case RESET -> {
                // An owner at the gate stays there, and so continues after its successor. An ack would time out.
                if (fault.anchor() != Anchor.AFTER_CLAIM) {
                    releaseOwner.run();
                }
                actions.applyHold(hold);
            }
            case CRASH -> {
                releaseOwner.run();
                actions.applyHold(hold);
            }
            case PAUSE, PARTITION -> {
                releaseOwner.run();
                actions.applyHold(hold);
                extendPastTimeouts(startNs);
            }
        }
    }

    private void extendPastTimeouts(long holdStartNs) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - holdStartNs);
        Waits.sleepFor(ScenarioHold.extendPastTimeouts(plan, elapsed).minus(elapsed));
    }
}
