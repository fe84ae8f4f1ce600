package dev.effectcert.plan.experiment;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Derives experiments from traces. Every method is a pure function, and each trace is enumerated on its own. */
public final class Enumerator {
    private static final WorkflowShape TWO_STEPS = WorkflowShape.TWO_STEPS;
    private static final WorkflowShape THREE_STEPS = new WorkflowShape(3, false, 1, 2, 64);
    static final WorkflowShape BRANCHES = new WorkflowShape(4, true, 1, 3, 0);
    private static final WorkflowShape LARGE_PAYLOADS =
            new WorkflowShape(2, false, 0, 1, 0, null, Limits.MAX_PAYLOAD_BYTES, null);
    /** Just past the usual sizes of a page or a batch, a step index's next digit or byte, and near the contract's limit. */
    private static final List<Integer> LATE_STEPS = List.of(13, 67, 103, 259, 997);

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
            // Only this recovery has a checkpoint to read, and only a settled step shows that it was missed.
            bases.add(new Experiment(
                    TWO_STEPS, Precondition.SETTLED_STEP, List.of(createCrash(manifest, Point.atStep(Kind.GATE, 1)))));
        }
        bases.addAll(BranchEnumerator.listBases(manifest));
        bases.addAll(CapabilityEnumerator.listBases(manifest));
        return bases;
    }

    /** Lists the experiments that a pass needs. */
    public static List<Experiment> listRequired(Manifest manifest, Trace trace) {
        List<Experiment> experiments = CapabilityEnumerator.listBases(manifest).contains(trace.base())
                ? CapabilityEnumerator.listExperiments(manifest, trace, /* isRequired= */ true)
                : listRequiredWithoutCapability(manifest, trace);
        List<Experiment> withBackends = Stream.concat(
                        experiments.stream(), BackendEnumerator.listExperiments(manifest, trace, experiments).stream())
                .toList();
        return Stream.concat(
                        withBackends.stream(),
                        PowerLossEnumerator.listExperiments(manifest, trace, withBackends).stream())
                .toList();
    }

    private static List<Experiment> listRequiredWithoutCapability(Manifest manifest, Trace trace) {
        List<Experiment> experiments = new ArrayList<>();
        if (trace.base().equals(createExperiment(TWO_STEPS))) {
            experiments.addAll(listUntracedExperiments(manifest));
        }
        streamFixedExperiments(manifest, trace)
                .filter(experiment -> isRequired(manifest, experiment, trace))
                .forEach(experiments::add);
        experiments.addAll(MemberEnumerator.listExperiments(manifest, trace));
        return experiments;
    }

    /** Lists the experiments whose points a correct engine need not reach: the other single faults, and pairs. */
    public static List<Experiment> listOptional(Manifest manifest, Trace trace, long seed, int pairsPerFault) {
        return Stream.concat(
                        listOptionalFaults(manifest, trace, seed, pairsPerFault).stream(),
                        StoreErrorEnumerator.streamOptionalExperiments(manifest, trace))
                .toList();
    }

    private static List<Experiment> listOptionalFaults(Manifest manifest, Trace trace, long seed, int pairsPerFault) {
        if (CapabilityEnumerator.listBases(manifest).contains(trace.base())) {
            return CapabilityEnumerator.listExperiments(manifest, trace, /* isRequired= */ false);
        }
        if (trace.base().equals(BranchEnumerator.BASE)) {
            return BranchEnumerator.listExperiments(manifest, trace);
        }
        return Stream.of(
                        ClockExperiments.listExperiments(manifest, trace).stream(),
                        ScanEnumerator.streamExperiments(trace),
                        new PairSampler(new ActionCatalog(manifest), seed, pairsPerFault).samplePairs(trace).stream(),
                        streamFixedExperiments(manifest, trace)
                                .filter(experiment -> !isRequired(manifest, experiment, trace)))
                .flatMap(experiments -> experiments)
                .toList();
    }

    private static Stream<Experiment> streamFixedExperiments(Manifest manifest, Trace trace) {
        return Stream.of(
                        listSingles(manifest, trace).stream(),
                        new FaultSequences(manifest).listExperiments(trace).stream(),
                        StoreErrorEnumerator.streamExperiments(manifest, trace))
                .flatMap(experiments -> experiments);
    }

    /** Other workflows can change an engine's statements. */
    private static boolean isRequired(Manifest manifest, Experiment experiment, Trace trace) {
        Point point = experiment.injections().getFirst().point();
        return new FaultSequences(manifest).reachesLaterPoints(experiment.injections())
                && trace.isDeterministic(point)
                && !(point.kind().isMessage() && experiment.precondition() == Precondition.SECOND_WORKFLOW);
    }

    private static List<Experiment> listSingles(Manifest manifest, Trace trace) {
        return trace.base().injections().isEmpty() && !trace.base().equals(BranchEnumerator.BASE)
                ? listSingles(manifest, trace.base().workflow(), trace.points())
                : List.of();
    }

    private static List<Experiment> listSingles(Manifest manifest, WorkflowShape workflow, List<Point> points) {
        List<Injection> injections = new ActionCatalog(manifest).listInjections(workflow, points);
        return Stream.of(Precondition.values())
                .flatMap(precondition -> injections.stream()
                        .filter(injection -> admitsPrecondition(workflow, injection.point(), precondition))
                        .filter(injection -> precondition != Precondition.BURST || failsOneStep(injection))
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

    /** Such an error excuses no repeat of the other steps of a batch. */
    private static boolean failsOneStep(Injection injection) {
        return switch (injection.action()) {
            case FAIL_BODY, DROP_ACK, WITHHOLD_ACK, WITHHOLD_ALL_ACKS -> true;
            default -> injection.point().kind() == Kind.ATTEMPT;
        };
    }

    static boolean admitsPrecondition(WorkflowShape workflow, Point point, Precondition precondition) {
        if (workflow.equals(THREE_STEPS)) {
            // Only the middle step is new. Its points run with a settled step if they follow its gate.
            return point.computeLatestGate() == 0
                    ? precondition == Precondition.NONE
                    : point.computeLatestGate() == 1 && precondition == Precondition.SETTLED_STEP;
        }
        return switch (precondition) {
            case NONE -> true;
            case CONTENDED, BRANCHES_AT_GATES, LATE_SUBMISSION -> false;
            case BURST -> workflow.equals(TWO_STEPS) && point.step() == 0;
            case SETTLED_STEP -> point.computeLatestGate() >= 1;
            case SECOND_WORKFLOW ->
                workflow.equals(TWO_STEPS) && point.kind() != Kind.SUBMISSION && point.variant() == null;
        };
    }

    /** Lists the required experiments that name only points at the gateway, which every engine has. */
    public static List<Experiment> listUntracedExperiments(Manifest manifest) {
        List<Experiment> experiments = new ArrayList<>();
        for (int step : LATE_STEPS.reversed()) {
            WorkflowShape workflow = new WorkflowShape(step + 3, false, step, step + 1, 0);
            for (Kind kind : List.of(Kind.GATE, Kind.EFFECT)) {
                experiments.add(new Experiment(
                        workflow, Precondition.SETTLED_STEP, List.of(createCrash(manifest, Point.atStep(kind, step)))));
            }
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
        // Only an execution that is replaced or resent reads its payload back.
        Set<ActionKind> replacements =
                Set.of(ActionKind.CRASH_HOST, ActionKind.PARTITION_HOST, ActionKind.WITHHOLD_ACK);
        listSingles(manifest, LARGE_PAYLOADS, listGatewayPoints(LARGE_PAYLOADS, Kind.GATE, Kind.EFFECT)).stream()
                .filter(single -> single.precondition() == Precondition.SETTLED_STEP
                        && replacements.contains(single.injections().getFirst().action()))
                .forEach(experiments::add);
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            experiments.addAll(
                    listSingles(manifest, BRANCHES, listGatewayPoints(BRANCHES, Kind.GATE, Kind.ATTEMPT, Kind.EFFECT)));
        }
        return experiments;
    }

    static List<Point> listGatewayPoints(WorkflowShape workflow, Kind... kinds) {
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
