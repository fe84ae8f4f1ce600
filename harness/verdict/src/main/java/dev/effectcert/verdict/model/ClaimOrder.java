package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Bounds a claim by the messages and executions that must have preceded it. Each bound is minus infinity if there is none. */
record ClaimOrder(
        RunHistory history, StepRecords step, PlannedWorkflow workflow, Premises premises, GateEntries gateEntries) {
    /**
     * Returns the held request that was the claim of the execution that began at {@code startNs}. The store saw it only on
     * its release, so the hold cost the executor nothing.
     *
     * @param claimableNs a request that was held before this is the claim of an earlier step
     * @param finishedNs when the workflow was complete or a dependent step had begun. The races show only that this request
     *     refuses a step that a rival holds on a dispatch, so an earlier release may have confirmed an earlier claim
     */
    Optional<Fact> findHeldClaim(List<Fact> facts, long submissionNs, long claimableNs, long finishedNs, long startNs) {
        // A host can claim one branch or tick, and start it only once it has claimed the next.
        if (workflow.branched() || workflow.isSchedule()) {
            return Optional.empty();
        }
        long delayNs = premises.timeouts().getRecordDelayNs();
        return facts.stream()
                .filter(hold -> hold.kind() == Kind.CLAIM_REQUEST_HOLD && claimableNs <= hold.getStartNs() + delayNs)
                .filter(hold -> finishedNs <= hold.getEndNs() && hold.getEndNs() - delayNs <= startNs)
                // In a batch, the host can wait at the claim of another workflow.
                .filter(hold -> !ExperimentAttempt.isSiblingFault(
                        history.log().getRecords(), hold.records().getFirst(), workflow.index()))
                // Another delay can have held a claim that the host had made by another request.
                .filter(hold -> premises.needsProof() || !isStartDelayed(facts, hold, startNs))
                .filter(hold -> premises.needsProof() || !mayBeInRecovery(hold, submissionNs))
                .max(Comparator.comparingLong(Fact::getEndNs));
    }

    /** The races see no recovery, which can claim by another request, and send the request of {@code hold} afterwards. */
    private boolean mayBeInRecovery(Fact hold, long submissionNs) {
        Stream<Recorded<?>> starts =
                Stream.concat(step.getExecutions().stream().map(Execution::start), gateEntries.unsent().stream());
        return starts.anyMatch(start ->
                        history.clocks().convertTime(start, hold.agent()).minNs() < hold.getStartNs())
                || history.incarnations().listAll().stream()
                        .flatMap(sender -> history.processFacts()
                                .streamForHost(
                                        sender.host(), history.incarnations().getAgent(sender)))
                        .anyMatch(fault -> mayStartRecovery(fault, hold, submissionNs));
    }

    /** The held messages of a batch begin together, and none of them displaces an owner before a renewal is due. */
    private boolean mayStartRecovery(Fact fault, Fact hold, long submissionNs) {
        TimeRange period = history.clocks().convertRange(fault.period(), fault.agent(), hold.agent());
        long delayNs = fault.kind().isHeldMessage()
                ? Tolerances.getRenewalIntervalNs(premises.timeouts().takeoverNs())
                : 0;
        return !fault.kind().isNoise()
                && submissionNs <= period.maxNs()
                && period.minNs() + delayNs < hold.getStartNs();
    }

    private static boolean isStartDelayed(List<Fact> facts, Fact hold, long startNs) {
        TimeRange period = new TimeRange(hold.getStartNs(), startNs);
        List<Fact> others = facts.stream()
                .filter(fact -> fact.kind().delaysStore() && !fact.equals(hold))
                .toList();
        return period.measureOverlapNs(Fact.mergePeriods(others.stream()))
                >= Tolerances.getRecordedShareNs(period.getLengthNs());
    }

    /** Returns the earliest claim of an executor whose links first carried the workflow's id at {@code namedNs}. */
    long findNamingBoundNs(long namedNs, long startNs, List<Fact> facts) {

        if (namedNs > startNs) {
            return -TimeRange.INFINITY_NS;
        }
        // An engine may claim by a key of its own and read the workflow next, and a delay can come between the two.
        return listStoreDelays(facts).stream()
                        .filter(delay -> delay.containsTime(namedNs))
                        .mapToLong(TimeRange::minNs)
                        .reduce(namedNs, Math::min)
                - premises.timeouts().getRecordDelayNs();
    }

    /** Returns the first message that can have been a claim from {@code earliestNs} on. Messages that never paused have no new record. */
    long findClaimMessageNs(Sender executor, long earliestNs, long startNs) {
        return history.claimBounds()
                .streamArrivalsNs(workflow, executor)
                .filter(new TimeRange(earliestNs - premises.timeouts().stallNs(), startNs)::containsTime)
                .min()
                .orElse(earliestNs);
    }

    /** A retry follows the execution that failed, unless its executor may be an earlier owner that was delayed. */
    long findRetryBoundNs(Recorded<?> start, long claimNs, int agent, List<Fact> causes) {
        // Only a gate entry shows who ran the body, and when.
        if (!(start.event() instanceof GateEntered entered)) {
            return -TimeRange.INFINITY_NS;
        }
        // The reply to a long poll can be a late grant.
        List<TimeRange> delays = new ArrayList<>(listStoreDelays(causes));
        history.linkFacts()
                .listLongPolls(entered.sender(), claimNs, start.timeNs())
                .forEach(poll -> delays.add(new TimeRange(
                        poll.getStartNs(), poll.getEndNs() + premises.timeouts().stallNs())));
        return gateEntries.failed().stream()
                .filter(entry -> history.clocks().isBefore(entry, start))
                .mapToLong(entry ->
                        premises.certainty().selectStartNs(history.clocks().convertTime(entry, agent)))
                .filter(entryNs -> entryNs < claimNs + premises.timeouts().stepNs())
                .filter(entryNs -> delays.stream().noneMatch(delay -> delay.containsTime(entryNs)))
                .map(entryNs -> entryNs - premises.getRecordDelayNs())
                .reduce(-TimeRange.INFINITY_NS, Math::max);
    }

    /** Lists the disjoint periods in which {@code causes} delayed the store's replies, each with the time to react. */
    private List<TimeRange> listStoreDelays(List<Fact> causes) {
        return TimeRange.mergeRanges(causes.stream()
                .filter(cause -> cause.kind().delaysStore())
                .map(cause -> new TimeRange(
                        cause.getStartNs(),
                        cause.getEndNs() + premises.timeouts().stallNs()))
                .toList());
    }
}
