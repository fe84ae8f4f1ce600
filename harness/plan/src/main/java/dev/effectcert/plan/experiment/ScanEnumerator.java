package dev.effectcert.plan.experiment;

import dev.effectcert.plan.experiment.Point.Kind;
import java.util.List;
import java.util.stream.Stream;

/**
 * The races of a periodic scan with a host that starts. A scan that reads the live hosts, and then the claims, takes the owner of a
 * claim that was made in between for dead. A pass needs none of these, since a periodic request need not come in time.
 */
final class ScanEnumerator {
    private ScanEnumerator() {}

    /** The crash spares the paused host, so the owner is a process that the interrupted scan has not seen. */
    static Stream<Experiment> streamExperiments(Trace trace) {
        return trace.idleShapes().stream()
                .filter(_ -> trace.base().equals(Enumerator.createExperiment(WorkflowShape.TWO_STEPS)))
                .map(shape -> new Experiment(
                        WorkflowShape.TWO_STEPS,
                        Precondition.LATE_SUBMISSION,
                        List.of(
                                new Injection(
                                        new Point(Kind.REPLY, 0, shape, Point.Filter.ANY),
                                        ActionKind.PAUSE_HOST,
                                        Release.SUCCESSOR_AT_GATE),
                                new Injection(Point.PREVIOUS_FAULT, ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE),
                                new Injection(
                                        Point.atStep(Kind.GATE, 0), ActionKind.HOLD_STEP, Release.PAST_TIMEOUTS))));
    }
}
