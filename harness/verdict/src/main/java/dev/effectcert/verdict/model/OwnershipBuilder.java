package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Collects what the records show of one executor's ownership of a step. */
final class OwnershipBuilder {
    private static final Set<Kind> HOLDS_OF_ONE_STEP =
            Set.of(Kind.MESSAGE_HOLD, Kind.CLAIM_REQUEST_HOLD, Kind.CLOSED_HOLD);

    private final RunHistory history;
    private final Clocks clocks;
    private final StepRecords step;
    private final PlannedWorkflow workflow;
    private final Premises premises;
    private final EngineTimeouts timeouts;
    private final Certainty certainty;
    private final GateEntries gateEntries;
    private final FactSelector selector;
    private final StepWait wait;
    private final ClaimOrder claimOrder;

    OwnershipBuilder(RunHistory history, StepRecords step, Premises premises, GateEntries gateEntries) {
        this.history = history;
        this.step = step;
        this.premises = premises;
        this.gateEntries = gateEntries;
        timeouts = premises.timeouts();
        certainty = premises.certainty();
        clocks = history.clocks();
        workflow = history.plan().getWorkflowOfStep(step.getStep());
        selector = new FactSelector(history, step, premises);
        wait = new StepWait(history, step, premises);
        claimOrder = new ClaimOrder(history, step, workflow, premises, gateEntries);
    }

    /**
     * Creates the ownership of the execution whose first record is {@code start}.
     *
     * @param claimLowerBounds the claim followed at least one of these records
     * @param namesWorkflows whether a claim of this engine shows the workflow's id
     */
    Ownership createOwnership(
            Sender executor,
            List<? extends Recorded<?>> claimLowerBounds,
            Recorded<?> start,
            List<Recorded<Attempt>> attempts,
            boolean namesWorkflows) {
        int agent = history.incarnations().getAgent(executor);
        Activity activity = createActivity(executor, agent, start, attempts);
        long startNs = activity.startNs();
        long openingNs = claimLowerBounds.stream()
                .mapToLong(bound -> selectStartNs(bound, agent))
                .min()
                .orElse(-TimeRange.INFINITY_NS);
        long submissionNs = history.log()
                .findSubmission(workflow)
                .map(submission -> selectStartNs(submission, agent))
                .orElse(-TimeRange.INFINITY_NS);
        TimeRange lifetime = history.incarnations().getLifetime(executor);
        long dueNs = wait.findDueNs(openingNs, agent);
        long dueBoundNs = premises.claimsAhead() ? -TimeRange.INFINITY_NS : dueNs;
        long claimableNs = Math.max(lifetime.minNs(), Math.min(Math.max(openingNs, dueBoundNs), startNs));
        long dependencyNs = findOwnDependencyNs(executor);

        List<Fact> facts = selector.selectFacts(executor, agent, claimableNs, activity, attempts);
        boolean hasRunBefore = hasRunBefore(executor, start);
        Optional<Fact> heldClaim = claimOrder
                .findHeldClaim(facts, submissionNs, claimableNs, findFinishNs(agent), startNs)
                .filter(_ -> activity.hasAttempts());
        heldClaim.ifPresent(facts::remove);
        List<Fact> heldMessages =
                facts.stream().filter(hold -> hold.kind().isHeldMessage()).toList();
        trimEarlierHolds(facts, executor, claimableNs, startNs);

        List<Fact> peerHolds = selector.selectPeerHolds(executor, agent, startNs);
        long namedNs = history.claimBounds().findBoundNs(workflow, executor);
        long earliestNs = LongStream.of(
                        claimableNs,
                        claimOrder.findRetryBoundNs(start, claimableNs, agent, facts),
                        heldClaim
                                .map(hold -> hold.getEndNs() - timeouts.getRecordDelayNs())
                                .orElse(claimableNs),
                        namesWorkflows
                                ? claimOrder.findNamingBoundNs(
                                        namedNs,
                                        startNs,
                                        Stream.concat(facts.stream(), peerHolds.stream())
                                                .toList())
                                : claimableNs)
                .max()
                .orElseThrow();
        List<Fact> longPolls = new ArrayList<>(history.linkFacts().listLongPolls(executor, claimableNs, startNs));
        longPolls.addAll(peerHolds);
        selector.streamPushPeriods(executor, facts).forEach(longPolls::add);
        // A poll can be much older than the grant that its reply reports.
        long workflowLeaseNs = premises.needsProof()
                ? history.claimBounds().findArrivalNs(workflow, executor)
                : Math.max(namedNs, submissionNs);
        long arrivalNs = history.claimBounds()
                .streamArrivalsNs(workflow, executor)
                .filter(timeNs -> earliestNs <= timeNs)
                .reduce(TimeRange.INFINITY_NS, Math::min);
        Claim claim = new Claim(
                earliestNs,
                dueNs,
                dueBoundNs,
                namesWorkflows && namedNs <= startNs
                        ? claimOrder.findClaimMessageNs(executor, earliestNs, startNs)
                        : startNs,
                arrivalNs,
                history.run().manifest().hasServerAssignment() || hasOpenPoll(longPolls, arrivalNs),
                submissionNs,
                hasSentEveryDependency(executor) ? workflowLeaseNs : TimeRange.INFINITY_NS,
                dependencyNs <= startNs ? dependencyNs : -TimeRange.INFINITY_NS,
                hasRunBefore ? List.of() : heldMessages,
                longPolls,
                PollReplies.fromHistory(history, step, executor, namesWorkflows),
                Math.max(dueNs - wait.findMaxLeadNs(), premises.needsProof() ? submissionNs : -TimeRange.INFINITY_NS));
        return new Ownership(executor, agent, claim, activity, createDeadlines(lifetime, agent), facts);
    }

    private boolean hasOpenPoll(List<Fact> polls, long timeNs) {
        return polls.stream()
                .anyMatch(poll -> poll.kind() == Kind.LONG_POLL
                        && poll.period().addMargin(timeouts.getRecordDelayNs()).containsTime(timeNs));
    }

    private Activity createActivity(Sender executor, int agent, Recorded<?> start, List<Recorded<Attempt>> attempts) {
        List<Long> attemptTimesNs = attempts.stream()
                .map(attempt -> selectStartNs(attempt, agent))
                .sorted()
                .toList();
        long startNs = certainty.selectDeadlineNs(clocks.convertTime(start, agent));
        return new Activity(
                start,
                startNs,
                findGateOpeningNs(attempts, agent),
                attemptTimesNs,
                attempts.stream()
                        .filter(attempt -> attempt.event().sender().equals(executor))
                        .map(Recorded::timeNs)
                        .sorted()
                        .toList(),
                !attemptTimesNs.isEmpty()
                        && history.streams().listSlowAckPeriods(executor.host()).stream()
                                .anyMatch(period -> period.containsTime(attemptTimesNs.getLast())),
                gateEntries.findLastUnsentNs(
                        clocks, agent, startNs + premises.model().getRenewalTimeoutNs()));
    }

    private Ownership.Deadlines createDeadlines(TimeRange lifetime, int agent) {
        return new Ownership.Deadlines(
                lifetime.maxNs(),
                selectFirstDeadlineNs(
                        history.log().findCompletion(workflow).stream().toList(), agent),
                precedesWait() ? -TimeRange.INFINITY_NS : selectFirstDeadlineNs(step.getDependentStarts(), agent));
    }

    /** Returns a time by which the workflow was complete or a dependent step had begun, or infinity. */
    private long findFinishNs(int agent) {
        return Stream.<Recorded<?>>concat(
                        history.log().findCompletion(workflow).stream(), step.getDependentStarts().stream())
                .mapToLong(record -> clocks.convertTime(record, agent).maxNs())
                .reduce(TimeRange.INFINITY_NS, Math::min);
    }

    /** Returns when {@code executor} first sent a step on which this one depends, or infinity. */
    private long findOwnDependencyNs(Sender executor) {
        return step.getDependencyAttempts().stream()
                .filter(attempt -> attempt.event().sender().equals(executor))
                .mapToLong(Recorded::timeNs)
                .reduce(TimeRange.INFINITY_NS, Math::min);
    }

    private boolean hasSentEveryDependency(Sender executor) {
        return step.getDependencyAttempts().stream()
                .allMatch(attempt -> attempt.event().sender().equals(executor));
    }

    /** Removes from {@code facts} the part of each hold that belongs to another step. */
    private void trimEarlierHolds(List<Fact> facts, Sender executor, long claimableNs, long startNs) {
        // A message that was held before the step was claimable matters only to a workflow lease that had not yet
        // ended.
        long dependencyNs = findOwnDependencyNs(executor);
        long limitNs = claimableNs - (dependencyNs <= claimableNs ? timeouts.takeoverNs() : timeouts.stallNs());
        List<Fact> earlierHolds = facts.stream()
                .filter(hold -> HOLDS_OF_ONE_STEP.contains(hold.kind()) && hold.getStartNs() < limitNs)
                // A host that went on alone during the hold was not waiting for that message, which may be a renewal.
                .filter(hold -> premises.needsProof()
                        || !hasSentEveryDependency(executor)
                        || !hold.period().containsTime(dependencyNs))
                .toList();
        facts.removeIf(hold -> earlierHolds.contains(hold) || precedesClaim(hold, executor, startNs));
        // Another step's message can still block the thread that renews this lease, for as long as both last.
        // A step that was claimed ahead has a lease before it begins.
        long leaseStartNs = !premises.needsProof() && workflow.waitKind() != null ? claimableNs : startNs;
        long minLengthNs = Tolerances.getRecordedShareNs(Tolerances.getRenewalIntervalNs(timeouts.takeoverNs()));
        earlierHolds.stream()
                .filter(hold -> hold.kind().isHeldMessage() && leaseStartNs + minLengthNs <= hold.getEndNs())
                .forEach(hold -> facts.add(hold.withPeriod(new TimeRange(leaseStartNs, hold.getEndNs()))));
    }

    private boolean hasRunBefore(Sender executor, Recorded<?> start) {
        return step.getExecutions().stream()
                .limit(Tolerances.MAX_EXECUTIONS)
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

    /** A host that learned of the workflow only when its poll was released had nothing to lose in that hold. */
    private boolean precedesClaim(Fact hold, Sender executor, long startNs) {
        return hold.kind() == Kind.POLL_HOLD
                && new TimeRange(hold.getEndNs() - timeouts.getRecordDelayNs(), startNs)
                        .containsTime(history.claimBounds().findArrivalNs(workflow, executor));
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
