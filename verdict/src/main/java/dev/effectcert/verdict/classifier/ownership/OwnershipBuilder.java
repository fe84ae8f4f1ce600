package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.history.Clocks;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.history.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives from the records who can have owned one step, and from when. */
final class OwnershipBuilder {
    private final RunHistory history;
    private final Clocks clocks;
    private final StepRecords step;
    private final PlannedWorkflow workflow;
    private final Certainty certainty;
    private final DisturbanceSelector selector;

    OwnershipBuilder(RunHistory history, StepRecords step, EngineTimeouts timeouts, Certainty certainty) {
        this.history = history;
        this.step = step;
        this.certainty = certainty;
        clocks = history.clocks();
        workflow = history.plan().getWorkflowOfStep(step.getStep());
        selector = new DisturbanceSelector(history, step, timeouts, certainty);
    }

    /** Lists, for each execution in the order of their first records, the ownerships of its possible executors. */
    List<List<Ownership>> listExecutions(boolean relaysDeliveries) {
        int agent = step.getAttempts().getFirst().getAgent();
        List<Execution> executions = step.getExecutions().stream()
                .sorted(Comparator.comparingLong(execution -> clocks.estimateTimeNs(execution.start(), agent)))
                .toList();
        List<? extends Recorded<?>> triggers = listTriggers();
        List<? extends Recorded<?>> submission =
                history.log().findSubmission(workflow).stream().toList();
        // An engine that ran the step before its trigger, as one with an outbox can, is not bound by the trigger.
        boolean ranEarlier = executions.stream()
                .anyMatch(execution ->
                        triggers.stream().allMatch(trigger -> clocks.isBefore(execution.start(), trigger)));
        List<? extends Recorded<?>> openings = ranEarlier ? submission : triggers;
        List<Recorded<ClaimReported>> wins = new ArrayList<>(step.listEvents(ClaimReported.class));
        wins.removeIf(result -> !result.event().won());

        List<List<Ownership>> ownerships = new ArrayList<>();
        for (Execution execution : executions) {
            List<Ownership> candidates = new ArrayList<>();
            candidates.add(createOwnership(
                    execution.executor(),
                    takeClaimStart(wins, execution)
                            .<List<? extends Recorded<?>>>map(List::of)
                            .orElse(openings),
                    execution.start(),
                    execution.attempts()));
            boolean mayPrecedeTriggers = certainty == Certainty.POSSIBLE
                    && (relaysDeliveries || wasLateWithDependency(execution.executor()));
            for (Sender executor : listOtherExecutors(execution, relaysDeliveries)) {
                candidates.add(createOwnership(
                        executor, mayPrecedeTriggers ? submission : openings, execution.start(), execution.attempts()));
            }
            ownerships.add(candidates);
        }
        return ownerships;
    }

    /** Lists the ownerships of a step without an effect. One that never entered a gate can have been on any host. */
    List<Ownership> listAbandoners(Recorded<?> opening, Recorded<?> end) {
        // A body that began only after the end need not belong to the claim that was abandoned.
        List<Sender> entrants = step.listEvents(GateEntered.class).stream()
                .filter(entry -> certainty == Certainty.PROVEN || !clocks.isBefore(end, entry))
                .map(entry -> entry.event().sender())
                .toList();
        return (entrants.isEmpty() ? history.incarnations().listAll() : entrants)
                .stream()
                        .map(executor -> createOwnership(executor, List.of(opening), end, List.of()))
                        .toList();
    }

    /** Returns records of which the earliest precedes every claim of the step. */
    private List<? extends Recorded<?>> listTriggers() {
        return workflow.awaitsDispatch() && step.getStep() == workflow.firstStep()
                ? step.listEvents(Dispatched.class).stream().limit(1).toList()
                : listAttemptsOfLastDependency();
    }

    /** A step that joins branches waits for all of them. */
    private List<Recorded<Attempt>> listAttemptsOfLastDependency() {
        int agent = step.getAttempts().getFirst().getAgent();
        return step.getDependencyAttempts().stream()
                .collect(Collectors.groupingBy(attempt -> attempt.event().step(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingLong(attempts -> attempts.stream()
                        .mapToLong(attempt -> selectStartNs(attempt, agent))
                        .min()
                        .orElseThrow()))
                .orElse(List.of());
    }

    /** Removes the first win that can have led to {@code execution}, and returns the record that allowed that claim. */
    private Optional<Recorded<?>> takeClaimStart(List<Recorded<ClaimReported>> wins, Execution execution) {
        Optional<Recorded<ClaimReported>> win = wins.stream()
                .filter(result -> result.event().sender().equals(execution.executor())
                        && clocks.isBefore(result, execution.start()))
                .findFirst();
        win.ifPresent(wins::remove);
        return win.flatMap(result -> step.findClaimStart(result.event().dispatch()));
    }

    /** Without a gate entry the sender need not be the executor: it may have found the delivery in an outbox. */
    private List<Sender> listOtherExecutors(Execution execution, boolean relaysDeliveries) {
        Sender sender = execution.executor();
        if (execution.start().event() instanceof GateEntered) {
            return List.of();
        }
        return relaysDeliveries
                ? history.incarnations().listAll().stream()
                        .filter(other -> !other.equals(sender))
                        .toList()
                : IntStream.range(1, sender.incarnation())
                        .mapToObj(incarnation -> new Sender(sender.host(), incarnation))
                        .toList();
    }

    /** An outbox that held a dependency's delivery too shows that the body did not wait for that delivery. */
    private boolean wasLateWithDependency(Sender sender) {
        List<Recorded<Attempt>> attempts = step.getDependencyAttempts();
        return attempts.stream()
                .filter(own -> own.event().sender().equals(sender))
                .anyMatch(own -> attempts.stream()
                        .anyMatch(other -> !other.event().sender().equals(sender) && !clocks.isBefore(own, other)));
    }

    private Ownership createOwnership(
            Sender executor,
            List<? extends Recorded<?>> openings,
            Recorded<?> start,
            List<Recorded<Attempt>> attempts) {
        int agent = history.incarnations().getAgent(executor);
        long startNs = certainty.selectDeadlineNs(clocks.convertTime(start, agent));
        long openingNs = openings.stream()
                .mapToLong(opening -> selectStartNs(opening, agent))
                .min()
                .orElse(certainty.selectStartNs(TimeRange.UNBOUNDED));
        TimeRange lifetime = history.incarnations().getLifetime(executor);
        long claimNs = Math.max(lifetime.minNs(), Math.min(openingNs, startNs));
        OptionalLong dependencyNs = step.getDependencyAttempts().stream()
                .filter(attempt -> attempt.event().sender().equals(executor) && attempt.timeNs() <= startNs)
                .mapToLong(Recorded::timeNs)
                .min();
        long workflowLeaseNs = history.log()
                .findSubmission(workflow)
                .filter(_ -> dependencyNs.isPresent())
                .map(submission -> selectStartNs(submission, agent))
                .orElse(TimeRange.INFINITY_NS);
        boolean wasGivenWorkflow = step.getStep() == workflow.firstStep()
                && !workflow.awaitsDispatch()
                && history.log()
                        .findSubmission(workflow)
                        .filter(submission -> submission.event().host() == executor.host())
                        .isPresent();
        return new Ownership(
                executor,
                agent,
                start,
                startNs,
                claimNs,
                dependencyNs.orElse(claimNs),
                workflowLeaseNs,
                wasGivenWorkflow,
                lifetime.maxNs(),
                selectFirstDeadlineNs(history.log().findCompletion(workflow).stream(), agent),
                selectFirstDeadlineNs(step.getDependentStarts().stream(), agent),
                attempts.stream()
                        .map(attempt -> selectStartNs(attempt, agent))
                        .sorted()
                        .toList(),
                selector.selectDisturbances(executor, agent, claimNs, attempts),
                history.serviceDelays().listLongPolls(executor, claimNs, startNs));
    }

    private long selectStartNs(Recorded<?> record, int agent) {
        return certainty.selectStartNs(clocks.convertTime(record, agent));
    }

    private long selectFirstDeadlineNs(Stream<? extends Recorded<?>> records, int agent) {
        return records.mapToLong(record -> certainty.selectDeadlineNs(clocks.convertTime(record, agent)))
                .min()
                .orElse(TimeRange.INFINITY_NS);
    }
}
