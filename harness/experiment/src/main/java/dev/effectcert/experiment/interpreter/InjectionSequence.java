package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.action.Action;
import dev.effectcert.experiment.action.ActionContext;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The injections of one experiment. Each starts only after the previous one is applied. Not thread-safe. */
final class InjectionSequence {
    private final Siblings siblings;
    private final Experiment experiment;
    private List<Injection> planned;
    private final List<ActiveInjection> started = new ArrayList<>();

    InjectionSequence(Experiment experiment, Siblings siblings) {
        this.experiment = experiment;
        planned = experiment.injections();
        this.siblings = siblings;
    }

    /** {@code releaseDelay} is the time for which the workflow's own wait postpones the event that releases the injection. */
    ActiveInjection startNext(ActionContext context, Duration releaseDelay) {
        started.forEach(ActiveInjection::observeNextPoint);
        started.add(new ActiveInjection(experiment, started.size(), context, siblings, releaseDelay));
        return started.getLast();
    }

    /** An earlier fault must overlap a later one for however long that waits for a successor. */
    void advanceInjections() {
        for (int index = 0; index < started.size(); index++) {
            started.get(index)
                    .advanceInjection(started.stream()
                            .skip(index + 1)
                            .map(ActiveInjection::getExtension)
                            .reduce(Duration.ZERO, Duration::plus));
        }
    }

    /** Returns whether an injection after the next one has {@code point}. */
    boolean hasLaterPoint(Point point) {
        return planned.stream().skip(started.size() + 1).map(Injection::point).anyMatch(point::equals);
    }

    Injection getNextInjection() {
        return planned.get(started.size());
    }

    Optional<Point> findNextPoint() {
        return planned.stream().skip(started.size()).findFirst().map(Injection::point);
    }

    /** Returns the part of the next injection in a shared fault, if it has one. */
    Optional<Participant> findParticipant() {
        return started.size() < planned.size() ? siblings.findParticipant(started.size()) : Optional.empty();
    }

    void cancelRemaining() {
        planned = planned.subList(0, started.size());
    }

    boolean isNextAction(ActionKind action) {
        return started.size() < planned.size() && planned.get(started.size()).action() == action;
    }

    /** Returns whether an injection that follows a started one has {@code point}, and {@code sender} has reached no point yet. */
    boolean awaitsSuccessor(Point point, Sender sender) {
        return !started.isEmpty()
                && started.stream().noneMatch(injection -> injection.getSender().equals(sender))
                && planned.stream()
                        .skip(started.size())
                        .anyMatch(injection -> injection.point().equals(point));
    }

    /** Returns whether the fault of {@code sender} is released. It then runs again before its health check shows that. */
    boolean isHealing(Sender sender) {
        return started.stream()
                .anyMatch(injection ->
                        injection.isHealing() && injection.getSender().equals(sender));
    }

    boolean isApplying() {
        return !started.isEmpty() && started.getLast().isApplying();
    }

    int countApplied() {
        return started.size() - (isApplying() ? 1 : 0);
    }

    /** The sender cannot tell a dropped ack from a refusal by a closed connection. */
    boolean hasRefusedAttempt() {
        return planned.stream()
                .limit(started.size())
                .anyMatch(injection ->
                        injection.point().kind() == Point.Kind.ATTEMPT || injection.action() == ActionKind.DROP_ACK);
    }

    boolean hasCrashedHost() {
        return planned.stream()
                .limit(started.size())
                .map(Injection::action)
                .anyMatch(action -> action == ActionKind.CRASH_HOST
                        || action == ActionKind.CRASH_ALL_HOSTS
                        || action == ActionKind.CRASH_AND_UPGRADE_ALL_HOSTS);
    }

    Stream<ActiveInjection> streamStarted() {
        return started.stream();
    }

    /** Returns whether an injection takes over {@code ack}. The latest is asked first. */
    boolean offerAck(Attempt attempt, PendingResponse ack) {
        return started.reversed().stream().anyMatch(injection -> injection.takeAck(attempt, ack));
    }

    /** Asks the actions that are not yet healed, latest first, until one answers. */
    <T> Optional<T> offerToActions(Function<Action, Optional<T>> offer) {
        for (ActiveInjection injection : started.reversed()) {
            Optional<T> answer = injection.isHealed() ? Optional.empty() : offer.apply(injection.getAction());
            if (answer.isPresent()) {
                return answer;
            }
        }
        return Optional.empty();
    }
}
