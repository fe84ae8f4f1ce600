package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Clocks;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;
import java.util.Optional;

/** Finds a declared {@code ackTimeout} that does not expire, which leaves the engine's reaction to a timeout untested. */
record AckTimeouts(RunHistory history) {
    Optional<Finding> findUnexpiredWait(StepRecords step) {
        for (Recorded<AckAnomaly> end : step.listEvents(AckAnomaly.class)) {
            Optional<Recorded<Attempt>> attempt = step.getAttempts().stream()
                    .filter(candidate -> candidate.id().equals(end.event().attempt()))
                    .findFirst();
            if (end.event().outcome() == AckOutcome.WITHHELD
                    && attempt.isPresent()
                    && isWithheldUntilTimeout(attempt.get(), end)
                    && isStillWaiting(step, attempt.get(), end)) {
                return Optional.of(Finding.createForStep(
                        Reason.ACK_TIMEOUT_NOT_OBSERVED,
                        step.getStep(),
                        "had its ack withheld for %s, and %s neither closed the connection nor sent it again"
                                .formatted(
                                        Messages.formatDuration(end.event().delayNs()),
                                        Messages.formatSender(end.event().sender())),
                        List.of(attempt.get().id(), end.id())));
            }
        }
        return Optional.empty();
    }

    /** The experiment runs into its timeout only while the sender keeps the connection open. */
    private boolean isWithheldUntilTimeout(Recorded<Attempt> attempt, Recorded<AckAnomaly> end) {
        Timings timings = history.run().manifest().timings();
        return end.event().delayNs()
                        > timings.ackTimeout().plus(timings.redeliveryHorizon()).toNanos()
                && history.plan().getFaults().stream()
                        .anyMatch(fault -> fault.kind() == Fault.Kind.WITHHELD_ACK
                                && fault.step() == attempt.event().step())
                && history.log().listEvents(ActionReleased.class).stream()
                        .anyMatch(release -> release.event().timedOut() && isBetween(attempt, release, end))
                && !HostActivity.isDisturbed(
                        history, attempt.event().sender(), attempt.event().step(), attempt, end);
    }

    /** An engine that never retries may leave the connection open and complete the workflow. */
    private boolean isStillWaiting(StepRecords step, Recorded<Attempt> attempt, Recorded<AckAnomaly> end) {
        Clocks clocks = history.clocks();
        List<Recorded<Attempt>> later = step.getAttempts().stream()
                .filter(other -> clocks.isBefore(attempt, other))
                .toList();
        return later.stream().noneMatch(other -> clocks.isBefore(other, end))
                && (!later.isEmpty()
                        || history.findCompletionOfStep(step.getStep())
                                .filter(completion -> clocks.isBefore(completion, end))
                                .isEmpty());
    }

    private boolean isBetween(Recorded<?> start, Recorded<?> record, Recorded<?> end) {
        return history.clocks().isBefore(start, record) && history.clocks().isBefore(record, end);
    }
}
