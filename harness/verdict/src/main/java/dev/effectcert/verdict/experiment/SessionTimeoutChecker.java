package dev.effectcert.verdict.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.text.Messages;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds a declared {@code sessionTimeout} that never expires, which would excuse the repeats of other defects. */
final class SessionTimeoutChecker {
    /** A service times out a paused owner, whereas a driver may time out only while its own requests are held. */
    private static final Set<List<Injection>> HOLDS =
            Set.of(createHold(ActionKind.PAUSE_HOST), createHold(ActionKind.HOLD_SERVICE_REQUESTS));

    private SessionTimeoutChecker() {}

    private static List<Injection> createHold(ActionKind action) {
        return List.of(new Injection(Point.atStep(Point.Kind.GATE, 0), action, Release.COMPLETION));
    }

    /** If no such hold is among {@code landedScenarios}, the run is a replay of another experiment or lacks a required scenario. */
    static Optional<Finding> checkDeclaration(Manifest manifest, List<ExperimentAttempt> landedScenarios) {
        Duration sessionTimeout = manifest.timings().sessionTimeout();
        List<ExperimentAttempt> holds = landedScenarios.stream()
                .filter(attempt -> HOLDS.contains(attempt.experiment().injections()))
                .toList();
        if (sessionTimeout == null || holds.isEmpty() || holds.stream().anyMatch(SessionTimeoutChecker::hasExpiry)) {
            return Optional.empty();
        }
        return Optional.of(new Finding(
                Reason.SESSION_TIMEOUT_NOT_OBSERVED,
                null,
                "In %s scenarios, the owner was unreachable for longer than the sessionTimeout of %s. None lost a connection and its step."
                        .formatted(holds.size(), Messages.formatDuration(sessionTimeout.toNanos())),
                holds.stream().map(attempt -> attempt.records().getFirst().id()).toList()));
    }

    private static boolean hasExpiry(ExperimentAttempt attempt) {
        return streamEvents(attempt, GateEntered.class)
                .limit(1)
                .anyMatch(owner -> streamEvents(attempt, ConnectionEnded.class)
                                .anyMatch(end -> end.sender().equals(owner.sender()))
                        && hasLostStep(attempt, owner));
    }

    private static boolean hasLostStep(ExperimentAttempt attempt, GateEntered owner) {
        return streamEvents(attempt, GateEntered.class)
                        .anyMatch(entry -> entry.step() == owner.step()
                                && !entry.executionId().equals(owner.executionId()))
                || streamEvents(attempt, WorkflowCompleted.class)
                        .anyMatch(completion -> completion.abandonedSteps().contains(owner.step()));
    }

    private static <E> Stream<E> streamEvents(ExperimentAttempt attempt, Class<E> type) {
        return attempt.records().stream()
                .map(EvidenceRecord::event)
                .filter(type::isInstance)
                .map(type::cast);
    }
}
