package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Enumerator.createExperiment;
import static dev.effectcert.plan.experiment.WorkflowShape.TWO_STEPS;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The experiments in which each crash is a loss of power. A pass needs them. */
final class PowerLossEnumerator {
    /** These leave no live copy of the state, whether the services or the hosts store it. */
    private static final Set<ActionKind> OUTAGES = EnumSet.of(ActionKind.CRASH_SERVICES, ActionKind.CRASH_ALL_HOSTS);

    private static final Set<ActionKind> SINGLE_CRASHES = EnumSet.of(ActionKind.CRASH_HOST, ActionKind.CRASH_MEMBER);
    /** The crash itself excuses the repeat of a step that is not settled, whether or not its checkpoint was synced. */
    private static final Set<Precondition> PRECONDITIONS = EnumSet.of(Precondition.NONE, Precondition.SETTLED_STEP);

    private PowerLossEnumerator() {}

    /** Repeats the plain crashes among the {@code required} experiments of {@code trace}. */
    static List<Experiment> listExperiments(Manifest manifest, Trace trace, List<Experiment> required) {
        return Stream.concat(
                        required.stream().filter(PowerLossEnumerator::isPlainCrash),
                        trace.base().equals(createExperiment(TWO_STEPS)) ? streamHeldSyncs(manifest) : Stream.empty())
                .map(Experiment::withPowerLoss)
                .toList();
    }

    /**
     * What a process has lost does not depend on how long it stays down, and only one that returns at once reads it in time to matter.
     * An engine may store a timer, a signal, a tick, a child or a join less durably than a step, so those get the outages at the gateway.
     */
    private static boolean isPlainCrash(Experiment experiment) {
        List<Injection> injections = experiment.injections();
        Injection first = injections.getFirst();
        if (!PRECONDITIONS.contains(experiment.precondition()) || Enumerator.hasEquivalentAtReply(first)) {
            return false;
        }
        List<Injection> brief = injections.stream()
                .filter(injection -> injection.release() == Release.AT_ONCE)
                .toList();
        boolean isPlainWorkflow = experiment.workflow().equals(TWO_STEPS) && first.action() != ActionKind.FAIL_BODY;
        boolean hasOutage = brief.stream()
                .filter(injection ->
                        isPlainWorkflow || !injection.point().kind().isMessage())
                .anyMatch(injection -> OUTAGES.contains(injection.action()));
        return hasOutage
                || (isPlainWorkflow
                        && injections.size() == 1
                        && !brief.isEmpty()
                        && SINGLE_CRASHES.contains(first.action()));
    }

    /** A store that syncs in the background may do so just before any other crash. It may also forget the whole workflow.
     * A periodic commit that blocks the store can precede the completion by chance, so the experiment runs several times. */
    private static Stream<Experiment> streamHeldSyncs(Manifest manifest) {
        return manifest.services().isEmpty()
                ? Stream.empty()
                : IntStream.range(0, Experiment.HOST_COUNT)
                        .mapToObj(
                                createExperiment(
                                                TWO_STEPS,
                                                new Injection(
                                                        Point.atStep(Point.Kind.EFFECT, 1),
                                                        ActionKind.CRASH_SYNCING_SERVICES,
                                                        Release.AT_ONCE),
                                                new Injection(
                                                        Point.COMPLETION, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE))
                                        ::withRepetition);
    }
}
