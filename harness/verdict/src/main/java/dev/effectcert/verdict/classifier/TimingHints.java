package dev.effectcert.verdict.classifier;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.model.EngineTimeouts;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** Names the timing of the manifest that an unexplained repeat contradicts. Each hint is a clause, or empty. */
record TimingHints(RunHistory history, EngineTimeouts timeouts) {
    /** Each hint compares every pair of these. */
    private static final int MAX_EXECUTIONS = 16;

    String formatStepTimeout(StepRecords step) {
        return looksLikeStepTimeout(step)
                ? "; its owner was still in the step's body, so declare timings.stepTimeout if the engine runs a slow step again by design"
                : "";
    }

    /** A lease for a whole host or workflow is already partly used at a claim that does not renew it. */
    String formatEarlyTakeover(StepRecords step) {
        if (history.run().manifest().hasConnectionOwnership() || timeouts.takeoverNs() == TimeRange.INFINITY_NS) {
            return "";
        }
        List<Execution> executions =
                step.getExecutions().stream().limit(MAX_EXECUTIONS).toList();
        return executions.stream()
                .flatMapToLong(owner -> executions.stream()
                        .filter(successor ->
                                successor.executor().host() != owner.executor().host())
                        .flatMapToLong(successor -> streamHeldTimesNs(owner, successor)))
                .filter(heldNs -> heldNs < timeouts.takeoverNs())
                .mapToObj(
                        heldNs -> "; another host began only " + Messages.formatDuration(heldNs)
                                + " after the owner was cut off, but timings.takeoverTimeout must be the least time from a claim to a takeover, which for a lease that claims do not renew is that lease less its renewal interval")
                .findFirst()
                .orElse("");
    }

    /** Streams for how long each hold of {@code owner} had lasted when {@code successor} began during it. */
    private LongStream streamHeldTimesNs(Execution owner, Execution successor) {
        int agent = history.incarnations().getAgent(owner.executor());
        long startNs = history.clocks().estimateTimeNs(successor.start(), agent);
        return history.processFacts()
                .streamForHost(owner.executor().host(), agent)
                .filter(hold -> hold.kind().isHold() && owner.executor().equals(hold.sender()))
                .map(Fact::period)
                .filter(period -> period.containsTime(startNs))
                .mapToLong(period -> startNs - period.minNs());
    }

    /** Returns whether an undisturbed owner had been at its gate for {@code takeoverTimeout} when the next execution began. */
    private boolean looksLikeStepTimeout(StepRecords step) {
        Clocks clocks = history.clocks();
        return timeouts.stepNs() == TimeRange.INFINITY_NS
                && step.getExecutions().stream()
                        .limit(MAX_EXECUTIONS)
                        .filter(owner -> owner.start().event() instanceof GateEntered && !hasFaultInBody(owner))
                        .anyMatch(owner -> step.getExecutions().stream()
                                .filter(other -> !other.equals(owner))
                                .map(Execution::start)
                                .min(Comparator.comparingLong(start -> clocks.estimateTimeNs(
                                        start, owner.start().getAgent())))
                                .filter(next ->
                                        clocks.isBefore(next, owner.attempts().getFirst()))
                                .filter(next -> clocks.measureElapsed(owner.start(), next)
                                                        .maxNs()
                                                + timeouts.stallNs()
                                        >= timeouts.takeoverNs())
                                .isPresent());
    }

    private boolean hasFaultInBody(Execution execution) {
        Recorded<Attempt> attempt = execution.attempts().getFirst();
        return history.processFacts()
                .streamForHost(attempt.event().sender().host(), attempt.getAgent())
                .anyMatch(fault -> !fault.kind().isNoise()
                        && fault.period()
                                .overlapsRange(new TimeRange(execution.start().timeNs(), attempt.timeNs())));
    }
}
