package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks that each fault of one member in a landed attempt hit the member that it names, or else a member of its backend that had the workflow. */
record TargetPremise(AttemptRecords records) {
    /** Returns a clause. */
    Optional<String> findProblem() {
        List<Injection> injections = records.attempt().experiment().injections();
        return IntStream.range(0, injections.size())
                .filter(index -> injections.get(index).action().hitsMembers()
                        && injections.get(index).action() != ActionKind.HOLD_MEMBER_LINKS
                        && !hasHitTarget(injections.get(index), index))
                .mapToObj(index -> "fault %d did not hit a member that had the workflow".formatted(index + 1))
                .findFirst();
    }

    private boolean hasHitTarget(Injection injection, int index) {
        long pointNs = records.getTimeNs(PointReached.class, index);
        return records.streamEvents(FaultStarted.class)
                .filter(start -> start.timeNs() >= pointNs && start.event().member() != null)
                .anyMatch(start ->
                        isTarget(injection, Objects.requireNonNull(start.event().member()), pointNs, start));
    }

    /** Before the workflow's first request, or if its id is invisible, no record shows which member is to have it. */
    private boolean isTarget(Injection injection, NodeId member, long pointNs, Recorded<FaultStarted> start) {
        if (injection.member() != null) {
            return member.equals(injection.member());
        }
        Backend backend = injection.backend();
        if (backend == null) {
            // The host's member need not have this workflow, as when another host has submitted it.
            return true;
        }
        List<Recorded<MemberServed>> contacts = records.streamEvents(MemberServed.class)
                .filter(served -> served.timeNs() <= start.timeNs()
                        && served.event().workflow()
                                == records.getTestedWorkflow().index())
                .filter(served ->
                        backend.service().equals(served.event().member().service()))
                .toList();
        return backend.service().equals(member.service())
                && (contacts.stream().noneMatch(served -> served.timeNs() < pointNs)
                        || contacts.stream()
                                .anyMatch(served -> served.event().member().equals(member)));
    }
}
