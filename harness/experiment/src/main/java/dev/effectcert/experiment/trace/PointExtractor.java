package dev.effectcert.experiment.trace;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.proxy.message.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the observations of several runs of one experiment into a trace. */
public final class PointExtractor {
    private final IdleTraffic idleTraffic;

    public PointExtractor(IdleTraffic idleTraffic) {
        this.idleTraffic = idleTraffic;
    }

    /**
     * Keeps the points that all {@code runs} have, each with the strictest filter that they all passed.
     *
     * @param dispatchedRun a run whose first step was dispatched; empty if there was none
     */
    public Trace extractTrace(Experiment base, List<List<Observation>> runs, List<Observation> dispatchedRun) {
        List<Set<Point>> pointsByRun =
                runs.stream().map(run -> collectPoints(base, run, _ -> true)).toList();
        Set<Point> commonPoints = new HashSet<>(pointsByRun.getFirst());
        pointsByRun.forEach(commonPoints::retainAll);
        commonPoints.addAll(VaryingShapes.findPatterns(pointsByRun));
        Set<Point> points = new TreeSet<>(Point.ORDER_WITHOUT_FILTER);
        commonPoints.stream().sorted(Comparator.comparing(Point::filter)).forEachOrdered(points::add);
        boolean isVisible = runs.stream().flatMap(List::stream).anyMatch(Observation::namesWorkflow);
        return new Trace(
                base,
                List.copyOf(points),
                listBackgroundPoints(base, runs, points, isVisible),
                isVisible,
                hasUntracedClaimRequest(dispatchedRun, runs),
                base.equals(Trace.DISPATCHED_WORKFLOW.withInjections(List.of()))
                        ? listIdleShapes(runs, points)
                        : List.of());
    }

    /** A scan may recur less often than the idle traffic was observed for, so the hosts that took no part in a run count too. */
    private List<String> listIdleShapes(List<List<Observation>> runs, Set<Point> points) {
        Set<String> pointShapes = points.stream().map(Point::shape).collect(Collectors.toSet());
        return Stream.concat(
                        idleTraffic.streamAnsweredShapes(),
                        runs.stream()
                                .flatMap(PointExtractor::streamRepliesToIdleHosts)
                                .map(Message::shape)
                                .filter(shape -> !pointShapes.contains(shape)))
                .distinct()
                .sorted()
                .toList();
    }

    private static Stream<Message> streamRepliesToIdleHosts(List<Observation> run) {
        Set<Integer> busyHosts = run.stream()
                .filter(Observation::namesWorkflow)
                .flatMap(observation -> Stream.ofNullable(observation.message()))
                .map(Message::host)
                .collect(Collectors.toSet());
        return run.stream()
                .flatMap(observation -> Stream.ofNullable(observation.message()))
                // Without a message that names the workflow, any host may be its executor.
                .filter(message -> !busyHosts.isEmpty() && !busyHosts.contains(message.host()))
                .filter(message -> message.kind() == Message.Kind.REPLY);
    }

    /** A task with a longer period than a gate's hold can fall into every traced run by chance. */
    private List<Point> listBackgroundPoints(
            Experiment base, List<List<Observation>> runs, Set<Point> points, boolean isVisible) {
        List<Set<Point>> pointsOutsideGates = runs.stream()
                .map(run -> collectPoints(base, run, observation -> !observation.isAtGate()))
                .toList();
        Set<String> namingShapes = points.stream()
                .filter(point -> point.kind() == Point.Kind.REQUEST && point.filter() == Point.Filter.NAMES_WORKFLOW)
                .map(Point::shape)
                .collect(Collectors.toSet());
        Set<String> firstUseShapes = FirstUseRequests.findShapes(runs);
        firstUseShapes.removeIf(idleTraffic::isIdleShape);
        Predicate<Point> isPeriodic = point -> !namingShapes.contains(point.shape())
                && !pointsOutsideGates.stream()
                        .allMatch(others -> others.stream().anyMatch(point::matchesEvent));
        // The words of an unframed message may be random data, and the order of unreadable ones varies with the polls.
        Predicate<Point> isUnidentified = point -> PointMatcher.isOrderedOpaquePoint(point)
                || (!isVisible && point.shape().startsWith(ServiceDelayed.OPAQUE_SHAPE));
        return points.stream()
                .filter(point -> point.kind().isMessage())
                .filter(isPeriodic.or(isUnidentified).or(point -> firstUseShapes.contains(point.shape())))
                .toList();
    }

    private Set<Point> collectPoints(Experiment base, List<Observation> run, Predicate<Observation> isIncluded) {
        List<Observation> included = run.stream().filter(isIncluded).toList();
        Set<String> incidentalShapes = collectIncidentalShapes(base, included);
        Set<Observation> workflowEvents = selectWorkflowEvents(included).collect(Collectors.toSet());
        boolean isOpaqueTrafficHidden = included.stream()
                .filter(Observation::namesWorkflow)
                .noneMatch(
                        observation -> observation.points().getFirst().shape().startsWith(ServiceDelayed.OPAQUE_SHAPE));
        return listTestedObservations(base, run).stream()
                .filter(isIncluded)
                .flatMap(observation -> observation.points().stream()
                        .filter(point -> PointMatcher.isOrderedOpaquePoint(point)
                                ? isOpaqueTrafficHidden
                                : workflowEvents.contains(observation)))
                .filter(point -> isInTestedRange(base, point) && !incidentalShapes.contains(point.shape()))
                .collect(Collectors.toSet());
    }

    /** A timer, a signal or a retry adds only the messages between the first effect and the opening of the next gate. */
    private static boolean waitsBeforeSecondStep(Experiment base) {
        return Stream.of(Capability.STEP_RETRIES, Capability.TIMERS, Capability.SIGNALS)
                .anyMatch(base::usesCapability);
    }

    /** A heartbeat falls into a short wait only by chance, but always into the hold of the gate that follows. */
    private static List<Observation> listTestedObservations(Experiment base, List<Observation> run) {
        List<Observation> tested = new ArrayList<>();
        boolean hasWaitEnded = false;
        for (Observation observation : run) {
            if (hasWaitEnded && !observation.isAtGate()) {
                break;
            }
            if (observation.faultCount() != base.injections().size()) {
                continue;
            }
            if (observation.points().contains(Point.atStep(Point.Kind.GATE, 1)) && waitsBeforeSecondStep(base)) {
                hasWaitEnded = true;
            } else {
                tested.add(observation);
            }
        }
        return tested;
    }

    /** A retry that passes no gate is over within a heartbeat, so messages that also preceded the fault fall into it by chance. */
    private static Set<String> collectIncidentalShapes(Experiment base, List<Observation> run) {
        if (base.injections().isEmpty() || base.injections().getLast().point().kind() != Point.Kind.ATTEMPT) {
            return Set.of();
        }
        int faultCount = base.injections().size();
        Point gate = Point.atStep(
                Point.Kind.GATE, base.injections().getLast().point().step());
        if (run.stream()
                .anyMatch(observation -> observation.faultCount() == faultCount
                        && observation.points().contains(gate))) {
            return Set.of();
        }
        return run.stream()
                .filter(observation -> observation.faultCount() < faultCount)
                .flatMap(observation -> Stream.ofNullable(observation.message()))
                .map(Message::shape)
                .collect(Collectors.toSet());
    }

    /** A fault reveals the points up to the next new effect. Later ones are those of a fault-free run. */
    private static boolean isInTestedRange(Experiment base, Point point) {
        if (waitsBeforeSecondStep(base)) {
            return point.step() == 1;
        }
        if (base.injections().isEmpty()) {
            return point.step() >= base.workflow().firstTestedStep();
        }
        Point fault = base.injections().getLast().point();
        boolean countsFaultedStep = point.kind().isMessage() && fault.kind() == Point.Kind.EFFECT;
        return !point.equals(Point.COMPLETION) && point.step() == fault.step() + (countsFaultedStep ? 1 : 0);
    }

    /** A transaction concerns the workflow if one of its messages names it, or differs from idle traffic. */
    private Stream<Observation> selectWorkflowEvents(List<Observation> run) {
        Set<Long> transactions = new HashSet<>();
        for (Observation observation : run) {
            Message message = observation.message();
            if (message != null && (observation.namesWorkflow() || !idleTraffic.containsMessage(message))) {
                transactions.add(message.transactionId());
            }
        }
        return run.stream()
                .filter(observation -> observation.message() == null
                        || transactions.contains(observation.message().transactionId()));
    }

    private boolean hasUntracedClaimRequest(List<Observation> dispatchedRun, List<List<Observation>> runs) {
        Set<String> tracedShapes = runs.stream()
                .flatMap(List::stream)
                .map(observation -> observation.points().getFirst().shape())
                .collect(Collectors.toSet());
        return selectWorkflowEvents(dispatchedRun)
                .takeWhile(observation -> observation.points().getFirst().kind() != Point.Kind.GATE)
                .filter(observation -> observation.isAccepted() && observation.namesWorkflow())
                .anyMatch(observation ->
                        !tracedShapes.contains(observation.points().getFirst().shape()));
    }
}
