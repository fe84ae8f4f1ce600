package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.NodeId;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.ServingMembers;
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
    /** Returns the part of {@code fault}, which hits members, that touched {@code executor}. */
    Optional<Fact> selectFault(Fact fault, Sender executor, int agent) {
        NodeId member = history.processFacts().findMember(fault).orElse(null);
        if (member == null) {
            return Optional.of(fault).filter(hold -> !hasAdvancedDuring(hold));
        }
        if (!hasServed(member, fault, executor, agent) || hasCompletedEarlyIn(fault)) {
            return Optional.empty();
        }
        return Optional.of(fault.kind() == Kind.MEMBER_OUTAGE ? endAtFailover(fault, member, executor, agent) : fault);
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

    /** A crash excuses no step that the host claims once another member serves the workflow for it. */
    private Fact endAtFailover(Fact outage, NodeId member, Sender executor, int agent) {
        long crashNs = outage.getStartNs() + outage.startUncertaintyNs();
        long failoverNs = history.streams()
                .getServingMembers()
                .findReplacementNs(
                        member, getWorkflow(), executor.host(), convertLatestNs(crashNs, outage.agent(), agent));
        long endNs = Math.min(outage.getEndNs(), convertLatestNs(failoverNs, agent, outage.agent()));
        return new Fact(
                outage.kind(),
                null,
                outage.agent(),
                new TimeRange(outage.getStartNs(), endNs),
                outage.records(),
                outage.startUncertaintyNs());
    }

    private long convertLatestNs(long timeNs, int sourceAgent, int targetAgent) {
        return history.clocks()
                .convertRange(new TimeRange(timeNs, timeNs), sourceAgent, targetAgent)
                .maxNs();
    }

    private PlannedWorkflow getWorkflow() {
        return history.plan().getWorkflowOfStep(step.getStep());
    }

    /** An isolated member that completed the workflow before any lease could end was still serving. */
    private boolean hasCompletedEarlyIn(Fact fault) {
        TimeRange firstLease = new TimeRange(fault.getStartNs(), fault.getStartNs() + timeouts.takeoverNs());
        return fault.kind() == Kind.MEMBER_HOLD
                && hasAdvanced(streamCompletion(), fault.period().intersectRange(firstLease), fault.agent());
    }

    /** A store that let the workflow advance during {@code hold} does not wait for the links between its members. */
    private boolean hasAdvancedDuring(Fact hold) {
        return hasAdvanced(
                Stream.concat(step.getDependentStarts().stream(), streamCompletion()), hold.period(), hold.agent());
    }

    private Stream<Recorded<?>> streamCompletion() {
        return history.findCompletionOfStep(step.getStep()).stream().map(completion -> completion);
    }

    /** Returns whether one of {@code progress} lies in {@code period}, and precedes the step's second execution. */
    private boolean hasAdvanced(Stream<Recorded<?>> progress, TimeRange period, int agent) {
        return progress.filter(record -> period.overlapsRange(history.clocks().convertTime(record, agent)))
                .anyMatch(record -> step.getExecutions().stream()
                                .filter(execution -> history.clocks().isBefore(execution.start(), record))
                                .count()
                        == 1);
    }
}
