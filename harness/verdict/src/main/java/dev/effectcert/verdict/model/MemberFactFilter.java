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
import java.util.stream.Stream;

/**
 * Says which faults of members touched an executor of {@code step}. The others count only through the waits and the failed
 * requests that they caused, which are noise.
 */
record MemberFactFilter(RunHistory history, StepRecords step, EngineTimeouts timeouts) {
    /** Returns true for every fact that is not about members. */
    boolean touchesExecutor(Fact fact, Sender executor, int agent) {
        if (!fact.kind().hitsMembers()) {
            return true;
        }
        return history.processFacts()
                .findMember(fact)
                .map(member -> hasServed(member, fact, executor, agent) && !hasCompletedEarlyIn(fact))
                .orElseGet(() -> !hasAdvancedDuring(fact));
    }

    private boolean hasServed(NodeId member, Fact fault, Sender executor, int agent) {
        ServingMembers members = history.streams().getServingMembers();
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
        // A grant that a held member kept back reaches its host at the end of the hold.
        TimeRange period = fault.period();
        long lastNs = timeouts.stallNs()
                + (fault.kind() == Kind.MEMBER_HOLD ? period.maxNs() : period.minNs() + fault.startUncertaintyNs());
        TimeRange lastOnHost = history.clocks().convertRange(new TimeRange(lastNs, lastNs), fault.agent(), agent);
        return members.hasServedHost(member, workflow, executor.host(), lastOnHost.maxNs())
                || members.hasServedService(member, workflow, lastNs)
                || (members.mayServeUnseen(member)
                        && history.connectionFacts()
                                .findFailedRequest(
                                        executor, member, history.clocks().convertRange(period, fault.agent(), agent))
                                .isPresent());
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
