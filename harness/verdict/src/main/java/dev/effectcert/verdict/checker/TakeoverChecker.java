package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Checks a manifest without {@code takeoverTimeout}, for which the scenarios of a displaced owner are left out. Only an
 * owner that was held, crashed or paused at its gate counts, because any other may have released the step itself.
 */
final class TakeoverChecker implements Checker {
    private record StartedFault(Fault fault, Recorded<FaultStarted> start, boolean anchorHeld) {}

    private final RunHistory history;
    private final Clocks clocks;
    private final Timings timings;
    private final Map<Sender, List<StartedFault>> faultsByTarget = new HashMap<>();
    private final Map<Sender, Recorded<HostStarting>> starts = new HashMap<>();

    TakeoverChecker(RunHistory history) {
        this.history = history;
        clocks = history.clocks();
        timings = history.run().manifest().timings();
        history.log()
                .listEvents(HostStarting.class)
                .forEach(start -> starts.put(start.event().sender(), start));
        history.plan().getFaults().forEach(this::indexFault);
    }

    private void indexFault(Fault fault) {
        boolean anchorHeld = history.log()
                .findFaultEvent(fault, FaultLanded.class)
                .filter(landing -> landing.event().anchorHeld())
                .isPresent();
        history.log().findFaultEvent(fault, FaultStarted.class).ifPresent(start -> {
            for (Sender target : start.event().targets()) {
                faultsByTarget
                        .computeIfAbsent(target, _ -> new ArrayList<>())
                        .add(new StartedFault(fault, start, anchorHeld));
            }
        });
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (timings.takeoverTimeout() != null) {
            return;
        }
        for (Recorded<GateOpened> opening : step.listEvents(GateOpened.class)) {
            step.findEvent(
                            GateEntered.class,
                            entry -> entry.sender().equals(opening.event().sender()))
                    .flatMap(entry -> findTakeover(step, entry, opening).or(() -> findLateRecovery(step, entry)))
                    .ifPresent(findings);
        }
    }

    private Optional<Finding> findTakeover(
            StepRecords step, Recorded<GateEntered> ownerEntry, Recorded<GateOpened> opening) {
        Sender owner = ownerEntry.event().sender();
        boolean hasCrashed = findFaultAtGate(step, owner, Fault.Kind.CRASH).isPresent();
        if (!hasCrashed && timings.stepTimeout() != null) {
            // The owner's own host may have requeued the step when it timed out.
            return Optional.empty();
        }
        List<Recorded<?>> successors = new ArrayList<>(step.listEvents(GateEntered.class).stream()
                .filter(entry -> entry.event().sender().host() != owner.host()
                        && !hasClaimedBefore(step, entry.event().sender(), ownerEntry))
                .toList());
        // An at-most-once engine takes over by abandoning the step, which a live owner may do itself.
        history.findCompletionOfStep(step.getStep())
                .filter(completion ->
                        hasCrashed && completion.event().abandonedSteps().contains(step.getStep()))
                .ifPresent(successors::add);
        Optional<? extends Recorded<?>> end = findOwnershipEnd(step, owner, opening);
        return successors.stream()
                .filter(successor -> clocks.isBefore(ownerEntry, successor)
                        && end.filter(record -> clocks.isBefore(successor, record))
                                .isPresent()
                        && !isStoppedBefore(owner, successor))
                .findFirst()
                .map(successor -> Finding.createForStep(
                        Reason.UNDECLARED_TAKEOVER,
                        step.getStep(),
                        "was %s while %s had it"
                                .formatted(
                                        successor.event() instanceof GateEntered entry
                                                ? "run by " + Messages.formatSender(entry.sender())
                                                : "abandoned",
                                        Messages.formatSender(owner)),
                        List.of(ownerEntry.id(), successor.id())));
    }

    /** Returns a record until which {@code owner} can have released nothing. */
    private Optional<? extends Recorded<?>> findOwnershipEnd(
            StepRecords step, Sender owner, Recorded<GateOpened> opening) {
        Optional<Fault> pause = findFaultAtGate(step, owner, Fault.Kind.PAUSE);
        if (pause.isPresent()) {
            // A resumed owner sends before it can fail, and the healing is recorded only after a health check.
            return history.log()
                    .findFaultEvent(pause.get(), FaultHealed.class)
                    .map(healing -> step.getAttempts().stream()
                            .filter(attempt ->
                                    attempt.event().sender().equals(owner) && clocks.isBefore(attempt, healing))
                            .<Recorded<?>>map(attempt -> attempt)
                            .findFirst()
                            .orElse(healing));
        }
        Recorded<HostStarting> restart = starts.get(new Sender(owner.host(), owner.incarnation() + 1));
        boolean hasExitedAtGate = findFaultAtGate(step, owner, Fault.Kind.CRASH).isPresent()
                || (restart != null && clocks.isBefore(restart, opening));
        return hasExitedAtGate ? Optional.ofNullable(restart) : Optional.of(opening);
    }

    /** A restarted host may requeue its steps for other hosts, but only within {@code recoveryDeadline}. */
    private Optional<Finding> findLateRecovery(StepRecords step, Recorded<GateEntered> ownerEntry) {
        Sender owner = ownerEntry.event().sender();
        Optional<Recorded<GateEntered>> successor =
                step.findEvent(GateEntered.class, entry -> !entry.sender().equals(owner));
        if (successor.isEmpty()
                || history.plan().getWorkflowOfStep(step.getStep()).purpose() != PlannedWorkflow.Purpose.SCENARIO) {
            return Optional.empty();
        }
        Recorded<GateEntered> entry = successor.get();
        Sender restartedOwner = new Sender(owner.host(), owner.incarnation() + 1);
        return findFaultAtGate(step, owner, Fault.Kind.CRASH)
                .flatMap(crash -> history.log().findFaultEvent(crash, FaultHealed.class))
                .flatMap(healing -> findRecoveryStart(step, healing, entry))
                .filter(start -> clocks.measureElapsed(start, entry).minNs()
                                > timings.recoveryDeadline().toNanos()
                        && !HostActivity.isDisturbed(history, restartedOwner, step.getStep(), start, entry))
                .map(start -> Finding.createForStep(
                        entry.event().sender().host() == owner.host()
                                ? Reason.RECOVERY_DEADLINE_EXCEEDED
                                : Reason.UNDECLARED_TAKEOVER,
                        step.getStep(),
                        "was run by %s only %s after host %s had restarted"
                                .formatted(
                                        Messages.formatSender(entry.event().sender()),
                                        Messages.formatDuration(clocks.measureElapsed(start, entry)
                                                .minNs()),
                                        owner.host()),
                        List.of(ownerEntry.id(), start.id(), entry.id())));
    }

    /** The recovery of step 0 may wait for a dispatch to the host that then runs it. */
    private Optional<Recorded<?>> findRecoveryStart(
            StepRecords step, Recorded<FaultHealed> healing, Recorded<GateEntered> successor) {
        List<Recorded<Dispatched>> dispatches = step.listEvents(Dispatched.class);
        if (dispatches.isEmpty()) {
            return Optional.of(healing);
        }
        return dispatches.stream()
                .filter(dispatch ->
                        dispatch.event().host() == successor.event().sender().host()
                                && clocks.isBefore(healing, dispatch))
                .<Recorded<?>>map(dispatch -> dispatch)
                .findFirst();
    }

    private Optional<Fault> findFaultAtGate(StepRecords step, Sender owner, Fault.Kind kind) {
        return faultsByTarget.getOrDefault(owner, List.of()).stream()
                .filter(StartedFault::anchorHeld)
                .map(StartedFault::fault)
                .filter(fault -> fault.kind() == kind
                        && fault.step() == step.getStep()
                        && fault.anchor() == Fault.Anchor.AFTER_CLAIM)
                .findFirst();
    }

    /** A host that is stopped gracefully may hand over its steps. */
    private boolean isStoppedBefore(Sender owner, Recorded<?> successor) {
        return faultsByTarget.getOrDefault(owner, List.of()).stream()
                .anyMatch(started ->
                        started.fault().kind() == Fault.Kind.STOP && !clocks.isBefore(successor, started.start()));
    }

    /** Racers that all run the body before a fence selects one have taken nothing from each other. */
    private boolean hasClaimedBefore(StepRecords step, Sender sender, Recorded<GateEntered> ownerEntry) {
        List<Recorded<ClaimEntered>> claims = step.listEvents(ClaimEntered.class).stream()
                .filter(claim -> claim.event().sender().equals(sender))
                .toList();
        return !claims.isEmpty() && !clocks.isBefore(ownerEntry, claims.getLast());
    }
}
