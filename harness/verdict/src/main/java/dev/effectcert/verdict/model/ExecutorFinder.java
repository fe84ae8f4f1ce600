package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives from the records who can have owned one step, and after which record. */
final class ExecutorFinder {
    private final RunHistory history;
    private final Clocks clocks;
    private final StepRecords step;
    private final PlannedWorkflow workflow;
    private final Premises premises;
    private final GateEntries gateEntries;
    private final OwnershipBuilder builder;

    ExecutorFinder(RunHistory history, StepRecords step, Premises premises) {
        this.history = history;
        this.step = step;
        this.premises = premises;
        clocks = history.clocks();
        workflow = history.plan().getWorkflowOfStep(step.getStep());
        gateEntries = GateEntries.fromStep(step);
        builder = new OwnershipBuilder(history, step, premises, gateEntries);
    }

    /** Lists, for each of the first executions to leave a record, a supplier of the ownerships of its possible executors. */
    List<Supplier<List<Ownership>>> listExecutions(EngineTraits traits) {
        int agent = step.getAttempts().getFirst().getAgent();
        List<Execution> executions = new ArrayList<>(step.getExecutions());
        executions.sort(Comparator.comparingLong(execution -> clocks.estimateTimeNs(execution.start(), agent)));
        List<? extends Recorded<?>> triggers = listTriggers(agent);
        List<? extends Recorded<?>> submission =
                history.log().findSubmission(workflow).map(List::of).orElse(List.of());
        // An engine that ran the step before its trigger, as one with an outbox can, is not bound by the trigger.
        boolean ranEarlier = triggers.stream()
                .allMatch(trigger -> clocks.isBefore(executions.getFirst().start(), trigger));
        List<? extends Recorded<?>> claimLowerBounds = ranEarlier ? submission : triggers;
        Map<Sender, Queue<Recorded<ClaimReported>>> wins = listExecutorWins(executions.getFirst()).stream()
                .collect(Collectors.groupingBy(
                        result -> result.event().sender(), Collectors.toCollection(ArrayDeque::new)));

        Queue<Recorded<GateEntered>> pendingEntries = new ArrayDeque<>(gateEntries.unsent());
        List<Supplier<List<Ownership>>> ownerships = new ArrayList<>();
        for (Execution execution : executions.subList(0, Math.min(Tolerances.MAX_EXECUTIONS, executions.size()))) {
            // A body that sent nothing has used up its win too.
            while (!pendingEntries.isEmpty() && clocks.isBefore(pendingEntries.peek(), execution.start())) {
                Recorded<GateEntered> entry = pendingEntries.remove();
                var _ = takeWin(wins, entry.event().sender(), entry);
            }
            Optional<Recorded<ClaimReported>> win = takeWin(wins, execution.executor(), execution.start());
            ownerships.add(() -> listCandidates(execution, win, claimLowerBounds, submission, traits));
        }
        return ownerships;
    }

    private List<Ownership> listCandidates(
            Execution execution,
            Optional<Recorded<ClaimReported>> win,
            List<? extends Recorded<?>> claimLowerBounds,
            List<? extends Recorded<?>> submission,
            EngineTraits traits) {
        List<Ownership> candidates = new ArrayList<>();
        candidates.add(builder.createOwnership(
                execution.executor(),
                win.flatMap(result -> step.findClaimStart(result.event().dispatch()))
                        .<List<? extends Recorded<?>>>map(List::of)
                        .orElse(claimLowerBounds),
                // A win that the body did not follow at once may belong to an earlier ownership, which left no
                // other record.
                win.filter(result -> execution.start().timeNs() - result.timeNs()
                                <= premises.timeouts().stallNs())
                        .<Recorded<?>>map(result -> result)
                        .orElse(execution.start()),
                execution.attempts(),
                traits.namesWorkflows()));
        // An outbox may have held the dependency's delivery too.
        boolean mayPrecedeTriggers = !premises.needsProof() && traits.hasOutbox();
        for (Sender executor : listOtherExecutors(execution, traits)) {
            if (premises.needsProof() && !canProveExecutor(executor, execution, traits)) {
                continue;
            }
            candidates.add(builder.createOwnership(
                    executor,
                    mayPrecedeTriggers ? submission : claimLowerBounds,
                    execution.start(),
                    execution.attempts(),
                    traits.namesWorkflows()));
        }
        return candidates;
    }

    /**
     * Streams the ownerships of a step without an effect. An execution that never entered a gate, such as the retry of a
     * failed body, can have been on any host.
     */
    Stream<Ownership> streamCandidateOwners(Recorded<?> opening, Recorded<?> end) {
        // A body that began only after the end need not belong to the claim that was abandoned.
        List<Recorded<GateEntered>> entries = step.listEvents(GateEntered.class).stream()
                .filter(entry -> premises.needsProof() || !clocks.isBefore(end, entry))
                .toList();
        Stream<Ownership> entrants = entries.stream()
                .map(entry -> entry.event().sender())
                .distinct()
                .map(executor -> builder.createOwnership(executor, List.of(opening), end, List.of(), false));
        if (!Set.copyOf(gateEntries.failed()).containsAll(entries)) {
            return entrants;
        }
        List<Recorded<?>> claimLowerBounds = List.of(entries.isEmpty() ? opening : entries.getLast());
        return Stream.concat(
                entrants,
                history.incarnations().listAll().stream()
                        .map(executor -> builder.createOwnership(executor, claimLowerBounds, end, List.of(), false)));
    }

    /**
     * Lists the wins that date an execution, which none does if a server selects the executor. A manifest that omits that
     * setting gets the doubt only if the step's one win can have been a submission: it led to {@code first}, on another host.
     */
    private List<Recorded<ClaimReported>> listExecutorWins(Execution first) {
        List<Recorded<ClaimReported>> wins = step.listEvents(ClaimReported.class).stream()
                .filter(result -> result.event().won())
                .toList();
        boolean isAssigned = premises.hasServerAssignment()
                && (history.run().manifest().hasServerAssignment()
                        || (wins.size() == 1 && maySubmit(wins.getFirst(), first)));
        return isAssigned ? List.of() : wins;
    }

    private boolean maySubmit(Recorded<ClaimReported> win, Execution first) {
        return !win.event().sender().equals(first.executor())
                && step.findClaimStart(win.event().dispatch())
                        .filter(start -> clocks.isBefore(start, first.start()))
                        .isPresent();
    }

    /** Returns the first dispatch of a step that awaits one, or else the attempts of the dependency that was sent last. */
    private List<? extends Recorded<?>> listTriggers(int agent) {
        if (workflow.awaitsDispatch() && step.getStep() == workflow.firstStep()) {
            return step.listEvents(Dispatched.class).stream().limit(1).toList();
        }
        Map<Integer, Long> firstTimesNs = new TreeMap<>();
        List<Recorded<Attempt>> attempts = new ArrayList<>(step.getDependencyAttempts());
        attempts.forEach(sent -> firstTimesNs.merge(
                sent.event().step(), premises.certainty().selectStartNs(clocks.convertTime(sent, agent)), Math::min));
        attempts.removeIf(sent -> sent.event().step()
                != Collections.max(firstTimesNs.entrySet(), Map.Entry.comparingByValue())
                        .getKey());
        return attempts;
    }

    /** Removes the first win whose claim can have led to {@code start}, and returns it if it was reported before that. */
    private Optional<Recorded<ClaimReported>> takeWin(
            Map<Sender, Queue<Recorded<ClaimReported>>> winsBySender, Sender executor, Recorded<?> start) {
        Queue<Recorded<ClaimReported>> wins = winsBySender.getOrDefault(executor, new ArrayDeque<>());
        Optional<Recorded<ClaimReported>> win = Optional.ofNullable(wins.peek())
                .filter(result -> clocks.isBefore(
                        step.findClaimStart(result.event().dispatch()).orElse(result), start));
        win.ifPresent(wins::remove);
        return win.filter(result -> clocks.isBefore(result, start));
    }

    /**
     * A process that never learned of the workflow saved none of its deliveries. If the links show no ids, an effect after the
     * completion needs another record that {@code executor} had the workflow.
     */
    private boolean canProveExecutor(Sender executor, Execution execution, EngineTraits traits) {
        if (traits.namesWorkflows()) {
            return history.claimBounds().findBoundNs(workflow, executor) < TimeRange.INFINITY_NS;
        }
        return history.log()
                        .findCompletion(workflow)
                        .filter(completion -> clocks.isBefore(completion, execution.start()))
                        .isEmpty()
                || step.getDependencyAttempts().stream()
                        .anyMatch(attempt -> attempt.event().sender().equals(executor))
                || (step.getStep() == workflow.firstStep() && hasReceivedSubmission(executor));
    }

    /** A load can move a workflow from its planned host. */
    private boolean hasReceivedSubmission(Sender executor) {
        return history.log()
                .findSubmission(workflow)
                .filter(submission -> submission.event().host() == executor.host())
                .isPresent();
    }

    /** Without a gate entry the sender need not be the executor: it may have found the delivery in an outbox. */
    private List<Sender> listOtherExecutors(Execution execution, EngineTraits traits) {
        Sender sender = execution.executor();
        if (execution.start().event() instanceof GateEntered
                || (!traits.hasOutbox() && (premises.needsProof() || sender.incarnation() == 1))) {
            return List.of();
        }
        return traits.relaysDeliveries()
                ? history.incarnations().listAll().stream()
                        .filter(other -> !other.equals(sender))
                        .toList()
                : IntStream.range(1, sender.incarnation())
                        .mapToObj(incarnation -> new Sender(sender.host(), incarnation))
                        .toList();
    }
}
