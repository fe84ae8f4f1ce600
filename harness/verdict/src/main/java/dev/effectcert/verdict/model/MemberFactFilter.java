package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.ServingMembers;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says which faults of members touched an executor of {@code step}. The others count only through the waits and the failed
 * requests that they caused, which are noise.
 */
record MemberFactFilter(RunHistory history, StepRecords step, Premises premises) {
    /** Returns the part of {@code fault}, which hits members, that touched the execution of {@code executor} with {@code activity}. */
    Optional<Fact> selectFault(Fact fault, Sender executor, int agent, Activity activity) {
        NodeId member = history.processFacts().findMember(fault).orElse(null);
        if (member == null) {
            return Optional.of(fault).filter(hold -> !hasAdvancedDuring(hold));
        }
        if (hasCompletedEarlyIn(fault)) {
            return Optional.empty();
        }
        Fact untilFailover = endAtFailover(fault, member, executor, agent);
        // The lease of an execution that was under way can still end while its host changes the member.
        boolean beganAfterFailover =
                convertLatestNs(untilFailover.getEndNs(), fault.agent(), agent) < activity.startNs();
        Fact effective = fault.kind() == Kind.MEMBER_OUTAGE || beganAfterFailover ? untilFailover : fault;

        ServingMembers members = history.streams().getServingMembers();
        long lastNs = findLastServiceNs(fault, agent, activity);
        long lastOnHostNs = convertLatestNs(lastNs, fault.agent(), agent);
        TimeRange periodOnHost = history.clocks().convertRange(fault.period(), fault.agent(), agent);
        if (members.hasServedService(member, getWorkflow(), lastNs)
                || (members.mayServeUnseen(member)
                        && history.connectionFacts()
                                .findFailedRequest(executor, member, periodOnHost)
                                .isPresent())) {
            return Optional.of(effective);
        }
        if (!members.hasServedHost(member, getWorkflow(), executor.host(), lastOnHostNs)) {
            return hasUnseenCaller(executor)
                    ? Optional.of(effective.withKind(Kind.UNSEEN_MEMBER_FAULT))
                    : selectCoordinationFault(effective, member, executor, agent, lastNs);
        }
        return isReplaceable(member, fault, executor, lastOnHostNs)
                        && usesSibling(member, executor, agent, activity, periodOnHost.minNs())
                        && isUnaffected(executor, selectExposure(fault, periodOnHost, agent), activity)
                ? selectPartAfterEffect(effective, agent, activity)
                : Optional.of(effective);
    }

    /** Returns by when a member must have served the executor. A grant that a held member kept back arrives at the end of the hold. */
    private long findLastServiceNs(Fact fault, int agent, Activity activity) {
        long stallNs = premises.timeouts().stallNs();
        if (fault.kind() != Kind.MEMBER_HOLD) {
            return fault.getStartNs() + fault.startUncertaintyNs() + stallNs;
        }
        boolean beganInHold = convertLatestNs(activity.startNs(), agent, fault.agent()) + stallNs < fault.getEndNs();
        return fault.getEndNs() + (beganInHold ? 0 : stallNs);
    }

    /**
     * Returns whether the executor can have renewed its lease without {@code member}. A held member can accept renewals that no other
     * sees, so it must have done no more than call the host. A store's failover can lose a claim, so that is never replaceable.
     */
    private boolean isReplaceable(NodeId member, Fact fault, Sender executor, long lastOnHostNs) {
        ServingMembers members = history.streams().getServingMembers();
        if (premises.model().losesClaimWithConnection() || members.mayServeUnseen(member)) {
            return false;
        }
        boolean hasOnlyCalled = !members.hasAnsweredHost(member, getWorkflow(), executor.host(), lastOnHostNs);
        return hasOnlyCalled
                || (fault.kind() == Kind.MEMBER_OUTAGE
                        && history.run().manifest().hasServerAssignment());
    }

    /**
     * Returns whether the executor took the workflow to another member of that service while it had the step. Otherwise
     * {@code member} may hold the lease itself. A submission or a dispatch is no renewal, and neither is a status request, which the
     * harness sends at any time for a step without a gate, and otherwise only after a long wait.
     */
    private boolean usesSibling(NodeId member, Sender executor, int agent, Activity activity, long faultNs) {
        long fromNs = step.getDependencyAttempts().stream()
                .mapToLong(
                        attempt -> history.clocks().convertTime(attempt, agent).maxNs())
                .reduce(activity.startNs(), Math::min);
        long toNs = streamStarts()
                .mapToLong(start -> history.clocks().convertTime(start, agent).minNs())
                .reduce(fromNs, Math::max);
        long renewalNs =
                faultNs + Tolerances.getRenewalIntervalNs(premises.timeouts().takeoverNs());
        return activity.start().event() instanceof GateEntered
                && step.listEvents(Dispatched.class).isEmpty()
                && history.streams()
                        .getServingMembers()
                        .hasSiblingAnsweredHost(
                                member,
                                getWorkflow(),
                                executor.host(),
                                new TimeRange(fromNs, Math.min(toNs, renewalNs)));
    }

    /** An owner that depends on a crashed member fails its next renewal. A later failure cannot have caused an earlier repeat. */
    private TimeRange selectExposure(Fact fault, TimeRange periodOnHost, int agent) {
        long renewalNs = periodOnHost.minNs()
                + fault.startUncertaintyNs()
                + Tolerances.getRenewalIntervalNs(premises.timeouts().takeoverNs());
        long endNs = streamStarts()
                .mapToLong(start -> history.clocks().convertTime(start, agent).maxNs())
                .reduce(renewalNs, Math::max);
        return fault.kind() == Kind.MEMBER_HOLD
                ? periodOnHost
                : new TimeRange(periodOnHost.minNs(), Math.min(periodOnHost.maxNs(), endNs));
    }

    /** Returns whether no request or call of the executor failed in {@code fault}. One from before the execution can have delayed its grant. */
    private boolean isUnaffected(Sender executor, TimeRange fault, Activity activity) {
        return activity.hasAttempts()
                && activity.startNs() - premises.timeouts().stallNs() <= fault.minNs()
                && !history.connectionFacts().hasUnansweredRequest(executor, fault)
                && history.storeErrorFacts()
                        .streamUnavailability(executor, fault, activity.startNs())
                        .findAny()
                        .isEmpty();
    }

    /** A member can get the step's result, even in the response to a call, but loses it only if it is held then, or crashes later. */
    private Optional<Fact> selectPartAfterEffect(Fact fault, int agent, Activity activity) {
        long sentNs = activity.attemptTimesNs().getFirst();
        long effectNs = premises.certainty()
                .selectStartNs(history.clocks().convertRange(new TimeRange(sentNs, sentNs), agent, fault.agent()));
        if (fault.kind() == Kind.MEMBER_HOLD) {
            return Optional.of(fault.withEarliestStart(effectNs)).filter(_ -> effectNs <= fault.getEndNs());
        }
        // A crash is recorded before it is applied.
        long crashNs = fault.getStartNs() + fault.startUncertaintyNs() + premises.getRecordDelayNs();
        return Optional.of(fault).filter(_ -> effectNs <= crashNs);
    }

    /** A host waits for nothing on a call, so if the calls show no id, no record tells which member it depends on. */
    private boolean hasUnseenCaller(Sender executor) {
        return history.run().manifest().hasServerAssignment()
                && !history.streams().getServingMembers().hasAnyServedHost(getWorkflow(), executor.host());
    }

    /** A pushing server can keep its leadership in a service that sees no workflow, and lose it with no record on a host's link. */
    private Optional<Fact> selectCoordinationFault(
            Fact fault, NodeId member, Sender executor, int agent, long lastContactNs) {
        ServingMembers members = history.streams().getServingMembers();
        boolean pushesSteps = history.run().manifest().hasServerAssignment()
                || (premises.hasServerAssignment()
                        && !history.log().listEvents(HostCalled.class).isEmpty());
        if (!pushesSteps || members.isInServingService(member)) {
            return Optional.empty();
        }
        List<Recorded<MemberContacted>> contacts = history.log().listEvents(MemberContacted.class).stream()
                .filter(contact -> Objects.equals(contact.event().member().service(), member.service()))
                .filter(contact ->
                        hasServed(contact.event().client(), executor, TimeRange.INFINITY_NS, TimeRange.INFINITY_NS))
                .toList();
        // A server that has lost its leadership can go on pushing until the fault ends.
        long lastPushNs = Math.max(lastContactNs, fault.getEndNs());
        boolean wasInUse = contacts.stream()
                .anyMatch(contact -> contact.event().member().equals(member)
                        && contact.timeNs() <= lastContactNs
                        && hasServed(
                                contact.event().client(),
                                executor,
                                lastPushNs,
                                convertLatestNs(lastPushNs, fault.agent(), agent)));
        return Optional.of(wasInUse ? fault : fault.withKind(Kind.UNSEEN_MEMBER_FAULT))
                .filter(_ -> !contacts.isEmpty());
    }

    /** Returns whether {@code member} had served the workflow for another service by {@code servicesNs}, or for {@code executor} by {@code hostNs}. */
    private boolean hasServed(NodeId member, Sender executor, long servicesNs, long hostNs) {
        ServingMembers members = history.streams().getServingMembers();
        return members.hasServedService(member, getWorkflow(), servicesNs)
                || members.hasServedHost(member, getWorkflow(), executor.host(), hostNs);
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
        TimeRange firstLease = new TimeRange(
                        fault.getStartNs(),
                        fault.getStartNs() + premises.timeouts().takeoverNs())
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
        TimeRange untilRelease = new TimeRange(
                hold.getStartNs(), hold.getEndNs() - premises.timeouts().stallNs());
        TimeRange grants = hold.period().addMargin(-premises.timeouts().stallNs());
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
