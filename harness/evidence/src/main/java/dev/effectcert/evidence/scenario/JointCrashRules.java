package dev.effectcert.evidence.scenario;

import static dev.effectcert.evidence.event.ScenarioResult.ANCHOR_NOT_REACHED;
import static dev.effectcert.evidence.event.ScenarioResult.FAULT_NOT_LANDED;
import static dev.effectcert.evidence.event.ScenarioResult.HOLD_NOT_CONFIRMED;
import static dev.effectcert.evidence.scenario.NotStagedException.requireCondition;
import static dev.effectcert.evidence.scenario.ScenarioTrace.NEVER;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.scenario.ScenarioTrace.GateHold;
import dev.effectcert.evidence.scenario.ScenarioTrace.Observation;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** The conditions of the scenarios that share a crash of the services. Those on one host share its crash too. */
record JointCrashRules(ScenarioTrace trace, boolean needsServiceCrash) {

    void checkBranchCrash() throws NotStagedException {
        GateHold gate = trace.requireGateHold();
        FaultPeriod crash = requireOwnerCrash(gate.owner(), gate.entryNs(), gate.openingNs());
        trace.requireSettledSibling(crash.startNs());
    }

    void checkSuccessorCrash() throws NotStagedException {
        Observation<Attempt> first = trace.streamEvents(Attempt.class, _ -> true)
                .findFirst()
                .orElseThrow(() -> new NotStagedException(ANCHOR_NOT_REACHED, "no host sent the step"));
        Sender owner = first.event().sender();
        requireOwnerCrash(owner, first.timeNs(), trace.findAckBoundNs(owner));
        Optional<Observation<Attempt>> delivery = trace.streamEvents(
                        Attempt.class, attempt -> !attempt.sender().equals(owner))
                .findFirst();
        if (delivery.isEmpty()) {
            requireCondition(
                    trace.plan.getManifest().guarantee() == Guarantee.AT_MOST_ONCE,
                    ANCHOR_NOT_REACHED,
                    "no successor sent the step");
            return;
        }
        Sender successor = delivery.get().event().sender();
        Fault successorFault = Objects.requireNonNull(trace.scenario.successorFault());
        requireCrash(
                crash -> crash.fault().equals(successorFault) && crash.targets().contains(successor),
                delivery.get().timeNs(),
                trace.findAckBoundNs(successor),
                "the successor did not crash between its effect and its ack");
    }

    void checkResubmission() throws NotStagedException {
        long completionNs = trace.findCompletionNs();
        requireCondition(completionNs != NEVER, ANCHOR_NOT_REACHED, "the workflow did not complete");
        long restartNs = requireServiceCrash(completionNs, NEVER).endNs();
        long submissionNs = trace.streamEvents(WorkflowSubmitted.class, _ -> true)
                .mapToLong(Observation::timeNs)
                .filter(timeNs -> timeNs >= restartNs)
                .max()
                .orElseThrow(() ->
                        new NotStagedException(ANCHOR_NOT_REACHED, "the workflow was not submitted after the restart"));
        requireCondition(
                hasClaimedDispatch(restartNs, submissionNs) && hasClaimedDispatch(submissionNs, NEVER),
                HOLD_NOT_CONFIRMED,
                "no host tried to claim the step both before and after the submission");
    }

    private boolean hasClaimedDispatch(long fromNs, long toNs) {
        Predicate<Dispatched> isClaimed = dispatch ->
                trace.findFirstTimeNs(ClaimEntered.class, entry -> entry.dispatch() == dispatch.dispatch()) != NEVER;
        return trace.countEvents(Dispatched.class, isClaimed, fromNs, toNs) > 0;
    }

    private FaultPeriod requireOwnerCrash(Sender owner, long anchorNs, long releaseNs) throws NotStagedException {
        FaultPeriod ownerCrash = requireCrash(
                crash -> crash.targets().contains(owner), anchorNs, releaseNs, "the owner did not crash at the anchor");
        if (needsServiceCrash) {
            requireServiceCrash(anchorNs, releaseNs);
        }
        return ownerCrash;
    }

    private FaultPeriod requireServiceCrash(long fromNs, long toNs) throws NotStagedException {
        return requireCrash(
                crash -> crash.fault().role() == Fault.Role.SERVICES,
                fromNs,
                toNs,
                "the services did not crash at the anchor");
    }

    private FaultPeriod requireCrash(Predicate<FaultPeriod> condition, long fromNs, long toNs, String cause)
            throws NotStagedException {
        return trace.faults.stream()
                .filter(period -> period.fault().kind() == Fault.Kind.CRASH && period.hasLanded())
                .filter(period -> period.startNs() >= fromNs && period.startNs() <= toNs)
                .filter(condition)
                .findFirst()
                .orElseThrow(() -> new NotStagedException(FAULT_NOT_LANDED, cause));
    }
}
