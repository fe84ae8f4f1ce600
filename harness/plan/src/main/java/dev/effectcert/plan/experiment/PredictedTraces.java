package dev.effectcert.plan.experiment;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of each trace that the contract fixes. Without a sample of pairs, the experiments that follow from it are among those of
 * the real trace, so they need not wait for that.
 */
public final class PredictedTraces {
    private PredictedTraces() {}

    public static List<Trace> listTraces(Manifest manifest) {
        WorkflowShape workflow = WorkflowShape.TWO_STEPS;
        List<Point> points = Stream.concat(
                        Stream.of(Point.SUBMISSION, Point.COMPLETION),
                        Enumerator.listGatewayPoints(workflow, Point.Kind.GATE, Point.Kind.ATTEMPT, Point.Kind.EFFECT)
                                .stream())
                .sorted(Point.ORDER_WITHOUT_FILTER)
                .toList();
        // The experiments of a capability take only their messages from its trace.
        return Stream.concat(
                        Stream.of(createTrace(Enumerator.createExperiment(workflow), points)),
                        CapabilityEnumerator.listBases(manifest).stream().map(base -> createTrace(base, List.of())))
                .toList();
    }

    private static Trace createTrace(Experiment base, List<Point> points) {
        return new Trace(base, points, /* workflowVisible= */ true, /* dispatchDiffers= */ false);
    }
}
