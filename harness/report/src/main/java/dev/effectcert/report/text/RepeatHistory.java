package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.verdict.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers what happened to a step before {@code repeat} started, and since {@code previous} did. */
record RepeatHistory(Plan plan, List<StepEvent> events, StepExecution previous, StepExecution repeat) {
    /** Returns nothing unless {@code events} has the repeat that a finding of {@code reason} is about. */
    static Optional<RepeatHistory> findRepeat(Reason reason, Plan plan, List<StepEvent> events) {
        List<StepExecution> executions = StepExecution.listExecutions(
                events.stream().map(StepEvent::getEvent).toList());
        // Losses excuse the earlier repeats first.
        int index = reason == Reason.REPEATED_EFFECT ? 1 : executions.size() - 1;
        return executions.size() < 2
                ? Optional.empty()
                : Optional.of(new RepeatHistory(plan, events, executions.get(index - 1), executions.get(index)));
    }

    Optional<Experiment> findExperiment() {
        int index = findLastIndex(ExperimentStarted.class);
        return index < 0
                ? Optional.empty()
                : Optional.of(((ExperimentStarted) events.get(index).getEvent()).experiment());
    }

    /** Returns whether more than one member has served the workflow. */
    boolean hasChangedMember() {
        return events.stream()
                        .flatMap(event -> event.getEvent() instanceof MemberServed served
                                ? Stream.of(served.member())
                                : Stream.empty())
                        .distinct()
                        .count()
                > 1;
    }

    /** Lists the faults of {@link #findExperiment} whose points had been reached when the repeat started. */
    List<Injection> listReachedInjections() {
        List<Injection> reached = new ArrayList<>();
        findExperiment().ifPresent(experiment -> {
            for (StepEvent event : events.subList(findLastIndex(ExperimentStarted.class), repeat.startIndex())) {
                if (event.getEvent() instanceof PointReached point) {
                    reached.add(experiment.injections().get(point.injection()));
                }
            }
        });
        return reached;
    }

    /** Returns whether {@code previous} had itself replaced another execution. */
    boolean followsTakeover() {
        return previous.number() > 1
                || events.subList(0, previous.startIndex()).stream()
                        .anyMatch(event -> event.getEvent() instanceof GateEntered);
    }

    /** Returns whether a lease can have expired between the events at two indexes. None is as short as the stall threshold. */
    boolean mayOutlastLease(int firstIndex, int lastIndex) {
        return events.get(lastIndex).offsetNs() - events.get(firstIndex).offsetNs()
                >= plan.getStallThreshold().toNanos();
    }

    /** Returns whether {@code event} starts a pause, a partition or a long delay of a message. */
    boolean startsHold(StepEvent event) {
        return event.getEvent() instanceof MessageHeld held
                ? held.durationNs() > plan.getStallThreshold().toNanos()
                : startsFault(event, Fault.Kind.PAUSE, Fault.Kind.PARTITION);
    }

    boolean startsFault(StepEvent event, Fault.Kind... kinds) {
        return event.getEvent() instanceof FaultStarted started
                && List.of(kinds).contains(plan.getFaults().get(started.fault()).kind());
    }

    /** Returns whether such a fault began between the two starts, on {@code host} or on {@link StepEvent#SERVICES}. */
    boolean hasFault(int host, Fault.Kind kind) {
        return isBetweenStarts(event -> event.hosts().contains(host) && startsFault(event, kind));
    }

    boolean isBetweenStarts(Predicate<StepEvent> condition) {
        return events.subList(previous.startIndex(), repeat.startIndex()).stream()
                .anyMatch(condition);
    }

    int findLastIndex(Class<? extends Event> type) {
        return findLastIndex(event -> type.isInstance(event.getEvent()));
    }

    /** Searches the events before the repeat started, and returns -1 if none matches. */
    int findLastIndex(Predicate<StepEvent> condition) {
        return findLastIndex(condition, repeat.startIndex());
    }

    int findLastIndex(Predicate<StepEvent> condition, int endIndex) {
        return IntStream.range(0, endIndex)
                .filter(index -> condition.test(events.get(index)))
                .max()
                .orElse(-1);
    }
}
