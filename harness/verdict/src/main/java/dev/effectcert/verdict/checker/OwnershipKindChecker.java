package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Compares the declared {@code ownership} with what became of the steps whose owners a scenario paused at the gate. */
final class OwnershipKindChecker implements Checker {
    private final RunHistory history;
    private final Clocks clocks;
    private final Manifest manifest;
    private final FaultCounter faults;
    private final Map<Integer, Fault> pausesByStep = new HashMap<>();

    OwnershipKindChecker(RunHistory history, FaultCounter faults) {
        this.history = history;
        this.faults = faults;
        clocks = history.clocks();
        manifest = history.run().manifest();
        history.plan().getFaults().stream()
                .filter(OwnershipKindChecker::isStagedPause)
                .forEach(fault -> pausesByStep.put(fault.step(), fault));
    }

    /** A pause of the load may end before a lease does. */
    private static boolean isStagedPause(Fault fault) {
        return fault.kind() == Fault.Kind.PAUSE && fault.anchor() == Fault.Anchor.AFTER_CLAIM && fault.holdMs() == 0;
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        // A step that times out is taken from its owner under either kind.
        if (manifest.hasConnectionOwnership() && manifest.timings().stepTimeout() == null) {
            Optional.ofNullable(pausesByStep.get(step.getStep()))
                    .flatMap(pause -> findLeaseExpiry(step, pause))
                    .ifPresent(findings);
        }
    }

    private Optional<Finding> findLeaseExpiry(StepRecords step, Fault pause) {
        Recorded<FaultStarted> start =
                history.log().findFaultEvent(pause, FaultStarted.class).orElse(null);
        Recorded<FaultHealed> end =
                history.log().findFaultEvent(pause, FaultHealed.class).orElse(null);
        List<Recorded<GateEntered>> entries = step.listEvents(GateEntered.class);
        if (start == null || end == null || start.event().targets().size() != 1) {
            return Optional.empty();
        }
        Sender owner = start.event().targets().getFirst();
        return step.findEvent(GateEntered.class, entry -> entry.sender().equals(owner))
                .flatMap(ownerEntry -> entries.stream()
                        .filter(entry -> !entry.event().sender().equals(owner)
                                && clocks.isBefore(start, entry)
                                && clocks.isBefore(entry, end))
                        .<Recorded<?>>map(entry -> entry)
                        .findFirst()
                        .or(() -> findAbandonment(step, start, end))
                        .filter(takeover -> !hasLostConnection(ownerEntry, takeover)))
                .map(takeover -> Finding.createForStep(
                        Reason.OWNERSHIP_IS_LEASE,
                        step.getStep(),
                        "was %s while %s was paused, and no connection is known to have freed the step, which is ownership: lease"
                                .formatted(
                                        takeover.event() instanceof GateEntered entry
                                                ? "taken over by " + Messages.formatSender(entry.sender())
                                                : "abandoned",
                                        Messages.formatSender(owner)),
                        List.of(start.id(), takeover.id())));
    }

    /** A resumed owner may abandon its own step before the healing is recorded, but not before the release. */
    private Optional<? extends Recorded<?>> findAbandonment(StepRecords step, Recorded<?> start, Recorded<?> end) {
        return history.findCompletionOfStep(step.getStep())
                .filter(completion -> completion.event().abandonedSteps().contains(step.getStep())
                        && clocks.isBefore(start, completion)
                        && history.log().listEvents(ActionReleased.class).stream()
                                .anyMatch(release ->
                                        clocks.isBefore(completion, release) && clocks.isBefore(release, end)));
    }

    /** A broker closes the connection of a consumer that misses its heartbeats. */
    private boolean hasLostConnection(Recorded<GateEntered> ownerEntry, Recorded<?> takeover) {
        return history.connectionFacts()
                .hasConnectionEnd(
                        ownerEntry.event().sender(),
                        new TimeRange(
                                ownerEntry.timeNs(),
                                clocks.convertTime(takeover, ownerEntry.getAgent())
                                        .maxNs()));
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        if (manifest.hasConnectionOwnership()
                || manifest.timings().takeoverTimeout() == null
                || manifest.services().isEmpty()) {
            return;
        }
        List<FaultCounter.Hit> pauses = faults.listHits(Fault.Kind.PAUSE).stream()
                .filter(hit -> isStagedPause(hit.fault()))
                .toList();
        if (!pauses.isEmpty()
                && pauses.stream().noneMatch(FaultCounter.Hit::recovered)
                && faults.listHits(Fault.Kind.CRASH).stream().anyMatch(FaultCounter.Hit::recovered)) {
            findings.accept(new Finding(
                    Reason.OWNERSHIP_IS_CONNECTION,
                    null,
                    "Steps were taken over after a crash, but from none of %s paused owners, which is ownership: connection."
                            .formatted(pauses.size()),
                    pauses.stream().map(FaultCounter.Hit::landing).toList()));
        }
    }
}
