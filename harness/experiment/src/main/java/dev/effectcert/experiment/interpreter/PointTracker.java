package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.experiment.action.Trigger;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.interpreter.state.Gate;
import dev.effectcert.experiment.interpreter.state.TestedSchedule;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.experiment.trace.Observation;
import dev.effectcert.experiment.trace.PointMatcher;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.proxy.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Maps the events of one experiment to points, and starts each injection at the point that it awaits. Not thread-safe. */
final class PointTracker {
    private final Cell cell;
    private final TestedWorkflow workflow;
    private final InjectionSequence injections;
    private final Setup setup;
    private final Siblings siblings;
    private final boolean isTraced;
    private final Function<Trigger, ActiveInjection> injectionStarter;
    private final PointMatcher matcher;
    private final List<Observation> observations = new ArrayList<>();
    private int lastExecutor = TestedWorkflow.FIRST_HOST;

    PointTracker(
            Cell cell,
            TestedWorkflow workflow,
            InjectionSequence injections,
            Setup setup,
            Siblings siblings,
            boolean isTraced,
            Function<Trigger, ActiveInjection> injectionStarter) {
        this.cell = cell;
        this.workflow = workflow;
        this.injections = injections;
        this.setup = setup;
        this.siblings = siblings;
        this.isTraced = isTraced;
        this.injectionStarter = injectionStarter;
        matcher = new PointMatcher(workflow.getDeclaration().id());
    }

    /** Empty unless the experiment is traced. */
    List<Observation> listObservations() {
        return List.copyOf(observations);
    }

    /** Returns the trigger of a point that no host's event reaches. It names the host of the fault that it follows at once, or else the last executor. */
    Trigger createDefaultTrigger() {
        int host = injections
                .streamStarted()
                .filter(_ -> injections.findNextPoint().equals(Optional.of(Point.PREVIOUS_FAULT)))
                .reduce((_, later) -> later)
                .map(previous -> previous.getSender().host())
                .orElse(lastExecutor);
        return new Trigger(cell.getSender(host));
    }

    boolean isAwaited(Point point) {
        return setup.isComplete()
                && !injections.isApplying()
                && injections
                        .findNextPoint()
                        .filter(next -> next.matchesEvent(point))
                        .isPresent();
    }

    void observeGate(Gate gate) {
        matcher.observeGate(gate.sender().host(), workflow.getEffectCount());
    }

    Optional<ActiveInjection> passMessage(Message message) {
        Trigger trigger = new Trigger(cell.getSender(message.host()), message, null);
        boolean isPeriodic =
                workflow instanceof TestedSchedule || !workflow.listHeldGates().isEmpty();
        return passPoints(matcher.matchMessage(message, workflow.getEffectCount(), isPeriodic), trigger)
                .or(() -> findAckPoint(message).flatMap(point -> passPoints(List.of(point), trigger)));
    }

    void passGate(Gate gate) {
        lastExecutor = gate.sender().host();
        passPoint(Point.atStep(Point.Kind.GATE, gate.step()), new Trigger(gate.sender()));
    }

    Optional<ActiveInjection> passAttempt(Point.Kind kind, Attempt attempt) {
        lastExecutor = attempt.sender().host();
        Point point = Point.atStep(kind, workflow.toStepIndex(attempt.step()));
        return passPoints(List.of(point), new Trigger(attempt.sender(), null, attempt));
    }

    void passPoint(Point point, Trigger trigger) {
        var _ = passPoints(List.of(point), trigger);
    }

    /** Notes an event that matches {@code points}, and starts the next injection if it awaits one of them. */
    Optional<ActiveInjection> passPoints(List<Point> points, Trigger trigger) {
        siblings.observeEvent(points);
        if (isTraced && (trigger.message() == null || !workflow.hasPolledStatus())) {
            observations.add(new Observation(
                    points,
                    trigger.message(),
                    injections.countApplied(),
                    workflow.isAccepted(),
                    !workflow.listHeldGates().isEmpty()));
        }
        // A host can be under one fault only, so a second fault waits for another host, or for the healing.
        // A slow step is no fault of its host, which may recover a step before it is ready. Nor is a refusal.
        boolean isHostFree = injections.countApplied() == 0
                || injections.isNextAction(ActionKind.HOLD_STEP)
                || (points.getFirst().kind() == Point.Kind.ATTEMPT && injections.isHealing(trigger.sender()))
                || cell.isHostAvailable(trigger.sender().host());
        return isHostFree
                        && points.stream().anyMatch(this::isAwaited)
                        && injections
                                .findParticipant()
                                .filter(Participant::skipPoint)
                                .isEmpty()
                ? Optional.of(injectionStarter.apply(trigger))
                : Optional.empty();
    }

    /** Returns the awaited point, if it is the one after an ack and {@code message} reaches it. */
    private Optional<Point> findAckPoint(Message message) {
        return injections
                .findNextPoint()
                .filter(point -> point.kind() == Point.Kind.ACK
                        && point.step() < workflow.getEffectCount()
                        && (message.kind() == Message.Kind.REPLY || message.isCall())
                        && message.host() == lastExecutor);
    }
}
