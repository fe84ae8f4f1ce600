package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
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
    private final EngineTimeouts timeouts;
    private final Certainty certainty;
    private final FactSelector selector;
    private final StepWait wait;
    private final List<Recorded<GateEntered>> unsentEntries;
    private final List<Recorded<GateEntered>> failedEntries;

    OwnershipBuilder(RunHistory history, StepRecords step, EngineTimeouts timeouts, Certainty certainty) {
        this.history = history;
        this.step = step;
        this.timeouts = timeouts;
        this.certainty = certainty;
        clocks = history.clocks();
        workflow = history.plan().getWorkflowOfStep(step.getStep());
        selector = new FactSelector(history, step, timeouts, certainty);
        wait = new StepWait(history, step, timeouts, certainty);
        unsentEntries = listUnsentEntries(step);
        failedEntries = listFailedEntries(step);
    }

    /** Lists, for each of the first {@code maxCount} executions to leave a record, the ownerships of its possible executors. */
    List<List<Ownership>> listExecutions(EngineTraits traits, int maxCount) {
        int agent = step.getAttempts().getFirst().getAgent();
        List<Execution> executions = new ArrayList<>(step.getExecutions());
        executions.sort(Comparator.comparingLong(execution -> clocks.estimateTimeNs(execution.start(), agent)));
        List<? extends Recorded<?>> triggers = listTriggers(agent);
        List<? extends Recorded<?>> submission =
                history.log().findSubmission(workflow).map(List::of).orElse(List.of());
        // An engine that ran the step before its trigger, as one with an outbox can, is not bound by the trigger.
        boolean ranEarlier = triggers.stream()
                .allMatch(trigger -> clocks.isBefore(executions.getFirst().start(), trigger));
        List<? extends Recorded<?>> openings = ranEarlier ? submission : triggers;
        Map<Sender, Queue<Recorded<ClaimReported>>> wins = step.listEvents(ClaimReported.class).stream()
                .filter(result -> result.event().won())
                .collect(Collectors.groupingBy(
                        result -> result.event().sender(), Collectors.toCollection(ArrayDeque::new)));

        Queue<Recorded<GateEntered>> pendingEntries = new ArrayDeque<>(unsentEntries);
        List<List<Ownership>> ownerships = new ArrayList<>();
        for (Execution execution : executions.subList(0, Math.min(maxCount, executions.size()))) {
            // A body that sent nothing has used up its win too.
            while (!pendingEntries.isEmpty() && clocks.isBefore(pendingEntries.peek(), execution.start())) {
                Recorded<GateEntered> entry = pendingEntries.remove();
                var _ = takeWin(wins, entry.event().sender(), entry);
            }
            Optional<Recorded<ClaimReported>> win = takeWin(wins, execution.executor(), execution.start());
            List<Ownership> candidates = new ArrayList<>();
            candidates.add(createOwnership(
                    execution.executor(),
                    win.flatMap(result -> step.findClaimStart(result.event().dispatch()))
                            .<List<? extends Recorded<?>>>map(List::of)
                            .orElse(openings),
                    // A win that the body did not follow at once may belong to an earlier ownership, which left no
                    // other record.
                    win.filter(result -> execution.start().timeNs() - result.timeNs() <= timeouts.stallNs())
                            .<Recorded<?>>map(result -> result)
                            .orElse(execution.start()),
                    execution.attempts(),
                    traits.namesWorkflows()));
            // An outbox may have held the dependency's delivery too.
            boolean mayPrecedeTriggers = certainty == Certainty.POSSIBLE && traits.hasOutbox();
            for (Sender executor : listOtherExecutors(execution, traits)) {
                // A process that never learned of the workflow saved none of its deliveries.
                if (certainty == Certainty.PROVEN
                        && traits.namesWorkflows()
                        && history.claimBounds().findBoundNs(workflow, executor) == TimeRange.INFINITY_NS) {
                    continue;
                }
                candidates.add(createOwnership(
                        executor,
                        mayPrecedeTriggers ? submission : openings,
                        execution.start(),
                        execution.attempts(),
                        traits.namesWorkflows()));
            }
            ownerships.add(candidates);
        }
        return ownerships;
    }

    /**
     * Streams the ownerships of a step without an effect. An execution that never entered a gate, such as the retry of a
     * failed body, can have been on any host.
     */
    Stream<Ownership> streamAbandoners(Recorded<?> opening, Recorded<?> end) {
        // A body that began only after the end need not belong to the claim that was abandoned.
        List<Recorded<GateEntered>> entries = step.listEvents(GateEntered.class).stream()
                .filter(entry -> certainty == Certainty.PROVEN || !clocks.isBefore(end, entry))
                .toList();
        Stream<Ownership> entrants = entries.stream()
                .map(entry -> entry.event().sender())
                .distinct()
                .map(executor -> createOwnership(executor, List.of(opening), end, List.of(), false));
        if (!Set.copyOf(failedEntries).containsAll(entries)) {
            return entrants;
        }
        List<Recorded<?>> openings = List.of(entries.isEmpty() ? opening : entries.getLast());
        return Stream.concat(
                entrants,
                history.incarnations().listAll().stream()
                        .map(executor -> createOwnership(executor, openings, end, List.of(), false)));
    }

    /** Returns whether a dependent step provably began before {@code start}. */
    boolean followsDependent(Recorded<?> start) {
        return step.getDependentStarts().stream().anyMatch(dependent -> clocks.isBefore(dependent, start));
    }

    /** Returns the first dispatch of a step that awaits one, or else the attempts of the dependency that was sent last. */
    private List<? extends Recorded<?>> listTriggers(int agent) {
        if (workflow.awaitsDispatch() && step.getStep() == workflow.firstStep()) {
            return step.listEvents(Dispatched.class).stream().limit(1).toList();
        }
        Map<Integer, Long> firstTimesNs = new TreeMap<>();
        List<Recorded<Attempt>> attempts = new ArrayList<>(step.getDependencyAttempts());
        attempts.forEach(sent -> firstTimesNs.merge(sent.event().step(), selectStartNs(sent, agent), Math::min));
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

    /** Without a gate entry the sender need not be the executor: it may have found the delivery in an outbox. */
    private List<Sender> listOtherExecutors(Execution execution, EngineTraits traits) {
        Sender sender = execution.executor();
        if (execution.start().event() instanceof GateEntered
                || (!traits.hasOutbox() && (certainty == Certainty.PROVEN || sender.incarnation() == 1))) {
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

    private Ownership createOwnership(
            Sender executor,
            List<? extends Recorded<?>> openings,
            Recorded<?> start,
            List<Recorded<Attempt>> attempts,
            boolean namesWorkflows) {
        int agent = history.incarnations().getAgent(executor);
        long startNs = certainty.selectDeadlineNs(clocks.convertTime(start, agent));
        long openingNs = openings.stream()
                .mapToLong(opening -> selectStartNs(opening, agent))
                .min()
                .orElse(certainty.selectStartNs(TimeRange.UNBOUNDED));
        TimeRange lifetime = history.incarnations().getLifetime(executor);
        long dueNs = wait.findDueNs(openingNs, agent);
        long claimNs = Math.max(lifetime.minNs(), Math.min(Math.max(openingNs, dueNs), startNs));
        long dependencyNs = TimeRange.INFINITY_NS;
        long namedNs = history.claimBounds().findBoundNs(workflow, executor);
        long workflowLeaseNs = namedNs;
        for (Recorded<Attempt> attempt : step.getDependencyAttempts()) {
            if (attempt.event().sender().equals(executor)) {
                dependencyNs = Math.min(dependencyNs, attempt.timeNs());
            } else {
                workflowLeaseNs = TimeRange.INFINITY_NS;
            }
        }
        List<Fact> disturbances = selector.selectDisturbances(executor, agent, claimNs, startNs, attempts);
        List<Fact> heldMessages = new ArrayList<>(disturbances);
        heldMessages.removeIf(hold -> !hold.kind().isHeldMessage());
        long maxAgeNs = dependencyNs <= claimNs ? timeouts.takeoverNs() : timeouts.stallNs();
        disturbances.removeIf(
                hold -> belongsToAnotherStep(hold, claimNs - maxAgeNs) || precedesClaim(hold, executor, startNs));
        // Another step's message can still block the thread that renews this lease, for as long as both last.
        // A step that was claimed ahead has a lease before it begins.
        long leaseStartNs = certainty == Certainty.POSSIBLE && workflow.waitKind() != null ? claimNs : startNs;
        for (Fact hold : heldMessages) {
            if (belongsToAnotherStep(hold, claimNs - maxAgeNs)
                    && leaseStartNs + timeouts.takeoverNs() / 4 <= hold.getEndNs()) {
                disturbances.add(hold.withPeriod(new TimeRange(leaseStartNs, hold.getEndNs())));
            }
        }
        List<Long> attemptTimesNs = new ArrayList<>();
        attempts.forEach(attempt -> attemptTimesNs.add(selectStartNs(attempt, agent)));
        attemptTimesNs.sort(null);
        long earliestClaimNs = Math.max(claimNs, findRetryBoundNs(start, claimNs, agent, disturbances));
        List<Fact> peerHolds = selector.selectPeerHolds(executor, agent, startNs);
        if (namesWorkflows) {
            List<Fact> delays =
                    Stream.concat(disturbances.stream(), peerHolds.stream()).toList();
            earliestClaimNs = Math.max(earliestClaimNs, findClaimBoundNs(namedNs, startNs, delays));
        }
        List<Fact> longPolls = new ArrayList<>(history.linkFacts().listLongPolls(executor, claimNs, startNs));
        longPolls.addAll(peerHolds);
        selector.streamPushPeriods(executor, disturbances).forEach(longPolls::add);
        return new Ownership(
                executor,
                agent,
                start,
                startNs,
                findGateOpeningNs(attempts, agent),
                earliestClaimNs,
                dueNs,
                namesWorkflows ? history.claimBounds().listNamings(workflow, executor, startNs) : List.of(),
                workflowLeaseNs,
                dependencyNs <= startNs ? dependencyNs : -TimeRange.INFINITY_NS,
                lifetime.maxNs(),
                selectFirstDeadlineNs(
                        history.log().findCompletion(workflow).map(List::of).orElse(List.of()), agent),
                precedesWait() ? -TimeRange.INFINITY_NS : selectFirstDeadlineNs(step.getDependentStarts(), agent),
                attemptTimesNs,
                !attemptTimesNs.isEmpty()
                        && history.streams().listSlowAckPeriods(executor.host()).stream()
                                .anyMatch(period -> period.containsTime(attemptTimesNs.getLast())),
                unsentEntries.stream().limit(1).anyMatch(entry -> clocks.isBefore(entry, start)),
                hasRunBefore(executor, start) ? List.of() : heldMessages,
                disturbances,
                longPolls);
    }

    private boolean hasRunBefore(Sender executor, Recorded<?> start) {
        return step.getExecutions().stream()
                .limit(LossMatcher.MAX_EXECUTIONS)
                .anyMatch(other -> other.executor().equals(executor) && clocks.isBefore(other.start(), start));
    }

    private long findGateOpeningNs(List<Recorded<Attempt>> attempts, int agent) {
        String executionId =
                attempts.isEmpty() ? "" : attempts.getFirst().event().executionId();
        return Optional.<Recorded<?>>empty()
                .or(() -> step.findGateOpening(executionId))
                .or(() -> step.findGateEntry(executionId))
                .map(record -> selectStartNs(record, agent))
                .orElse(-TimeRange.INFINITY_NS);
    }

    /**
     * A wait for a timer, a signal or the next tick begins without a record, and counts as a dependent step. A wait for
     * a sibling does not, since an engine may record its branches only at their join.
     */
    private boolean precedesWait() {
        return workflow.isSchedule() || (workflow.waitKind() != null && step.getStep() == workflow.firstStep());
    }

    /** A message that was held before the step was claimable matters only to a workflow lease that had not yet ended. */
    private boolean belongsToAnotherStep(Fact hold, long limitNs) {
        return (hold.kind() == Kind.MESSAGE_HOLD || hold.kind() == Kind.CLOSED_HOLD) && hold.getStartNs() < limitNs;
    }

    /** A host that learned of the workflow only when its poll was released had nothing to lose in that hold. */
    private boolean precedesClaim(Fact hold, Sender executor, long startNs) {
        return hold.kind() == Kind.POLL_HOLD
                && new TimeRange(hold.getEndNs() - timeouts.getRecordDelayNs(), startNs)
                        .containsTime(history.claimBounds().findArrivalNs(workflow, executor));
    }

    /** Returns the earliest claim of an executor whose links first carried the workflow's id at {@code namedNs}. */
    private long findClaimBoundNs(long namedNs, long startNs, List<Fact> disturbances) {

        if (namedNs > startNs) {
            return -TimeRange.INFINITY_NS;
        }
        // An engine may claim by a key of its own and read the workflow next, and a delay can come between the two.
        return listStoreDelays(disturbances).stream()
                        .filter(delay -> delay.containsTime(namedNs))
                        .mapToLong(TimeRange::minNs)
                        .reduce(namedNs, Math::min)
                - timeouts.getRecordDelayNs();
    }

    /** A retry follows the execution that failed, unless its executor may be an earlier owner that was delayed. */
    private long findRetryBoundNs(Recorded<?> start, long claimNs, int agent, List<Fact> causes) {
        // Only a gate entry shows who ran the body, and when.
        if (!(start.event() instanceof GateEntered entered)) {
            return -TimeRange.INFINITY_NS;
        }
        // The reply to a long poll can be a late grant.
        List<TimeRange> delays = new ArrayList<>(listStoreDelays(causes));
        history.linkFacts()
                .listLongPolls(entered.sender(), claimNs, start.timeNs())
                .forEach(poll -> delays.add(new TimeRange(poll.getStartNs(), poll.getEndNs() + timeouts.stallNs())));
        return failedEntries.stream()
                .filter(entry -> clocks.isBefore(entry, start))
                .mapToLong(entry -> selectStartNs(entry, agent))
                .filter(entryNs -> entryNs < claimNs + timeouts.stepNs())
                .filter(entryNs -> delays.stream().noneMatch(delay -> delay.containsTime(entryNs)))
                .map(entryNs -> entryNs - timeouts.getRecordDelayNs(certainty))
                .reduce(-TimeRange.INFINITY_NS, Math::max);
    }

    /** Lists the gate entries of the executions whose body failed, or whose attempts were all refused. */
    private static List<Recorded<GateEntered>> listFailedEntries(StepRecords step) {
        Set<String> failedIds = new HashSet<>();
        step.listEvents(BodyFailed.class)
                .forEach(failure -> failedIds.add(failure.event().executionId()));
        step.listEvents(AttemptRefused.class)
                .forEach(refusal -> failedIds.add(refusal.event().executionId()));
        return listUnsentEntries(step).stream()
                .filter(entry -> failedIds.contains(entry.event().executionId()))
                .toList();
    }

    /** Lists the gate entries of the executions without an effect. */
    private static List<Recorded<GateEntered>> listUnsentEntries(StepRecords step) {
        Set<String> sentIds = step.getAttempts().stream()
                .map(attempt -> attempt.event().executionId())
                .collect(Collectors.toSet());
        return step.listEvents(GateEntered.class).stream()
                .filter(entry -> !sentIds.contains(entry.event().executionId()))
                .toList();
    }

    /** Lists the disjoint periods in which {@code causes} delayed the store's replies, each with the time to react. */
    private List<TimeRange> listStoreDelays(List<Fact> causes) {
        return TimeRange.mergeRanges(causes.stream()
                .filter(cause -> cause.kind().delaysStore())
                .map(cause -> new TimeRange(cause.getStartNs(), cause.getEndNs() + timeouts.stallNs()))
                .toList());
    }

    private long selectStartNs(Recorded<?> record, int agent) {
        return certainty.selectStartNs(clocks.convertTime(record, agent));
    }

    private long selectFirstDeadlineNs(List<? extends Recorded<?>> records, int agent) {
        long firstNs = TimeRange.INFINITY_NS;
        for (Recorded<?> record : records) {
            firstNs = Math.min(firstNs, certainty.selectDeadlineNs(clocks.convertTime(record, agent)));
        }
        return firstNs;
    }
}
