package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says when a scenario must run again with another owner. In a sharded engine no host can take over from the one that
 * stores the workflow, but each recovery requirement needs a takeover.
 */
final class TakeoverAttempts {
    static final int MAX_ATTEMPT_COUNT = 2 * ProcessCell.HOST_COUNT;

    private TakeoverAttempts() {}

    /** Returns whether {@code attempt} waited in vain for a takeover that {@code manifest} declares. */
    static boolean lacksTakeover(Manifest manifest, ExperimentAttempt attempt) {
        List<Injection> injections = attempt.experiment().injections();
        return attempt.status() == ExperimentAttempt.Status.LANDED
                && attempt.experiment().precondition() == Precondition.CONTENDED
                && injections.size() == 1
                && expectsTakeover(manifest, injections.getFirst())
                && attempt.records().stream()
                        .anyMatch(record -> record.event() instanceof ActionReleased release && release.timedOut())
                && countExecutors(attempt) == 1;
    }

    private static boolean expectsTakeover(Manifest manifest, Injection injection) {
        return manifest.timings().takeoverTimeout() != null
                && injection.point().equals(Point.atStep(Point.Kind.GATE, 0))
                && switch (injection.action()) {
                    case CRASH_HOST -> true;
                    case PAUSE_HOST, PARTITION_FROM_ALL -> !manifest.hasConnectionOwnership();
                    default -> false;
                };
    }

    /** Counts the hosts that entered a gate before the fault was released. */
    private static long countExecutors(ExperimentAttempt attempt) {
        return attempt.records().stream()
                .takeWhile(record -> !(record.event() instanceof ActionReleased))
                .flatMap(record -> record.event() instanceof GateEntered entry
                        ? Stream.of(entry.sender().host())
                        : Stream.empty())
                .distinct()
                .count();
    }
}
