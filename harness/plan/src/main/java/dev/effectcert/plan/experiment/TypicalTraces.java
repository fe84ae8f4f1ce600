package dev.effectcert.plan.experiment;

import dev.effectcert.plan.experiment.Point.Kind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stands in for a trace that has not ended. Its experiments are counted, and never run. It also divides a budget, so a change here changes the rules. */
public final class TypicalTraces {
    /** The requests that an engine sends about a workflow between two of its effects. */
    private static final int REQUESTS_PER_STEP = 4;

    private TypicalTraces() {}

    public static Trace createTrace(Experiment base) {
        return new Trace(base, streamPoints(base).toList(), /* workflowVisible= */ true, /* dispatchDiffers= */ false);
    }

    private static Stream<Point> streamPoints(Experiment base) {
        WaitKind waitKind = base.workflow().waitKind();
        if (waitKind != null) {
            return streamMessages(waitKind == WaitKind.TICK ? 0 : 1);
        }
        if (!base.injections().isEmpty()) {
            return streamRecoveryPoints(base.injections().getLast());
        }
        List<Integer> steps = base.workflow().listTestedSteps();
        return Stream.concat(
                steps.getFirst() == 0 ? Stream.of(Point.SUBMISSION, Point.COMPLETION) : Stream.empty(),
                steps.stream().flatMap(step -> Stream.concat(streamGatewayPoints(step), streamMessages(step))));
    }

    private static Stream<Point> streamRecoveryPoints(Injection fault) {
        int step = fault.point().step();
        if (fault.action() == ActionKind.FAIL_BODY) {
            return streamMessages(step);
        }
        return fault.point().kind() == Kind.ATTEMPT
                ? streamGatewayPoints(step).skip(1)
                : Stream.concat(
                        streamGatewayPoints(step),
                        streamMessages(fault.point().kind() == Kind.EFFECT ? step + 1 : step));
    }

    private static Stream<Point> streamGatewayPoints(int step) {
        return Stream.of(Kind.GATE, Kind.ATTEMPT, Kind.EFFECT).map(kind -> Point.atStep(kind, step));
    }

    private static Stream<Point> streamMessages(int step) {
        return IntStream.range(0, REQUESTS_PER_STEP)
                .boxed()
                .flatMap(index -> Stream.of(Kind.REQUEST, Kind.REPLY)
                        .map(kind -> new Point(kind, step, "request " + index, Point.Filter.NAMES_WORKFLOW)));
    }
}
