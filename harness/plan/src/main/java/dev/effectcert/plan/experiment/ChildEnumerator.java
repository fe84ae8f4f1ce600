package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;

import dev.effectcert.plan.experiment.Point.Kind;
import java.util.List;
import java.util.stream.Stream;

/** The faults of a workflow whose second step runs in a child workflow. No point says which host has the parent. */
final class ChildEnumerator {
    static final Experiment BASE = Enumerator.createExperiment(WorkflowShape.createWithChild());
    static final Point GATE = Point.atStep(Kind.GATE, 1);
    static final Point EFFECT = Point.atStep(Kind.EFFECT, 1);

    private ChildEnumerator() {}

    /** Each removes the parent from whichever other host has it, while the child's owner lives. */
    static Stream<List<Injection>> streamParentFaults() {
        Stream<List<Injection>> crashes = Stream.of(AT_ONCE, PAST_TIMEOUTS)
                .map(release -> List.of(
                        new Injection(GATE, ActionKind.RESTART_OTHER_HOST, release),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.RESTART_OTHER_HOST, release)));
        return Stream.concat(
                crashes, Stream.of(List.of(new Injection(GATE, ActionKind.PAUSE_OTHER_HOSTS, PAST_TIMEOUTS))));
    }
}
