package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.experiment.action.ActionContext;
import dev.effectcert.experiment.interpreter.Approach.Start;
import dev.effectcert.experiment.interpreter.Approach.Wave;
import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One experiment on its way to a {@link Rendezvous}. Its workflow first waits at the start of its {@link Approach}, and is then
 * <em>parked</em>: it waits at its point for the shared fault. Not thread-safe.
 */
final class Participant {
    private record Arrival(Stopwatch age, long faultCount) {}

    private final Interpreter interpreter;
    private final Experiment experiment;
    private final int injectionIndex;
    private final Approach approach;
    private final Recorder clock;
    private final List<Gate> enteredGates = new ArrayList<>();
    private final List<PendingResponse> heldAcks = new ArrayList<>();
    /** When the message of the point came while the workflow still had to wait at its gate. */
    private final List<Long> skippedTimesNs = new ArrayList<>();

    private @Nullable Stopwatch holdAge;
    private @Nullable SharedAction action;
    private @Nullable Arrival arrival;
    private @Nullable Gate latestGate;
    private int entryCountAtPoint;
    private boolean maySubmit;
    private boolean hasSentAttempt;
    private boolean hasLeftGate;
    private boolean isReleased;
    private boolean isDropped;

    Participant(Interpreter interpreter, Experiment experiment, int injectionIndex, Approach approach, Recorder clock) {
        this.interpreter = interpreter;
        this.experiment = experiment;
        this.injectionIndex = injectionIndex;
        this.approach = approach;
        this.clock = clock;
        maySubmit = injectionIndex > 0 || hasLongApproach();
    }

    Injection getInjection() {
        return experiment.injections().get(injectionIndex);
    }

    Wave getWave() {
        return approach.getWave();
    }

    /** Returns whether the experiment itself holds its workflow for a lease or longer on the way, or the workflow waits. */
    boolean hasLongApproach() {
        Point point = approach.point();
        return injectionIndex > 0
                || experiment.precondition() == Precondition.SETTLED_STEP
                || approach.isMessageAfterGate()
                || (experiment.workflow().waitKind() != null
                        && (point.computeLatestGate() > 0 || point.equals(Point.COMPLETION)));
    }

    /** A workflow with a short approach is submitted last, since a long wait at its gate would settle its earlier steps. */
    void allowSubmission() {
        maySubmit = true;
    }

    boolean holdsSubmission() {
        return !isDropped && (!maySubmit || (waitsBeforeSubmission() && !hasLeftGate));
    }

    private boolean waitsBeforeSubmission() {
        return injectionIndex == 0
                && (approach.start() == Start.SUBMISSION
                        || (approach.start() == Start.ACK
                                && approach.point().computeLatestGate()
                                        < experiment.workflow().firstTestedStep()));
    }

    void observeAttempt() {
        hasSentAttempt = hasLeftGate;
    }

    void observeGate(Gate gate) {
        latestGate = gate;
        enteredGates.add(gate);
    }

    boolean holdsGate(Gate gate) {
        return !isDropped
                && !hasLeftGate
                && approach.waitsAtGate(gate.step())
                && (enteredGates.contains(gate) || isLiveOwner(gate));
    }

    /** An owner that was to be displaced must resume with the release. Any other may as well stay in its step. */
    private boolean isLiveOwner(Gate gate) {
        return injectionIndex > 0
                && !experiment.injections().get(injectionIndex - 1).release().awaitsEvent()
                && gate.response().isConnectionOpen();
    }

    /** Returns whether this takes over {@code ack}, which follows the workflow's effect number {@code effectCount}. */
    boolean takeAck(int effectCount, PendingResponse ack) {
        if (isDropped
                || isReleased
                || approach.start() != Start.ACK
                // The parking time would begin with the ack, and end long before the point.
                || approach.isSlow()
                || effectCount != approach.point().step()) {
            return false;
        }
        heldAcks.add(ack);
        startHold();
        return true;
    }

    /** Called when the workflow is at its point. Returns whether it must pass it, and await the next heartbeat. */
    boolean skipPoint() {
        if (isReleased || !approach.isMessageAfterGate()) {
            return false;
        }
        if (streamHeldGates().findAny().isEmpty()) {
            // Only a recovery has messages that the dry run lacks and that precede the gate.
            return injectionIndex == 0;
        }
        skippedTimesNs.add(clock.getTimeNs());
        noteArrival();
        return true;
    }

    SharedAction parkWorkflow(ActionContext context) {
        action = new SharedAction(context);
        entryCountAtPoint = interpreter.countGateEntries(context.getHost());
        if (!action.canWait()) {
            startHold();
        }
        noteArrival();
        sendAcks();
        return action;
    }

    boolean isParked() {
        return action != null;
    }

    SharedAction getAction() {
        return Objects.requireNonNull(action);
    }

    /** Returns whether the workflow is parked, or waits at its start for nothing but the others. */
    boolean detectArrival() {
        boolean hasArrived = isParked()
                || waitsBeforeSubmission()
                || isPeriodic()
                || !heldAcks.isEmpty()
                || streamHeldGates().anyMatch(gate -> !interpreter.holdsGateAlone(gate));
        if (hasArrived) {
            noteArrival();
        }
        return hasArrived;
    }

    /** Returns the host that runs the workflow, if it waits at its point, or at a gate that it has entered since its last point. */
    Optional<Integer> findHost() {
        return action != null
                ? Optional.of(action.getContext().getHost())
                : Optional.ofNullable(latestGate)
                        .filter(interpreter.listHeldGates()::contains)
                        .map(gate -> gate.sender().host());
    }

    /** Returns whether some host may be about to claim a step of the workflow. */
    boolean isMoving() {
        return !holdsSubmission() && findHost().isEmpty();
    }

    /** Returns how long an ack or a message has been held, against which the engine's timeouts run. */
    Optional<Duration> findHoldTime() {
        return Optional.ofNullable(holdAge).map(Stopwatch::getElapsedTime);
    }

    Stopwatch getHoldAge() {
        return Objects.requireNonNull(holdAge);
    }

    boolean isPeriodic() {
        return skippedTimesNs.size() > 1;
    }

    /** Must be periodic. */
    Duration getPeriod() {
        return Duration.ofNanos(skippedTimesNs.getLast() - skippedTimesNs.get(skippedTimesNs.size() - 2));
    }

    /** Must be periodic. */
    Duration predictTimeToPoint() {
        return getPeriod().minusNanos(clock.getTimeNs() - skippedTimesNs.getLast());
    }

    void startWave(Wave wave) {
        hasLeftGate |= approach.start() == Start.ACK && wave == approach.getFirstWave();
        if (wave != getWave() || isParked()) {
            return;
        }
        if (skippedTimesNs.size() == 1) {
            // The message was no heartbeat, and a later one of its shape is another operation.
            dropExperiment();
        }
        isReleased = true;
        hasLeftGate = !isPeriodic();
        sendAcks();
    }

    boolean hasFinishedWave(Wave wave) {
        if (isParked() || wave == getWave()) {
            return isParked();
        }
        // The attempt fixes the order of the acks, and the witness then stores the effects of all three waves at once.
        return approach.start() != Start.ACK
                || !heldAcks.isEmpty()
                || (wave == approach.getFirstWave() ? hasSentAttempt : wave != Wave.GATEWAY_POINTS);
    }

    /** Returns whether the wait for the others has changed nothing: no earlier fault has ended in a long one, and no step has begun again. */
    boolean isUndisturbed(Duration briefTime) {
        Arrival first = Objects.requireNonNull(arrival);
        return (!first.age().hasReached(briefTime) || first.faultCount() == interpreter.countUnreleasedFaults())
                && (injectionIndex > 0 || interpreter.listHeldGates().stream().noneMatch(Gate::isRepeat));
    }

    /** Returns whether only its siblings have kept the workflow in a step for {@code leaseTime}, which settles the steps before. */
    boolean hasWaitedPastLease(Duration leaseTime) {
        return !hasLongApproach()
                && !waitsBeforeSubmission()
                && !approach.isSlow()
                && Objects.requireNonNull(arrival).age().hasReached(leaseTime);
    }

    /**
     * Returns whether the host has begun a step since its message was parked, so that the fault would hit an execution which it precedes
     * alone. A delay is in effect from the point on. Must be parked.
     */
    boolean hasPassedPoint() {
        return approach.point().kind().isMessage()
                && getInjection().action() != ActionKind.DELAY_MESSAGE
                && interpreter.countGateEntries(getAction().getContext().getHost()) > entryCountAtPoint;
    }

    /** Returns whether the workflow has arrived while an earlier fault still awaits its release. */
    boolean waitsUnderFault() {
        return arrival != null && interpreter.countUnreleasedFaults() > 0;
    }

    /** The workflow goes on without any further fault of its own. */
    void dropExperiment() {
        isDropped = true;
        sendAcks();
        interpreter.cancelInjections();
        if (action != null) {
            action.cancelAction();
        }
    }

    /** Withdraws an experiment whose fault is in effect. */
    void withdrawExperiment(String cause) {
        interpreter.cancelInjections();
        interpreter.recordInapplicability(injectionIndex, cause);
    }

    /** Returns whether an earlier fault keeps the workflow at a gate until that is released for all. */
    boolean awaitsSharedRelease() {
        return interpreter.awaitsSharedRelease();
    }

    boolean isDropped() {
        return isDropped;
    }

    boolean hasMissedPoint() {
        return !isParked() && !interpreter.awaitsPoint();
    }

    private Stream<Gate> streamHeldGates() {
        return interpreter.listHeldGates().stream().filter(this::holdsGate);
    }

    private void noteArrival() {
        if (arrival == null) {
            arrival = new Arrival(new Stopwatch(clock), interpreter.countUnreleasedFaults());
        }
    }

    private void startHold() {
        if (holdAge == null) {
            holdAge = new Stopwatch(clock);
        }
    }

    private void sendAcks() {
        heldAcks.forEach(PendingResponse::sendResponse);
        heldAcks.clear();
    }
}
