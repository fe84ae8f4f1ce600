package dev.effectcert.plan.experiment;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Derives experiments from traces. Every method is a pure function, and each trace is enumerated on its own. */
public final class Enumerator {
    private static final WorkflowShape TWO_STEPS = WorkflowShape.TWO_STEPS;
    private static final WorkflowShape THREE_STEPS = new WorkflowShape(3, false, 1, 2, 64);
    static final WorkflowShape BRANCHES = new WorkflowShape(4, true, 1, 3, 0);
    private static final WorkflowShape THOUSAND_STEPS = new WorkflowShape(1000, false, 997, 998, 0);
    private static final Point FIRST_GATE = Point.atStep(Kind.GATE, 0);
    private static final Point FIRST_EFFECT = Point.atStep(Kind.EFFECT, 0);

    private Enumerator() {}

    /** Lists the experiments to trace: fault-free workflows and, for pairs, the faults that start a recovery. */
    public static List<Experiment> listBases(Manifest manifest, int pairsPerFault) {
        List<Experiment> bases = new ArrayList<>(List.of(createExperiment(TWO_STEPS), createExperiment(THREE_STEPS)));
        if (pairsPerFault > 0) {
            bases.add(createExperiment(TWO_STEPS, createCrash(manifest, FIRST_GATE)));
            bases.add(createExperiment(TWO_STEPS, createCrash(manifest, FIRST_EFFECT)));
            bases.add(createExperiment(
                    TWO_STEPS,
                    new Injection(Point.atStep(Kind.ATTEMPT, 0), ActionKind.ANSWER_UNAVAILABLE, Release.AT_ONCE)));
        }
        bases.addAll(CapabilityEnumerator.listBases(manifest));
        return bases;
    }

    /** Lists the experiments that a pass needs. */
    public static List<Experiment> listRequired(Manifest manifest, Trace trace) {
        if (CapabilityEnumerator.listBases(manifest).contains(trace.base())) {
            return CapabilityEnumerator.listExperiments(manifest, trace, /* isRequired= */ true);
        }
        List<Experiment> experiments = new ArrayList<>();
        if (trace.base().equals(createExperiment(TWO_STEPS))) {
            experiments.addAll(listUntracedExperiments(manifest));
        }
        listSingles(manifest, trace).stream()
                .filter(experiment -> isRequired(experiment, trace))
                .forEach(experiments::add);
        return experiments;
    }

    /** Lists the experiments whose points a correct engine need not reach: the other single faults, and pairs. */
    public static List<Experiment> listOptional(Manifest manifest, Trace trace, long seed, int pairsPerFault) {
        if (CapabilityEnumerator.listBases(manifest).contains(trace.base())) {
            return CapabilityEnumerator.listExperiments(manifest, trace, /* isRequired= */ false);
        }
        return Stream.of(
                        ClockExperiments.listExperiments(manifest, trace).stream(),
                        listReturnsToOwner(manifest, trace).stream(),
                        new PairSampler(new ActionCatalog(manifest), seed, pairsPerFault).samplePairs(trace).stream(),
                        listSingles(manifest, trace).stream().filter(experiment -> !isRequired(experiment, trace)))
                .flatMap(experiments -> experiments)
                .toList();
    }

    /** A displaced owner can keep stale state, which shows only when the workflow comes back to it. */
    private static List<Experiment> listReturnsToOwner(Manifest manifest, Trace trace) {
        if (!trace.base().equals(createExperiment(TWO_STEPS)) || !new ActionCatalog(manifest).hasLease()) {
            return List.of();
        }
        return Stream.of(ActionKind.PAUSE_HOST, ActionKind.PARTITION_HOST)
                .flatMap(displacement -> Stream.of(
                        createReturnAtNextStep(manifest, FIRST_GATE, displacement),
                        createReturnAtNextStep(manifest, FIRST_EFFECT, displacement),
                        createReturnAtSameStep(displacement)))
                .toList();
    }

    /** The third host stays down, so the workflow returns to its displaced owner once a successor has settled step 0. */
    private static Experiment createReturnAtNextStep(Manifest manifest, Point point, ActionKind displacement) {
        return createExperiment(
                TWO_STEPS,
                new Injection(point, displacement, Release.NEXT_STEP_AT_GATE),
                new Injection(Point.PREVIOUS_FAULT, ActionKind.RESTART_OTHER_HOST, Release.COMPLETION),
                new Injection(Point.atStep(Kind.GATE, 1), ActionKind.HOLD_STEP, Release.AT_ONCE),
                createCrash(manifest, Point.atStep(Kind.EFFECT, 1)));
    }

    /** The owner claims step 0 again while its first execution still runs, and that execution then ends first. */
    private static Experiment createReturnAtSameStep(ActionKind displacement) {
        Injection slowStep = new Injection(FIRST_GATE, ActionKind.HOLD_STEP, Release.COMPLETION);
        return createExperiment(
                TWO_STEPS,
                slowStep,
                new Injection(Point.PREVIOUS_FAULT, ActionKind.RESTART_OTHER_HOST, Release.COMPLETION),
                new Injection(Point.PREVIOUS_FAULT, displacement, Release.SUCCESSOR_AT_GATE),
                new Injection(FIRST_GATE, ActionKind.CRASH_HOST, Release.SUCCESSOR_AT_GATE),
                slowStep);
    }

    /** Other workflows can change an engine's statements, and the shapes of hidden traffic need not recur. */
    private static boolean isRequired(Experiment single, Trace trace) {
        return !single.injections().getFirst().point().kind().isMessage()
                || (trace.workflowVisible() && single.precondition() != Precondition.SECOND_WORKFLOW);
    }

    private static List<Experiment> listSingles(Manifest manifest, Trace trace) {
        return trace.base().injections().isEmpty()
                ? listSingles(manifest, trace.base().workflow(), trace.points())
                : List.of();
    }

    private static List<Experiment> listSingles(Manifest manifest, WorkflowShape workflow, List<Point> points) {
        List<Injection> injections = new ActionCatalog(manifest).listInjections(workflow, points);
        return Stream.of(Precondition.values())
                .flatMap(precondition -> injections.stream()
                        .filter(injection -> admitsPrecondition(workflow, injection.point(), precondition))
                        .filter(injection -> (workflow.equals(TWO_STEPS) && precondition == Precondition.NONE)
                                || !hasEquivalentAtReply(injection))
                        .map(injection -> new Experiment(workflow, precondition, List.of(injection))))
                .toList();
    }

    /** A fault on a process leaves nearly the same state at a request as at the neighbouring replies. */
    static boolean hasEquivalentAtReply(Injection injection) {
        return injection.point().kind() == Kind.REQUEST
                && injection.action() != ActionKind.DELAY_MESSAGE
                && injection.action() != ActionKind.DROP_MESSAGE;
    }

    private static boolean admitsPrecondition(WorkflowShape workflow, Point point, Precondition precondition) {
        if (workflow.equals(THREE_STEPS)) {
            // Only the middle step is new. Its points run with a settled step if they follow its gate.
            return point.computeLatestGate() == 0
                    ? precondition == Precondition.NONE
                    : point.computeLatestGate() == 1 && precondition == Precondition.SETTLED_STEP;
        }
        return switch (precondition) {
            case NONE -> true;
            case CONTENDED -> false;
            case SETTLED_STEP -> point.computeLatestGate() >= 1;
            case SECOND_WORKFLOW -> workflow.equals(TWO_STEPS) && point.kind() != Kind.SUBMISSION;
        };
    }

    /** These name only points at the gateway, which every engine has. The longest come first. */
    private static List<Experiment> listUntracedExperiments(Manifest manifest) {
        List<Experiment> experiments = new ArrayList<>();
        for (Kind kind : List.of(Kind.GATE, Kind.EFFECT)) {
            Point point = Point.atStep(kind, THOUSAND_STEPS.firstTestedStep());
            experiments.add(createExperiment(THOUSAND_STEPS, createCrash(manifest, point)));
        }
        if (manifest.timings().takeoverTimeout() != null) {
            for (ActionKind action : List.of(ActionKind.RACE_POLLS, ActionKind.STAGGER_POLLS)) {
                Injection race = new Injection(Point.PREVIOUS_FAULT, action, Release.PAST_TIMEOUTS);
                for (Point point : listGatewayPoints(TWO_STEPS, Kind.GATE, Kind.EFFECT)) {
                    experiments.add(createExperiment(TWO_STEPS, createCrash(manifest, point), race));
                }
            }
        }
        experiments.add(createExperiment(
                TWO_STEPS,
                new Injection(FIRST_EFFECT, ActionKind.WITHHOLD_ALL_ACKS, Release.AT_ONCE),
                new Injection(Point.PREVIOUS_FAULT, ActionKind.STOP_HOST, Release.SUCCESSOR_AT_GATE)));
        if (!manifest.services().isEmpty()) {
            experiments.add(createExperiment(
                    TWO_STEPS,
                    new Injection(Point.COMPLETION, ActionKind.CRASH_SERVICES, Release.AT_ONCE),
                    new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE)));
            // A surviving owner reads nothing back, so only a successor shows what the services have lost.
            for (Point point : listGatewayPoints(TWO_STEPS, Kind.EFFECT)) {
                for (Release release : List.of(Release.AT_ONCE, Release.PAST_TIMEOUTS)) {
                    Injection outage = new Injection(Point.PREVIOUS_FAULT, ActionKind.CRASH_SERVICES, release);
                    experiments.add(createExperiment(TWO_STEPS, createCrash(manifest, point), outage));
                }
            }
        }
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            experiments.addAll(
                    listSingles(manifest, BRANCHES, listGatewayPoints(BRANCHES, Kind.GATE, Kind.ATTEMPT, Kind.EFFECT)));
        }
        return experiments;
    }

    private static List<Point> listGatewayPoints(WorkflowShape workflow, Kind... kinds) {
        return workflow.listTestedSteps().stream()
                .flatMap(step -> Stream.of(kinds).map(kind -> Point.atStep(kind, step)))
                .toList();
    }

    /** The host stays down if another can take over, since a race of restart and takeover would vary the points. */
    static Injection createCrash(Manifest manifest, Point point) {
        boolean hasTakeover = manifest.timings().takeoverTimeout() != null;
        return new Injection(point, ActionKind.CRASH_HOST, hasTakeover ? Release.COMPLETION : Release.AT_ONCE);
    }

    static Experiment createExperiment(WorkflowShape workflow, Injection... injections) {
        return new Experiment(workflow, Precondition.NONE, List.of(injections));
    }
}
