package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.ServingMembers;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says which faults of members touched an executor of {@code step}. The others count only through the waits and the failed
 * requests that they caused, which are noise.
 */
record MemberFactFilter(RunHistory history, StepRecords step, EngineTimeouts timeouts) {
    /** Returns the part of {@code fault}, which hits members, that touched the execution of {@code executor} that began at {@code startNs}. */
    Optional<Fact> selectFault(Fact fault, Sender executor, int agent, long startNs) {
        NodeId member = history.processFacts().findMember(fault).orElse(null);
        if (member == null) {
            return Optional.of(fault).filter(hold -> !hasAdvancedDuring(hold));
        }
        if (!hasServed(member, fault, executor, agent) || hasCompletedEarlyIn(fault)) {
            return Optional.empty();
        }
        Fact untilFailover = endAtFailover(fault, member, executor, agent);
        // The lease of an execution that was under way can still end while its host changes the member.
        boolean beganAfterFailover = convertLatestNs(untilFailover.getEndNs(), fault.agent(), agent) < startNs;
        return Optional.of(fault.kind() == Kind.MEMBER_OUTAGE || beganAfterFailover ? untilFailover : fault);
    }

    private boolean hasServed(NodeId member, Fact fault, Sender executor, int agent) {
        ServingMembers members = history.streams().getServingMembers();
        // A grant that a held member kept back reaches its host at the end of the hold.
        long lastNs = timeouts.stallNs()
                + (fault.kind() == Kind.MEMBER_HOLD
                        ? fault.getEndNs()
                        : fault.getStartNs() + fault.startUncertaintyNs());
        TimeRange periodOnHost = history.clocks().convertRange(fault.period(), fault.agent(), agent);
        return members.hasServedHost(
                        member, getWorkflow(), executor.host(), convertLatestNs(lastNs, fault.agent(), agent))
                || members.hasServedService(member, getWorkflow(), lastNs)
                || (members.mayServeUnseen(member)
                        && history.connectionFacts()
                                .findFailedRequest(executor, member, periodOnHost)
                                .isPresent());
    }

    /** A fault excuses no step that the host claims once another member serves the workflow for it. */
    private Fact endAtFailover(Fact fault, NodeId member, Sender executor, int agent) {
        long landingNs = fault.getStartNs() + fault.startUncertaintyNs();
        long failoverNs = history.streams()
                .getServingMembers()
                .findReplacementNs(
                        member, getWorkflow(), executor.host(), convertLatestNs(landingNs, fault.agent(), agent));
        long endNs = Math.min(fault.getEndNs(), convertLatestNs(failoverNs, agent, fault.agent()));
        return new Fact(
                fault.kind(),
                null,
                fault.agent(),
                new TimeRange(fault.getStartNs(), endNs),
                fault.records(),
                fault.startUncertaintyNs());
    }

    private long convertLatestNs(long timeNs, int sourceAgent, int targetAgent) {
        return history.clocks()
                .convertRange(new TimeRange(timeNs, timeNs), sourceAgent, targetAgent)
                .maxNs();
    }

    private PlannedWorkflow getWorkflow() {
        return history.plan().getWorkflowOfStep(step.getStep());
    }

    /** An isolated member that completed the workflow before any lease could end, and before the repeat, was still serving. */
    private boolean hasCompletedEarlyIn(Fact fault) {
        TimeRange firstLease = new TimeRange(fault.getStartNs(), fault.getStartNs() + timeouts.takeoverNs())
                .intersectRange(fault.period());
        return fault.kind() == Kind.MEMBER_HOLD
                && history.findCompletionOfStep(step.getStep())
                        .filter(completion -> isInPeriod(completion, firstLease, fault.agent()))
                        .filter(completion -> streamStarts()
                                        .filter(start -> history.clocks().isBefore(start, completion))
                                        .count()
                                == 1)
                        .isPresent();
    }

    /**
     * A store that granted a step or completed the workflow during {@code hold} does not wait for the links between its members.
     * The end of the hold is recorded late, and an execution at its start may have been granted earlier.
     */
    private boolean hasAdvancedDuring(Fact hold) {
        TimeRange untilRelease = new TimeRange(hold.getStartNs(), hold.getEndNs() - timeouts.stallNs());
        TimeRange grants = hold.period().addMargin(-timeouts.stallNs());
        return streamStarts().anyMatch(start -> isInPeriod(start, grants, hold.agent()))
                || Stream.<Recorded<?>>concat(
                                step.getDependentStarts().stream(),
                                history.findCompletionOfStep(step.getStep()).stream())
                        .anyMatch(progress -> isInPeriod(progress, untilRelease, hold.agent()));
    }

    private Stream<Recorded<?>> streamStarts() {
        return step.getExecutions().stream().map(Execution::start);
    }

    private boolean isInPeriod(Recorded<?> record, TimeRange period, int agent) {
        return period.getLengthNs() >= 0
                && period.overlapsRange(history.clocks().convertTime(record, agent));
    }
}
