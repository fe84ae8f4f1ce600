package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ActionRecorded;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.action.Action;
import dev.effectcert.experiment.action.ActionContext;
import dev.effectcert.experiment.action.Actions;
import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.RequiredHolds;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Release;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The life of one injection from its point on: the action is applied, stays in effect until its release, is healed, and
 * then the engine gets time to react. It also decides which executions wait at their gates meanwhile. Not thread-safe.
 */
final class ActiveInjection {
    private enum State {
        APPLYING,
        IN_EFFECT,
        HEALING,
        OBSERVING,
        FINISHED
    }

    /** {@code age} counts from the resumption of the displaced owner. */
    private record HeldAck(PendingResponse response, Stopwatch age) {}

    private final int index;
    private final Injection injection;
    private final ActionContext context;
    private final Action action;
    private final @Nullable Integer batchIndex;
    private final int stepAtPoint;
    private final boolean isLast;
    private final Stopwatch sincePoint;
    private final Stopwatch sinceApplication;
    private final Stopwatch stateAge;
    private final RequiredHolds requiredHolds;
    private final Duration releaseDelay;
    private final List<Gate> ownerGates;
    private @Nullable Gate awaitedGate;
    private @Nullable HeldAck successorAck;
    private Duration pastExtension = Duration.ZERO;
    private boolean hasSuccessor;
    private boolean hasFurtherClaim;
    private boolean isNextPointReached;
    private boolean isReleaseDue;
    private boolean isAbandoned;
    private Runnable triggerRelease = () -> {};
    private State state = State.APPLYING;

    ActiveInjection(Experiment experiment, int index, ActionContext context, Siblings siblings, Duration releaseDelay) {
        batchIndex = siblings.getBatchIndex();
        this.index = index;
        injection = experiment.injections().get(index);
        isLast = index == experiment.injections().size() - 1;
        requiredHolds = RequiredHolds.forInjection(context.times(), experiment, index);
        this.releaseDelay =
                injection.release().awaitsEvent() && requiredHolds.faultHold().isZero() ? releaseDelay : Duration.ZERO;
        sinceApplication = context.startStopwatch();
        this.context = context;
        stepAtPoint = context.workflow().getCurrentStep();
        ownerGates = new ArrayList<>(context.workflow().listHeldGates());
        sincePoint = context.startStopwatch();
        stateAge = context.startStopwatch();
        recordEvent(new PointReached(index, context.getHost(), batchIndex));
        action = siblings.findParticipant(index)
                .<Action>map(participant -> participant.parkWorkflow(context))
                .orElseGet(() -> Actions.applyAction(injection, context));
        if (!action.holdsPredecessors() && !ownerGates.isEmpty()) {
            Gate latest = ownerGates.getLast();
            ownerGates.removeIf(gate -> gate.step() == latest.step() && !gate.equals(latest));
        }
    }

    Sender getSender() {
        return context.trigger().sender();
    }

    Action getAction() {
        return action;
    }

    /** Sets what lets the host past the point, once the action is confirmed. */
    void setTriggerRelease(Runnable triggerRelease) {
        this.triggerRelease = triggerRelease;
    }

    boolean isApplying() {
        return state == State.APPLYING;
    }

    boolean isTimeCritical() {
        return (isApplying() && !isWaitingForSiblings())
                || successorAck != null
                || (!isHealed() && action.holdsGates());
    }

    private boolean isWaitingForSiblings() {
        return action instanceof SharedAction shared && shared.isWaiting();
    }

    /** Returns whether the fault is in effect, and would stay so without siblings. */
    boolean awaitsRelease() {
        return state == State.IN_EFFECT && !isReleaseDue && awaitedGate == null;
    }

    boolean awaitsSharedRelease() {
        return state == State.IN_EFFECT && awaitedGate != null;
    }

    boolean isHealing() {
        return state == State.HEALING;
    }

    boolean isHealingFor(Duration duration) {
        return isHealing() && stateAge.hasReached(duration);
    }

    /** Ends the fault without its release. The experiment then does not land. */
    void abandonRelease() {
        isAbandoned = true;
    }

    boolean isHealed() {
        return state == State.OBSERVING || isFinished();
    }

    boolean isFinished() {
        return state == State.FINISHED;
    }

    boolean affectsHost(int host) {
        return !isHealed() && host == context.getHost();
    }

    void observeNextPoint() {
        isNextPointReached = true;
    }

    void observeGate(Gate gate) {
        hasSuccessor |= gate.isRepeat();
        hasFurtherClaim |= gate.isRepeat() && !isUnreleased();
        if (awaitedGate != null || !isUnreleased()) {
            return;
        }
        if (injection.release() == Release.SUCCESSOR_AT_GATE) {
            if (isSuccessor(gate)) {
                awaitedGate = gate;
            } else {
                ownerGates.add(gate);
            }
        } else if (injection.release() == Release.NEXT_STEP_AT_GATE && gate.step() > stepAtPoint) {
            awaitedGate = gate;
        }
    }

    /** Returns whether this injection or its action takes over {@code ack}. */
    boolean takeAck(Attempt attempt, PendingResponse ack) {
        if (injection.release() == Release.SUCCESSOR_AT_EFFECT && successorAck == null && isUnreleased()) {
            successorAck = new HeldAck(ack, context.startStopwatch());
            return true;
        }
        return !isHealed() && action.takeAck(attempt, ack);
    }

    private boolean isUnreleased() {
        return state == State.APPLYING || state == State.IN_EFFECT;
    }

    /**
     * The host at the point can itself go on to the gate, if the action does not stop it. It then does so promptly. But the step after
     * a child is the parent's, whichever host runs it.
     */
    private boolean isSuccessor(Gate gate) {
        return gate.isRepeat()
                || context.workflow().followsChild(gate)
                || !gate.sender().equals(context.trigger().sender())
                || sincePoint.hasReached(context.times().getReactionTime());
    }

    /**
     * An owner that was to be displaced resumes at the release, while its successor still waits. Any other owner stays
     * in its step through the observation, which shows whether the fault costs a live owner its lease.
     */
    boolean holdsGate(Gate gate) {
        if (!isHealed() && action.holdsGates()) {
            return true;
        }
        boolean holdsOwners =
                action.holdsOwners() ? !injection.release().awaitsEvent() || isUnreleased() : isApplying();
        return !isFinished() && (gate.equals(awaitedGate) || (holdsOwners && ownerGates.contains(gate)));
    }

    /** Returns by how much the waits for a successor have so far outlasted the expiry time. */
    Duration getExtension() {
        boolean isWaiting =
                state == State.OBSERVING || (state == State.IN_EFFECT && injection.release() == Release.PAST_TIMEOUTS);
        Duration excess = stateAge.getElapsedTime().minus(context.times().getExpiryTime());
        return isWaiting && excess.isPositive() ? pastExtension.plus(excess) : pastExtension;
    }

    /** {@code laterExtension} is the sum of {@link #getExtension} over the later injections, and postpones the hold timeout. */
    void advanceInjection(Duration laterExtension) {
        if (state == State.APPLYING) {
            confirmAction();
        }
        if (state == State.IN_EFFECT) {
            releaseIfDue(laterExtension);
        }
        if (state == State.HEALING && action.healAction()) {
            enterState(State.OBSERVING);
        }
        if (successorAck != null && (isUnreleased() || !action.isReverted())) {
            successorAck.age().restart();
        } else if (successorAck != null
                && successorAck.age().hasReached(context.times().getSettleTime())) {
            successorAck.response().sendResponse();
            successorAck = null;
        }
        if (state == State.OBSERVING && isObservationOver()) {
            enterState(State.FINISHED);
        }
    }

    private void confirmAction() {
        Action.Status status = action.confirmAction();
        if (status == Action.Status.PENDING) {
            if (isWaitingForSiblings()) {
                sincePoint.restart();
            }
            return;
        }
        if (status == Action.Status.APPLIED) {
            if (batchIndex != null) {
                action.listEvents().forEach(event -> recordEvent(ActionRecorded.create(batchIndex, event)));
            }
            recordEvent(new ActionApplied(index, batchIndex));
        } else if (status == Action.Status.INAPPLICABLE) {
            recordInapplicability();
        }
        sinceApplication.restart();
        triggerRelease.run();
        enterState(status == Action.Status.APPLIED ? State.IN_EFFECT : State.HEALING);
    }

    private void recordInapplicability() {
        recordEvent(new ActionInapplicable(
                index, "the engine gave no occasion to " + injection.action().describeAction(), batchIndex));
    }

    private void releaseIfDue(Duration laterExtension) {
        HoldTimes times = context.times();
        boolean hasAwaitedEvent = awaitedGate != null || context.workflow().isCompleted();
        boolean isDue = action.isReadyToHeal()
                && switch (injection.release()) {
                    case AT_ONCE, LAST_RETRY -> true;
                    case RECOVERY_DEADLINE -> false;
                    case NEXT_POINT -> isNextPointReached;
                    case PAST_TIMEOUTS ->
                        stateAge.hasReached(
                                hasSuccessor || context.workflow().isCompleted()
                                        ? times.getExpiryTime()
                                        : requiredHolds.faultHold());
                    case BELOW_STEP_TIMEOUT -> stateAge.hasReached(requiredHolds.faultHold());
                    // The engine itself has replaced the owner, and a longer wait would outlast the successor's
                    // ackTimeout.
                    case SUCCESSOR_AT_EFFECT ->
                        successorAck != null || context.workflow().isCompleted();
                    // The fault began between the point and its confirmation, so both durations must be unambiguous.
                    case SUCCESSOR_AT_GATE, NEXT_STEP_AT_GATE, COMPLETION ->
                        hasAwaitedEvent
                                && times.isUnambiguous(sincePoint.getElapsedTime())
                                && times.isUnambiguous(stateAge.getElapsedTime());
                };
        Duration timeout = (injection.release() == Release.LAST_RETRY
                        ? times.getRetryTimeout()
                        : times.getHoldTimeout())
                .plus(releaseDelay)
                .plus(laterExtension);
        isReleaseDue = isDue
                || isAbandoned
                || (stateAge.hasReached(timeout) && stateAge.hasReached(action.getMinimumTimeout()));
        if (action instanceof SharedAction shared
                ? shared.requestRelease(isReleaseDue, hasAwaitedEvent)
                : isReleaseDue) {
            if (!action.hasActed()) {
                recordInapplicability();
            }
            recordEvent(new ActionReleased(index, !isDue, batchIndex));
            enterState(State.HEALING);
        }
    }

    /** A later repeat of a step that nobody holds needs no wait here: the cell runs until the quiet window has passed. */
    private boolean isObservationOver() {
        // A late write can end the lease of the execution at the gate, which only a further claim would show.
        boolean followsLateMessage = injection.action() == ActionKind.DELAY_MESSAGE && awaitedGate != null;
        boolean hasBackground = context.background().isHoldingGates();
        boolean hasLiveOwner = !injection.release().awaitsEvent()
                && action.holdsOwners()
                && ownerGates.stream()
                        .anyMatch(gate -> gate.sender()
                                .equals(context.cell().getSender(gate.sender().host())));
        if (!followsLateMessage && !hasBackground && !hasLiveOwner) {
            return stateAge.hasReached(context.times().getReactionTime());
        }
        boolean awaitsSuccessor = hasBackground || (hasLiveOwner && !hasSuccessor);
        HoldTimes times = context.times();
        boolean awaitsFurtherClaim = followsLateMessage && isLast && !hasFurtherClaim;
        return stateAge.hasReached(awaitsFurtherClaim ? times.getLeaseBound() : times.getExpiryTime())
                && (!awaitsSuccessor || sinceApplication.hasReached(requiredHolds.ownerHold()));
    }

    private void enterState(State nextState) {
        pastExtension = getExtension();
        state = nextState;
        stateAge.restart();
    }

    private void recordEvent(Event event) {
        context.cell().getRecorder().recordEvent(event);
    }
}
