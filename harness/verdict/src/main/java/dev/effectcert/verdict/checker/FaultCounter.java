package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the faults that hit a step in flight, and those that the engine recovered. The judging thread owns it. */
final class FaultCounter {
    /** A fault that provably landed on a step in flight. {@code cell} is null in the main deployment. */
    record Hit(Fault fault, @Nullable Integer cell, RecordId landing, boolean recovered) {}

    private final RunHistory history;
    private final Map<Integer, List<Fault>> faultsByStep;
    private final List<Fault.Kind> plannedKinds = new ArrayList<>();
    private final List<Fault.Kind> landedKinds = new ArrayList<>();
    private final List<Hit> hits = new ArrayList<>();

    FaultCounter(RunHistory history) {
        this.history = history;
        faultsByStep = history.plan().getFaults().stream()
                .filter(fault -> !isUnusedSpare(fault))
                .collect(Collectors.groupingBy(Fault::step));
    }

    void addCell(int cell, FaultCounter counter) {
        plannedKinds.addAll(counter.plannedKinds);
        landedKinds.addAll(counter.landedKinds);
        counter.hits.forEach(hit -> hits.add(new Hit(hit.fault(), cell, hit.landing(), hit.recovered())));
    }

    void addStep(StepRecords step) {
        for (Fault fault : faultsByStep.getOrDefault(step.getStep(), List.of())) {
            Recorded<FaultStarted> start =
                    history.log().findFaultEvent(fault, FaultStarted.class).orElse(null);
            Recorded<FaultLanded> landing =
                    history.log().findFaultEvent(fault, FaultLanded.class).orElse(null);
            plannedKinds.add(fault.kind());
            if (landing != null) {
                landedKinds.add(fault.kind());
            }
            if (start != null
                    && landing != null
                    && fault.role() == Fault.Role.EXECUTOR
                    && isAnchored(fault, start, step)
                    && (landing.event().anchorHeld() || !fault.kind().interruptsExecutor())) {
                hits.add(new Hit(fault, null, landing.id(), isRecovered(fault, start, step)));
            }
        }
    }

    /** Returns whether the fault's target had made the anchoring request. An ack leaves no step provably in flight. */
    private boolean isAnchored(Fault fault, Recorded<FaultStarted> start, StepRecords step) {
        List<Sender> targets = start.event().targets();
        Optional<? extends Recorded<?>> anchor = switch (fault.anchor()) {
            case CLAIM_ENTRY -> step.findEvent(ClaimEntered.class, entry -> targets.contains(entry.sender()));
            case AFTER_CLAIM -> step.findEvent(GateEntered.class, entry -> targets.contains(entry.sender()));
            case EFFECT_STORED -> step.findEvent(Attempt.class, attempt -> targets.contains(attempt.sender()));
            case AFTER_ACK, WORKFLOW_STARTED -> Optional.empty();
        };
        return anchor.isPresent() && history.clocks().isBefore(anchor.get(), start);
    }

    private boolean isRecovered(Fault fault, Recorded<FaultStarted> start, StepRecords step) {
        Recorded<WorkflowCompleted> completion =
                history.findCompletionOfStep(fault.step()).orElse(null);
        if (completion == null) {
            return false;
        }
        Manifest manifest = history.run().manifest();
        if (manifest.guarantee() == Guarantee.AT_MOST_ONCE
                && completion.event().abandonedSteps().contains(fault.step())) {
            return true;
        }
        boolean needsTakeover = manifest.hasConnectionOwnership()
                ? fault.kind() == Fault.Kind.CRASH
                : manifest.timings().takeoverTimeout() != null && fault.kind().interruptsExecutor();
        // A partitioned owner may still finish the workflow by itself; a crashed or paused one cannot.
        boolean completedWithoutOwner = fault.kind() != Fault.Kind.PARTITION
                && history.clocks().isBefore(start, completion)
                && completion.timeNs() < history.log().getFaultEndNs(fault);
        return !step.getAttempts().isEmpty()
                && (!needsTakeover
                        || hasSuccessor(start, step)
                        || (manifest.guarantee() == Guarantee.AT_MOST_ONCE && completedWithoutOwner));
    }

    private boolean hasSuccessor(Recorded<FaultStarted> start, StepRecords step) {
        int owner = start.event().targets().getFirst().host();
        return step.listEvents(Event.class).stream()
                .filter(record -> history.clocks().isBefore(start, record))
                .anyMatch(record -> switch (record.event()) {
                    case Attempt attempt -> attempt.sender().host() != owner;
                    case GateEntered entry -> entry.sender().host() != owner;
                    case ClaimReported result -> result.won() && result.sender().host() != owner;
                    default -> false;
                });
    }

    boolean hasScenarioFilter() {
        return history.run().profile().faults().scenarioFilter() != null;
    }

    List<Hit> listHits(Fault.Kind kind) {
        return hits.stream().filter(hit -> hit.fault().kind() == kind).toList();
    }

    private boolean isUnusedSpare(Fault fault) {
        return history.log()
                .findFaultEvent(fault, FaultSkipped.class)
                .filter(skip -> skip.event().reason() == SkipReason.UNUSED_SPARE)
                .isPresent();
    }

    Coverage.FaultCounts countFaults(Fault.Kind kind) {
        return new Coverage.FaultCounts(
                kind, Collections.frequency(plannedKinds, kind), Collections.frequency(landedKinds, kind), (int)
                        listHits(kind).stream().filter(Hit::recovered).count());
    }
}
