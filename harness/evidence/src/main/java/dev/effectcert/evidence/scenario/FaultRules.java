package dev.effectcert.evidence.scenario;

import static dev.effectcert.evidence.event.ScenarioResult.ANCHOR_NOT_REACHED;
import static dev.effectcert.evidence.event.ScenarioResult.FAULT_NOT_LANDED;
import static dev.effectcert.evidence.event.ScenarioResult.HOLD_NOT_CONFIRMED;
import static dev.effectcert.evidence.event.ScenarioResult.INAPPLICABLE;
import static dev.effectcert.evidence.scenario.NotStagedException.requireCondition;
import static dev.effectcert.evidence.scenario.ScenarioTrace.NEVER;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.scenario.ScenarioTrace.GateHold;
import dev.effectcert.evidence.scenario.ScenarioTrace.Observation;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.ScenarioHold;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.Objects;
import java.util.Optional;

/** The conditions of the scenarios in which one fault hits the owner. */
final class FaultRules {
    private final ScenarioTrace trace;
    private final Fault fault;
    private final FaultPeriod period;
    private final Sender owner;
    private final long anchorNs;
    /** By this time the owner had left the anchor. */
    private final long releaseNs;

    /** Checks that the fault started while its target was at the anchor. */
    FaultRules(ScenarioTrace trace) throws NotStagedException {
        this.trace = trace;
        fault = Objects.requireNonNull(trace.scenario.fault());
        period = trace.requireFaultPeriod(fault);
        requireCondition(period.targets().size() == 1, FAULT_NOT_LANDED, "the fault has no single target");
        Sender target = period.targets().getFirst();
        owner = target;
        switch (fault.anchor()) {
            case CLAIM_ENTRY -> {
                Optional<Observation<ClaimEntered>> entry = trace.streamEvents(
                                ClaimEntered.class, event -> event.sender().equals(target))
                        .findFirst();
                anchorNs = entry.map(Observation::timeNs).orElse(NEVER);
                releaseNs = entry.map(first -> trace.findClaimResultNs(first.event()))
                        .orElse(NEVER);
            }
            case AFTER_CLAIM -> {
                GateHold gate = trace.requireGateHold();
                anchorNs = gate.owner().equals(target) ? gate.entryNs() : NEVER;
                releaseNs = gate.openingNs();
            }
            default -> {
                anchorNs = trace.findFirstTimeNs(
                        Attempt.class, attempt -> attempt.sender().equals(target));
                releaseNs = trace.findAckBoundNs(target);
            }
        }
        requireCondition(
                anchorNs <= period.startNs(),
                ANCHOR_NOT_REACHED,
                "the fault's target had not reached the anchor when the fault started");
        requireCondition(
                releaseNs >= period.startNs(),
                HOLD_NOT_CONFIRMED,
                "the fault's target had left the anchor when the fault started");
    }

    void checkFault() throws NotStagedException {
        ScenarioHold hold = ScenarioHold.createForFault(trace.plan, fault);
        switch (fault.kind()) {
            case CRASH, PAUSE -> {
                requireLandingAtAnchor();
                trace.requireHold(hold, period.landingNs(), period.endNs());
            }
            case STOP -> checkDrain(hold);
            case PARTITION, LOST_REPLY, RESET -> trace.requireHold(hold, period.startNs(), period.endNs());
            case WITHHELD_ACK -> {
                requireCondition(isFirstAckMissing(), FAULT_NOT_LANDED, "the first attempt was acknowledged");
                trace.requireHold(hold, period.startNs(), period.endNs());
            }
        }
        trace.requireUndisturbedHosts(anchorNs, owner.host(), trace.scenario.rival());
        // This comes last: only a fault that was armed for its whole hold shows that it had nothing to act on.
        requireCondition(period.hasLanded(), INAPPLICABLE, "the owner had no traffic on which the fault could act");
        requireCondition(isOwnerAwaitingAck(), INAPPLICABLE, "the owner did not wait for its ack");
    }

    void checkStaleOwner() throws NotStagedException {
        boolean isReset = fault.kind() == Fault.Kind.RESET;
        requireCondition(!isReset || period.hasLanded(), INAPPLICABLE, "the owner had no connection to reset");
        requireLandingAtAnchor();
        // After a reset, the successor may run on the owner's host.
        Optional<Observation<Attempt>> delivery = trace.streamEvents(Attempt.class, _ -> true)
                .filter(attempt -> !attempt.event().sender().equals(owner) || attempt.timeNs() < releaseNs)
                .filter(attempt -> attempt.timeNs() <= period.endNs())
                .findFirst();
        if (delivery.isPresent()) {
            requireCondition(
                    trace.findAckAnomaly(delivery.get()).isPresent()
                            && trace.findAckBoundNs(delivery.get().event().sender())
                                    >= period.endNs()
                                            + trace.plan.getSettleTime().toNanos(),
                    HOLD_NOT_CONFIRMED,
                    "the successor was acknowledged before the resumed owner had time to act");
        } else {
            // An owner whose connection was reset may have locked its step again.
            requireCondition(
                    isReset || trace.plan.getManifest().guarantee() == Guarantee.AT_MOST_ONCE,
                    ANCHOR_NOT_REACHED,
                    "no successor sent the step while the owner was paused");
            trace.requireHold(ScenarioHold.createForFault(trace.plan, fault), period.landingNs(), period.endNs());
        }
        trace.requireUndisturbedHosts(anchorNs, owner.host(), trace.scenario.rival());
    }

    private void requireLandingAtAnchor() throws NotStagedException {
        ScenarioTrace.requireLanding(period);
        requireCondition(
                fault.anchor() != Anchor.AFTER_CLAIM || (period.anchorHeld() && period.landingNs() <= releaseNs),
                HOLD_NOT_CONFIRMED,
                "the owner was not waiting at the gate when the fault landed");
    }

    private void checkDrain(ScenarioHold hold) throws NotStagedException {
        ScenarioTrace.requireLanding(period);
        long endNs = Math.min(releaseNs, period.endNs());
        if (trace.findFirstTimeNs(HostExited.class, exit -> exit.sender().equals(owner)) > endNs) {
            trace.requireHold(hold, period.startNs(), endNs);
        }
    }

    private boolean isFirstAckMissing() {
        return trace.streamEvents(Attempt.class, attempt -> attempt.sender().equals(owner))
                .findFirst()
                .flatMap(trace::findAckAnomaly)
                .filter(anomaly -> anomaly.event().outcome() != AckOutcome.LATE)
                .isPresent();
    }

    /** A host that closes its connection once it has sent is never between the effect and its ack. */
    private boolean isOwnerAwaitingAck() {
        boolean stopsOwner = fault.kind() == Fault.Kind.CRASH || fault.kind() == Fault.Kind.PAUSE;
        return !stopsOwner
                || switch (fault.anchor()) {
                    case EFFECT_STORED -> period.anchorHeld();
                    case AFTER_ACK -> releaseNs != NEVER;
                    default -> true;
                };
    }
}
