package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The experiments of a rolling upgrade. Each starts on a new cell whose hosts all run the previous build. */
public final class UpgradeExperiments {
    static final Set<ActionKind> ACTIONS = Set.of(
            ActionKind.UPGRADE_HOST,
            ActionKind.UPGRADE_OTHER_HOST,
            ActionKind.UPGRADE_ALL_HOSTS,
            ActionKind.CRASH_AND_UPGRADE_ALL_HOSTS);

    private UpgradeExperiments() {}

    public static List<Experiment> listExperiments(Manifest manifest, List<Capability> previousCapabilities) {
        return Stream.of(
                        WorkflowShape.TWO_STEPS.listTestedSteps().stream().flatMap(UpgradeExperiments::streamOldOwners),
                        streamNewOwners(manifest),
                        streamStoredStates(),
                        streamWaits()
                                .filter(experiment -> manifest.capabilities().stream()
                                        .filter(previousCapabilities::contains)
                                        .anyMatch(experiment::usesCapability)))
                .flatMap(experiments -> experiments)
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

    /** The new build must read an undelivered effect, a delivered one without its checkpoint, and a completed workflow. A drain would leave neither of the first two. */
    private static Stream<Experiment> streamStoredStates() {
        WorkflowShape shape = WorkflowShape.TWO_STEPS;
        return Stream.of(
                Enumerator.createExperiment(
                        shape,
                        new Injection(Point.atStep(Kind.ATTEMPT, 0), ActionKind.EXHAUST_RETRIES, AT_ONCE),
                        crashAndUpgrade(Point.PREVIOUS_FAULT)),
                Enumerator.createExperiment(shape, crashAndUpgrade(Point.atStep(Kind.EFFECT, 0))),
                Enumerator.createExperiment(shape, crashAndUpgrade(Point.atStep(Kind.EFFECT, 1))),
                Enumerator.createExperiment(
                        shape,
                        crashAndUpgrade(Point.COMPLETION),
                        new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, AT_ONCE)));
    }

    /** It must also resume a workflow that waits for a timer, a signal or its child, and a schedule. */
    private static Stream<Experiment> streamWaits() {
        return Stream.concat(
                Stream.of(WaitKind.LONG_TIMER, WaitKind.SIGNAL, WaitKind.TICK)
                        .map(kind -> Enumerator.createExperiment(
                                WorkflowShape.createWithWait(kind), crashAndUpgrade(Point.WAIT))),
                Stream.of(Enumerator.createExperiment(
                        WorkflowShape.createWithChild(), crashAndUpgrade(ChildEnumerator.GATE))));
    }

    private static Injection crashAndUpgrade(Point point) {
        return new Injection(point, ActionKind.CRASH_AND_UPGRADE_ALL_HOSTS, AT_ONCE);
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
