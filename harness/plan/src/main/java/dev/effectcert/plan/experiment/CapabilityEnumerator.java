package dev.effectcert.plan.experiment;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.Stream;

/** Derives the experiments on retries, timers, signals, schedules and child workflows: every fault at the points that each one adds. */
final class CapabilityEnumerator {
    private static final Point FIRST_GATE = Point.atStep(Kind.GATE, 0);
    private static final Point FIRST_EFFECT = Point.atStep(Kind.EFFECT, 0);
    private static final Point SECOND_GATE = Point.atStep(Kind.GATE, 1);

    /** The second step fails, so that a retry of the whole workflow would repeat the first. */
    private static final Experiment FAILED_BODY = new Experiment(
            WorkflowShape.TWO_STEPS,
            Precondition.NONE,
            List.of(new Injection(SECOND_GATE, ActionKind.FAIL_BODY, Release.AT_ONCE)));

    /** At -09:30, a local time that is taken for UTC lies in the past. In the default zone it lies in the future. */
    private static final WorkflowShape WESTERN_SCHEDULE = WorkflowShape.createSchedule(2, "Pacific/Marquesas");

    private CapabilityEnumerator() {}

    static List<Experiment> listBases(Manifest manifest) {
        return Stream.concat(
                        Stream.of(WaitKind.values())
                                .map(kind -> new Experiment(
                                        WorkflowShape.createWithWait(kind), Precondition.NONE, List.of())),
                        Stream.of(FAILED_BODY, ChildEnumerator.BASE, ChildEnumerator.CONTINUED_BASE))
                .filter(base -> manifest.capabilities().stream().anyMatch(base::usesCapability))
                .toList();
    }

    /** Lists the required or the optional experiments from the trace of one of {@link #listBases}. */
    static List<Experiment> listExperiments(Manifest manifest, Trace trace, boolean isRequired) {
        Stream<Experiment> candidates = trace.base().equals(ChildEnumerator.CONTINUED_BASE)
                ? ChildEnumerator.streamContinuationFaults(manifest, trace)
                : Stream.of(
                                streamSequences(new ActionCatalog(manifest), trace),
                                streamLateRetries(trace),
                                streamDeliveryFaults(manifest, trace.base()),
                                streamFailovers(manifest, trace.base().workflow()))
                        .flatMap(sequences -> sequences)
                        .map(trace.base()::withInjections);
        Stream<Experiment> experiments = candidates
                .filter(experiment -> isRequired
                        == experiment.injections().stream()
                                .map(Injection::point)
                                .allMatch(trace::isDeterministic))
                .distinct();
        boolean needsWesternSchedule = isRequired && trace.base().workflow().waitKind() == WaitKind.TICK;
        return Stream.concat(experiments, needsWesternSchedule ? streamWesternOutages() : Stream.empty())
                .toList();
    }

    /** After an outage, the hosts compute the next tick from what they have stored. */
    private static Stream<Experiment> streamWesternOutages() {
        return streamOutages(Point.WAIT, FIRST_GATE, FIRST_EFFECT)
                .map(outage -> Enumerator.createExperiment(WESTERN_SCHEDULE, outage));
    }

    private static Stream<Injection> streamOutages(Point... points) {
        return Stream.of(points)
                .flatMap(point -> Stream.of(Release.AT_ONCE, Release.PAST_TIMEOUTS)
                        .map(release -> new Injection(point, ActionKind.CRASH_ALL_HOSTS, release)));
    }

    private static Stream<List<Injection>> streamSequences(ActionCatalog catalog, Trace trace) {
        if (trace.base().workflow().hasChild()) {
            Point[] points = {ChildEnumerator.GATE, ChildEnumerator.EFFECT};
            return Stream.concat(
                    Stream.concat(streamFaults(catalog, trace, points), streamOutages(points))
                            .map(List::of),
                    ChildEnumerator.streamParentFaults());
        }
        WaitKind waitKind = trace.base().workflow().waitKind();
        if (waitKind == null) {
            return streamFaults(catalog, trace, SECOND_GATE)
                    .map(fault -> List.of(FAILED_BODY.injections().getFirst(), fault));
        }
        return switch (waitKind) {
            // It differs from the long timer only in that it fires before the lease of a lost owner ends.
            case SHORT_TIMER ->
                streamFaults(catalog, trace)
                        .filter(fault ->
                                fault.action() == ActionKind.DELAY_MESSAGE || fault.action() == ActionKind.CRASH_HOST)
                        .map(List::of);
            case LONG_TIMER -> streamWaitFaults(catalog, trace, SECOND_GATE).map(List::of);
            case SIGNAL ->
                Stream.concat(streamWaitFaults(catalog, trace, SECOND_GATE).map(List::of), streamSignals(trace));
            case TICK ->
                streamWaitFaults(catalog, trace, FIRST_GATE, FIRST_EFFECT)
                        .map(CapabilityEnumerator::releaseByTime)
                        .map(List::of);
        };
    }

    /** The step that a retry, a timer or a signal has started may be stored in another way than a plain one, until its ack. */
    private static Stream<List<Injection>> streamDeliveryFaults(Manifest manifest, Experiment base) {
        WaitKind waitKind = base.workflow().waitKind();
        Point effect = Point.atStep(Kind.EFFECT, 1);
        return Stream.of(
                        new Injection(Point.atStep(Kind.ATTEMPT, 1), ActionKind.ANSWER_UNAVAILABLE, Release.AT_ONCE),
                        new Injection(effect, ActionKind.WITHHOLD_ACK, Release.PAST_TIMEOUTS),
                        Enumerator.createCrash(manifest, effect))
                .filter(_ -> base.equals(FAILED_BODY) || waitKind == WaitKind.LONG_TIMER || waitKind == WaitKind.SIGNAL)
                .map(fault -> Stream.concat(base.injections().stream(), Stream.of(fault))
                        .toList());
    }

    /** After a failover in a wait, both the old and the new leader may end that wait. */
    private static Stream<List<Injection>> streamFailovers(Manifest manifest, WorkflowShape workflow) {
        boolean hasLongWait =
                workflow.hasChild() || (workflow.waitKind() != null && workflow.waitKind() != WaitKind.SHORT_TIMER);
        Point point = workflow.hasChild() ? ChildEnumerator.GATE : Point.WAIT;
        return Stream.of(
                        new Injection(point, ActionKind.CRASH_MEMBER, Release.AT_ONCE),
                        new Injection(point, ActionKind.PAUSE_MEMBER, Release.RECOVERY_DEADLINE))
                .filter(_ -> hasLongWait && manifest.hasSeveralMembers())
                .map(List::of);
    }

    private static Stream<List<Injection>> streamLateRetries(Trace trace) {
        return trace.base().injections().isEmpty()
                ? ActionCatalog.streamLateRetries(trace.points(), Release.PAST_TIMEOUTS)
                : Stream.empty();
    }

    /** Adds to the catalog's faults an outage of all hosts, and a race for the step that becomes due. */
    private static Stream<Injection> streamWaitFaults(ActionCatalog catalog, Trace trace, Point... stepPoints) {
        Point[] points =
                Stream.concat(Stream.of(Point.WAIT), Stream.of(stepPoints)).toArray(Point[]::new);
        Stream<Injection> races = Stream.of(ActionKind.RACE_POLLS, ActionKind.STAGGER_POLLS)
                .map(action -> new Injection(Point.WAIT, action, Release.PAST_TIMEOUTS));
        return Stream.of(streamFaults(catalog, trace, points), streamOutages(points), races)
                .flatMap(faults -> faults);
    }

    /** Each host gets the signal, so it also arrives twice. An early one must survive the hosts. */
    private static Stream<List<Injection>> streamSignals(Trace trace) {
        return Stream.concat(
                listPoints(
                                trace,
                                FIRST_GATE,
                                FIRST_EFFECT,
                                Point.WAIT,
                                SECOND_GATE,
                                Point.atStep(Kind.EFFECT, 1),
                                Point.COMPLETION)
                        .stream()
                        .map(point -> List.of(createSignal(point))),
                Stream.of(List.of(
                        createSignal(FIRST_GATE),
                        new Injection(FIRST_EFFECT, ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE))));
    }

    private static Injection createSignal(Point point) {
        return new Injection(point, ActionKind.SEND_SIGNAL, Release.AT_ONCE);
    }

    /** Only one gate follows a wait, so the next step is the successor. A dispatch concerns step 0 alone. */
    private static Stream<Injection> streamFaults(ActionCatalog catalog, Trace trace, Point... otherPoints) {
        return catalog.listInjections(trace.base().workflow(), listPoints(trace, otherPoints)).stream()
                .filter(fault -> fault.release() != Release.NEXT_STEP_AT_GATE
                        && fault.action() != ActionKind.DISPATCH_TO_RIVALS
                        && !Enumerator.hasEquivalentAtReply(fault));
    }

    private static List<Point> listPoints(Trace trace, Point... otherPoints) {
        return Stream.concat(
                        trace.points().stream().filter(point -> point.kind().isMessage()), Stream.of(otherPoints))
                .toList();
    }

    /** A schedule never completes, and its next tick would pass for a successor. */
    private static Injection releaseByTime(Injection fault) {
        return fault.release().awaitsEvent()
                ? new Injection(fault.point(), fault.action(), Release.PAST_TIMEOUTS)
                : fault;
    }
}
