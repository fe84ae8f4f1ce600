package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.Stream;

/** Lists the experiments in which the store answers with errors, and those that end with a graceful stop of every host. */
final class StoreErrorEnumerator {
    /** Shutdown code may requeue what an ignored error has left marked as running. */
    private static final Injection FINAL_STOP = new Injection(Point.COMPLETION, ActionKind.STOP_ALL_HOSTS, AT_ONCE);

    private StoreErrorEnumerator() {}

    /** Lists those of the fault-free workflow of two steps. */
    static Stream<Experiment> streamExperiments(Manifest manifest, Trace trace) {
        if (!trace.base().equals(Enumerator.createExperiment(WorkflowShape.TWO_STEPS))) {
            return Stream.empty();
        }
        Stream<List<Injection>> errors =
                streamErrors(manifest, trace).flatMap(error -> Stream.of(List.of(error), List.of(error, FINAL_STOP)));
        return Stream.concat(
                Stream.of(
                                Stream.of(List.of(FINAL_STOP)),
                                streamRenewalErrors(manifest),
                                errors,
                                streamLaterTakeovers(manifest, trace))
                        .flatMap(sequences -> sequences)
                        .map(trace.base()::withInjections),
                // An error excuses the repeat of an earlier step unless that step is settled, and none of another
                // workflow's step.
                Stream.of(Precondition.SETTLED_STEP, Precondition.SECOND_WORKFLOW)
                        .flatMap(precondition -> streamErrors(manifest, trace)
                                .filter(error -> Enumerator.admitsPrecondition(
                                        WorkflowShape.TWO_STEPS, error.point(), precondition))
                                .map(error -> new Experiment(WorkflowShape.TWO_STEPS, precondition, List.of(error)))));
    }

    /** A trace holds a gate only for the declared lease, and so misses the renewals of a much longer one. */
    private static Stream<List<Injection>> streamRenewalErrors(Manifest manifest) {
        return manifest.services().isEmpty() || !new ActionCatalog(manifest).isDisplacedByHold()
                ? Stream.empty()
                : Stream.of(
                        List.of(new Injection(Point.atStep(Kind.GATE, 0), ActionKind.REJECT_NEXT_REQUEST, AT_ONCE)));
    }

    private static Stream<Injection> streamErrors(Manifest manifest, Trace trace) {
        return Stream.concat(streamRequestErrors(manifest, trace), streamOutages(manifest));
    }

    /** Lists one error at each request of a recovery, of parallel branches, of a child workflow, and of a retry, a timer, a signal or a tick. */
    static Stream<Experiment> streamOptionalExperiments(Manifest manifest, Trace trace) {
        Experiment base = trace.base();
        boolean hasOwnRequests = !base.injections().isEmpty()
                || base.workflow().branched()
                || base.workflow().hasChild()
                || base.workflow().waitKind() != null;
        // A client with a retry passes on only a repeated error, and a settled step shows what the engine makes of
        // that.
        Stream<Injection> errors = base.precondition() == Precondition.SETTLED_STEP
                ? streamRequestErrors(manifest, trace)
                : streamRequests(manifest, trace).map(StoreErrorEnumerator::rejectOnce);
        return errors.filter(_ -> hasOwnRequests)
                .map(error -> base.withInjections(Stream.concat(base.injections().stream(), Stream.of(error))
                        .toList()));
    }

    private static Stream<Injection> streamRequestErrors(Manifest manifest, Trace trace) {
        return streamRequests(manifest, trace)
                .flatMap(point -> Stream.of(
                        rejectOnce(point), new Injection(point, ActionKind.REJECT_EQUAL_REQUESTS, PAST_TIMEOUTS)));
    }

    /** These also reach the heartbeats that an idle host sends too, which are no points. */
    private static Stream<Injection> streamOutages(Manifest manifest) {
        return WorkflowShape.TWO_STEPS.listTestedSteps().stream()
                .filter(_ -> !manifest.services().isEmpty())
                .flatMap(step -> Stream.of(Point.atStep(Kind.GATE, step), Point.atStep(Kind.EFFECT, step)))
                .map(point -> new Injection(point, ActionKind.REJECT_ALL_REQUESTS, PAST_TIMEOUTS));
    }

    /** An ignored error can end a host's renewals or lose a checkpoint. A slow step shows the former, and a takeover the latter. */
    private static Stream<List<Injection>> streamLaterTakeovers(Manifest manifest, Trace trace) {
        return streamRequests(manifest, trace)
                .filter(point -> point.computeLatestGate() <= 0)
                .map(point -> List.of(
                        rejectOnce(point),
                        new Injection(Point.atStep(Kind.GATE, 1), ActionKind.HOLD_STEP, PAST_TIMEOUTS),
                        Enumerator.createCrash(manifest, Point.atStep(Kind.EFFECT, 1))));
    }

    private static Stream<Point> streamRequests(Manifest manifest, Trace trace) {
        return trace.points().stream()
                .filter(point ->
                        point.kind() == Kind.REQUEST && !manifest.services().isEmpty());
    }

    private static Injection rejectOnce(Point point) {
        return new Injection(point, ActionKind.REJECT_REQUEST, AT_ONCE);
    }
}
