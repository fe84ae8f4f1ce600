package dev.effectcert.cli.selftest;

import dev.effectcert.plan.experiment.BatchKey;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Builds a batch around an experiment without tracing its engine. The siblings are those that a run would enumerate at the gateway's
 * points and at the experiment's own. So a run's batch has further siblings, at the engine's other messages.
 */
final class SiblingSelector {
    private static final int MAX_SIBLING_COUNT = 15;

    private SiblingSelector() {}

    /** Returns only {@code experiment} if it has no sibling. */
    static List<Experiment> createBatch(Manifest manifest, Experiment experiment) {
        Stream<Experiment> siblings = Enumerator.listBases(manifest, 1).stream()
                .map(base -> createTrace(base, experiment))
                .flatMap(trace -> Stream.concat(
                        Enumerator.listRequired(manifest, trace).stream(),
                        Enumerator.listOptional(manifest, trace, 1, 1).stream()))
                .distinct()
                .filter(other -> !other.equals(experiment)
                        && BatchKey.findKey(other).isPresent()
                        && BatchKey.findKey(other).equals(BatchKey.findKey(experiment)))
                // A run keeps equal kinds of wait together.
                .sorted(Comparator.comparing(
                                (Experiment other) -> other.workflow().waitKind()
                                        != experiment.workflow().waitKind())
                        .thenComparing(Experiment::computeId))
                .limit(MAX_SIBLING_COUNT);
        return Stream.concat(Stream.of(experiment), siblings).toList();
    }

    private static Trace createTrace(Experiment base, Experiment experiment) {
        List<Point> points = new ArrayList<>();
        for (int step : base.workflow().listTestedSteps()) {
            Stream.of(Point.Kind.GATE, Point.Kind.ATTEMPT, Point.Kind.EFFECT)
                    .forEach(kind -> points.add(Point.atStep(kind, step)));
        }
        points.add(Point.COMPLETION);
        List<Injection> injections = experiment.injections();
        int index = base.injections().size();
        if (base.workflow().equals(experiment.workflow())
                && index < injections.size()
                && injections.subList(0, index).equals(base.injections())
                && injections.get(index).point().kind().isMessage()) {
            points.add(injections.get(index).point());
        }
        return new Trace(base, points, /* workflowVisible= */ true, /* dispatchDiffers= */ false);
    }
}
