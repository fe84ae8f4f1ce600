package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The experiments of a rolling upgrade. Each starts on a new cell whose hosts all run the previous build. */
public final class UpgradeExperiments {
    static final Set<ActionKind> ACTIONS =
            Set.of(ActionKind.UPGRADE_HOST, ActionKind.UPGRADE_OTHER_HOST, ActionKind.UPGRADE_ALL_HOSTS);

    private UpgradeExperiments() {}

    public static List<Experiment> listExperiments(Manifest manifest) {
        return Stream.concat(
                        WorkflowShape.TWO_STEPS.listTestedSteps().stream().flatMap(UpgradeExperiments::streamOldOwners),
                        streamNewOwners(manifest))
                .toList();
    }

    /** A new rival must respect the owner's lease, and a new successor its checkpoints. */
    private static Stream<Experiment> streamOldOwners(int step) {
        Point gate = Point.atStep(Kind.GATE, step);
        Precondition precondition = step > 0 ? Precondition.SETTLED_STEP : Precondition.NONE;
        return Stream.of(
                        new Injection(gate, ActionKind.UPGRADE_OTHER_HOST, AT_ONCE),
                        new Injection(gate, ActionKind.UPGRADE_HOST, Release.SUCCESSOR_AT_GATE),
                        new Injection(gate, ActionKind.UPGRADE_ALL_HOSTS, AT_ONCE))
                .map(upgrade -> new Experiment(WorkflowShape.TWO_STEPS, precondition, List.of(upgrade)));
    }

    /** The old hosts are paused until the gate, so that the upgraded one owns the step. After its crash, one of them resumes it. */
    private static Stream<Experiment> streamNewOwners(Manifest manifest) {
        Injection upgrade = new Injection(Point.SUBMISSION, ActionKind.UPGRADE_HOST, AT_ONCE);
        Injection pause = new Injection(Point.PREVIOUS_FAULT, ActionKind.PAUSE_OTHER_HOSTS, Release.NEXT_POINT);
        return Stream.of(
                Enumerator.createExperiment(WorkflowShape.TWO_STEPS, upgrade, pause, holdStep(0)),
                Enumerator.createExperiment(
                        WorkflowShape.TWO_STEPS,
                        upgrade,
                        pause,
                        holdStep(1),
                        Enumerator.createCrash(manifest, Point.atStep(Kind.EFFECT, 1))));
    }

    private static Injection holdStep(int step) {
        return new Injection(Point.atStep(Kind.GATE, step), ActionKind.HOLD_STEP, Release.PAST_TIMEOUTS);
    }
}
