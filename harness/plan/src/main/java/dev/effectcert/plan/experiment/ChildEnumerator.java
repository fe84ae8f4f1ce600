package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.Stream;

/** The faults of a workflow whose second step runs in a child workflow. No point says which host has the parent. */
final class ChildEnumerator {
    static final Experiment BASE = Enumerator.createExperiment(WorkflowShape.createWithChild());
    static final Point GATE = Point.atStep(Kind.GATE, 1);
    static final Point EFFECT = Point.atStep(Kind.EFFECT, 1);

    /** A parent that is resumed twice repeats only a step that follows its child. */
    static final Experiment CONTINUED_BASE = Enumerator.createExperiment(WorkflowShape.createWithStepAfterChild());

    private static final int CONTINUED_STEP = 2;

    private ChildEnumerator() {}

    /** Lists the faults from the child's effect until that of the next step. {@link #BASE} has the others at the child's messages. */
    static Stream<Experiment> streamContinuationFaults(Manifest manifest, Trace trace) {
        List<Point> points = trace.points().stream()
                .filter(point -> point.kind().isMessage() && point.step() == CONTINUED_STEP)
                .toList();
        Stream<Injection> messageFaults = points.stream()
                .flatMap(point -> Stream.of(
                        // A late notification finds the parent at its next gate, if something else has resumed it.
                        new Injection(point, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE),
                        new Injection(point, ActionKind.DROP_MESSAGE, AT_ONCE),
                        new Injection(point, ActionKind.CRASH_HOST, AT_ONCE)))
                .filter(fault -> !Enumerator.hasEquivalentAtReply(fault));
        Point gate = Point.atStep(Kind.GATE, CONTINUED_STEP);
        // A recovered parent must not start its finished child again.
        Stream<Injection> recoveries = Stream.of(
                Enumerator.createCrash(manifest, gate), new Injection(gate, ActionKind.CRASH_ALL_HOSTS, AT_ONCE));
        // The delay would permit a repeat on the sender's host, so the sender stays paused while its request arrives.
        Stream<List<Injection>> lateRequests = points.stream()
                .filter(point -> point.kind() == Kind.REQUEST)
                .map(point -> List.of(
                        new Injection(point, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.PAUSE_HOST, Release.COMPLETION)));
        Stream<List<Injection>> singles = Stream.concat(
                        messageFaults, Stream.of(new Injection(gate, ActionKind.HOLD_STEP, PAST_TIMEOUTS)))
                .map(List::of);
        return Stream.concat(
                Stream.concat(singles, lateRequests).map(CONTINUED_BASE::withInjections),
                recoveries.map(
                        crash -> new Experiment(CONTINUED_BASE.workflow(), Precondition.SETTLED_STEP, List.of(crash))));
    }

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
