package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Enumerator.createExperiment;
import static dev.effectcert.plan.experiment.WorkflowShape.TWO_STEPS;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The experiments in which each crash is a loss of power. A pass needs them. */
final class PowerLossEnumerator {
    private static final Set<ActionKind> CRASHES =
            EnumSet.of(ActionKind.CRASH_HOST, ActionKind.CRASH_SERVICES, ActionKind.CRASH_MEMBER);
    /** The crash itself excuses the repeat of a step that is not settled, whether or not its checkpoint was synced. */
    private static final Set<Precondition> PRECONDITIONS = EnumSet.of(Precondition.NONE, Precondition.SETTLED_STEP);

    private PowerLossEnumerator() {}

    /** Repeats the plain crashes among the {@code required} experiments of {@code trace}. */
    static List<Experiment> listExperiments(Manifest manifest, Trace trace, List<Experiment> required) {
        if (!trace.base().equals(createExperiment(TWO_STEPS))) {
            return List.of();
        }
        return Stream.concat(required.stream().filter(PowerLossEnumerator::isPlainCrash), streamHeldSyncs(manifest))
                .map(Experiment::withPowerLoss)
                .toList();
    }

    /** What a process has lost does not depend on how long it stays down, and only one that returns at once reads it in time to matter. */
    private static boolean isPlainCrash(Experiment experiment) {
        List<Injection> injections = experiment.injections();
        return experiment.workflow().equals(TWO_STEPS)
                && PRECONDITIONS.contains(experiment.precondition())
                && !Enumerator.hasEquivalentAtReply(injections.getFirst())
                && injections.stream()
                        .filter(injection -> injection.release() == Release.AT_ONCE)
                        .map(Injection::action)
                        .anyMatch(action -> injections.size() == 1
                                ? CRASHES.contains(action)
                                : action == ActionKind.CRASH_SERVICES);
    }

    /** A store that syncs in the background may do so just before any other crash. It may also forget the whole workflow. */
    private static Stream<Experiment> streamHeldSyncs(Manifest manifest) {
        return manifest.services().isEmpty()
                ? Stream.empty()
                : Stream.of(createExperiment(
                        TWO_STEPS,
                        new Injection(
                                Point.atStep(Point.Kind.EFFECT, 1), ActionKind.CRASH_SYNCING_SERVICES, Release.AT_ONCE),
                        new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE)));
    }
}
