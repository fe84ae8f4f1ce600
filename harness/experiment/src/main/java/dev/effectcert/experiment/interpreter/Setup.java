package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Precondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Establishes the {@link Precondition} of an experiment. Not thread-safe. */
final class Setup {
    private static final int BURST_SIZE = 12;

    private final Experiment experiment;
    private final HoldTimes times;
    private final BackgroundWorkflows background;
    private final int hostCount;
    private final List<Gate> settlingGates = new ArrayList<>();
    private final Stopwatch sinceLatestAttempt;
    private final boolean awaitsOutbox;
    private boolean isComplete;

    Setup(Experiment experiment, boolean isTraced, HoldTimes times, BackgroundWorkflows background, Cell cell) {
        this.experiment = experiment;
        this.times = times;
        this.background = background;
        hostCount = cell.getHostCount();
        sinceLatestAttempt = new Stopwatch(cell.getRecorder());
        List<Injection> injections = experiment.injections();
        awaitsOutbox = experiment.precondition() == Precondition.NONE && needsEmptyOutbox(injections, isTraced);
        isComplete = !awaitsOutbox
                && (injections.isEmpty()
                        || (experiment.precondition() != Precondition.SETTLED_STEP && !awaitsBranches()));
    }

    /** A message's point counts the effects so far, so those after a failed body would race with an asynchronous outbox. */
    private static boolean needsEmptyOutbox(List<Injection> injections, boolean isTraced) {
        return !injections.isEmpty()
                && injections.getFirst().action() == ActionKind.FAIL_BODY
                && injections.getFirst().point().step() > 0
                && (isTraced || injections.getLast().point().kind().isMessage());
    }

    /** Returns whether the first point can be reached. */
    boolean isComplete() {
        return isComplete;
    }

    /** Starts the other workflows one by one, and returns whether the tested one may be submitted. */
    boolean advanceBackground() {
        extendBurst(BURST_SIZE / 2);
        return experiment.precondition() != Precondition.SECOND_WORKFLOW
                || background.occupyEveryHost(times.getExpiryTime());
    }

    /** Must follow the submission of the tested workflow, which is then in the middle of the burst. */
    void finishBurst() {
        extendBurst(BURST_SIZE);
    }

    private void extendBurst(int workflowCount) {
        while (experiment.precondition() == Precondition.BURST && background.getWorkflowCount() < workflowCount) {
            background.submitUnheldWorkflow(background.getWorkflowCount() % hostCount);
        }
    }

    void observeGate(Gate gate) {
        if (!isComplete && (awaitsBranches() || gate.step() == getPointStep())) {
            settlingGates.add(gate);
        }
    }

    void observeAttempt() {
        sinceLatestAttempt.restart();
    }

    /** Returns whether a gate is held only until the steps before it are settled, which can outlast {@code recoveryDeadline}. */
    boolean holdsPastExpiry() {
        return !isComplete
                && experiment.precondition() == Precondition.SETTLED_STEP
                && settlingGates.stream().anyMatch(gate -> gate.age().hasReached(times.getExpiryTime()));
    }

    private boolean awaitsBranches() {
        return experiment.precondition() == Precondition.BRANCHES_AT_GATES;
    }

    private int getPointStep() {
        return experiment.injections().getFirst().point().computeLatestGate();
    }

    /** Returns whether {@code other} only waited for the branch at {@code gate}, and so must not be held by the fault there. */
    boolean isWaitingSibling(Gate other, Gate gate) {
        return awaitsBranches() && other.step() != gate.step();
    }

    boolean holdsGate(Gate gate) {
        return !isComplete && settlingGates.contains(gate);
    }

    /** Returns, once, the latest execution at the gate whose hold has just established the precondition. */
    Optional<Gate> pollSettledGate(int effectCount, Stopwatch sinceEffect) {
        if (isComplete || settlingGates.isEmpty()) {
            return Optional.empty();
        }
        Gate gate = settlingGates.getFirst();
        if (awaitsBranches()) {
            isComplete = settlingGates.stream().anyMatch(other -> other.step() != gate.step())
                    || gate.age().hasReached(times.getHoldTimeout());
            return settlingGates.reversed().stream()
                    .filter(held -> isComplete && held.step() == getPointStep())
                    .findFirst();
        }
        isComplete = awaitsOutbox
                ? (effectCount >= gate.step() && sinceEffect.hasReached(times.getSettleTime()))
                        || gate.age().hasReached(times.getHeartbeatTime())
                : areEarlierStepsSettled(gate);
        return isComplete ? Optional.of(settlingGates.getLast()) : Optional.empty();
    }

    /** The judge counts from a step's last attempt, which an outbox or a resend can send after the entry. Endless resends settle nothing. */
    private boolean areEarlierStepsSettled(Gate gate) {
        Duration hold = times.getSettlementHold();
        return gate.age().hasReached(hold)
                && (sinceLatestAttempt.hasReached(hold) || gate.age().hasReached(hold.plus(times.getRetryTimeout())));
    }
}
