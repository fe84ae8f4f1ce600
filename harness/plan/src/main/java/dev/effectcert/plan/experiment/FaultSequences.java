package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.COMPLETION;
import static dev.effectcert.plan.experiment.Release.NEXT_STEP_AT_GATE;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;
import static dev.effectcert.plan.experiment.Release.SUCCESSOR_AT_GATE;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The sequences that run under every seed. In each, one fault leaves state behind, and a later one makes the engine use it. */
final class FaultSequences {
    private static final Point FIRST_GATE = Point.atStep(Kind.GATE, 0);
    private static final Point FIRST_ATTEMPT = Point.atStep(Kind.ATTEMPT, 0);
    private static final Point FIRST_EFFECT = Point.atStep(Kind.EFFECT, 0);
    private static final Point SECOND_GATE = Point.atStep(Kind.GATE, 1);
    private static final Point SECOND_EFFECT = Point.atStep(Kind.EFFECT, 1);
    private static final Injection SLOW_FIRST_STEP = new Injection(FIRST_GATE, ActionKind.HOLD_STEP, COMPLETION);

    private final Manifest manifest;
    private final ActionCatalog catalog;

    FaultSequences(Manifest manifest) {
        this.manifest = manifest;
        catalog = new ActionCatalog(manifest);
    }

    List<Experiment> listExperiments(Trace trace) {
        if (!trace.base().equals(Enumerator.createExperiment(WorkflowShape.TWO_STEPS))) {
            return List.of();
        }
        return Stream.of(
                        streamDisplacements().flatMap(this::streamReturnsToOwner),
                        streamDisplacements().flatMap(this::streamFaultsBesideSuccessor),
                        streamDisplacements().flatMap(this::streamClaimsAfterOutages),
                        streamLaterTakeovers(trace),
                        streamSlowStepsAfterDrops(trace),
                        streamSlowStepsAfterErrors(),
                        streamLongFaults(trace),
                        ActionCatalog.streamLateRetries(
                                trace.points(), catalog.isDisplacedByHold() ? COMPLETION : PAST_TIMEOUTS),
                        streamRepeatedCrashes(),
                        streamSlowRecoveries(),
                        streamSubmissionsAtStartup(),
                        streamRestarts(),
                        streamFaultsDuringRetries(),
                        streamRequestsDuringOutages(),
                        streamOvertakenSubmissions(trace),
                        streamResubmissions())
                .flatMap(sequences -> sequences)
                .map(faults -> new Experiment(
                        chooseShape(faults.getLast().point()),
                        faults.getFirst().point().computeLatestGate() > 0
                                ? Precondition.SETTLED_STEP
                                : Precondition.NONE,
                        faults))
                .toList();
    }

    /** Returns whether every correct engine that has met the first of {@code faults} reaches the points of the others. */
    boolean reachesLaterPoints(List<Injection> faults) {
        Injection first = faults.getFirst();
        if (faults.stream()
                .skip(1)
                .map(Injection::point)
                .allMatch(Set.of(Point.PREVIOUS_FAULT, Point.COMPLETION)::contains)) {
            // After a minute of failures, the next retry may come later than the experiment ends.
            return first.release() != Release.LAST_RETRY;
        }
        if (faults.size() > 2) {
            // A host that was under a fault may pass a third point before it is ready again.
            boolean leavesHostsReady = switch (first.action()) {
                case RESET_CONNECTIONS,
                        DROP_NEXT_REQUESTS,
                        CRASH_SERVICES,
                        SUBMIT_AGAIN,
                        DISPATCH_TO_RIVALS,
                        FAIL_BODY -> true;
                default -> false;
            };
            return leavesHostsReady
                    && manifest.guarantee() != Guarantee.AT_MOST_ONCE
                    && first.point().equals(FIRST_GATE)
                    && faults.get(1).point().equals(SECOND_GATE);
        }
        // A partition or a reset need not bring a successor, as when the lease is renewed over another link.
        boolean leadsToNextExecution = switch (first.action()) {
            case PAUSE_HOST, CRASH_HOST, CRASH_ALL_HOSTS, HOLD_STEP -> manifest.guarantee() != Guarantee.AT_MOST_ONCE;
            default -> false;
        };
        return first.point().equals(Point.SUBMISSION) || (first.point().equals(FIRST_GATE) && leadsToNextExecution);
    }

    private static WorkflowShape chooseShape(Point lastPoint) {
        return lastPoint.kind() == Kind.EFFECT && lastPoint.step() > 1
                ? new WorkflowShape(lastPoint.step() + 1, /* branched= */ false, 0, lastPoint.step(), 0)
                : WorkflowShape.TWO_STEPS;
    }

    private Stream<ActionKind> streamDisplacements() {
        if (catalog.hasLease()) {
            return Stream.of(ActionKind.PAUSE_HOST, ActionKind.PARTITION_HOST);
        }
        return manifest.timings().takeoverTimeout() == null ? Stream.empty() : Stream.of(ActionKind.RESET_CONNECTIONS);
    }

    /**
     * The third host stays down, so the workflow returns to its displaced owner: either while the owner still runs step 0, or
     * once a successor has settled that step or later ones too. The owner may have claimed step 1, but not step 2.
     */
    private Stream<List<Injection>> streamReturnsToOwner(ActionKind displacement) {
        Injection otherHostDown = new Injection(Point.PREVIOUS_FAULT, ActionKind.RESTART_OTHER_HOST, COMPLETION);
        return Stream.concat(
                Stream.of(List.of(
                        SLOW_FIRST_STEP,
                        otherHostDown,
                        new Injection(Point.PREVIOUS_FAULT, displacement, SUCCESSOR_AT_GATE),
                        new Injection(FIRST_GATE, ActionKind.CRASH_HOST, SUCCESSOR_AT_GATE),
                        SLOW_FIRST_STEP)),
                Stream.of(FIRST_GATE, FIRST_EFFECT)
                        // A reset does not stop an owner that is past its gate, so the next gate would be its own.
                        .filter(point -> point.equals(FIRST_GATE) || displacement != ActionKind.RESET_CONNECTIONS)
                        .flatMap(point -> Stream.of(1, 2, 3)
                                .map(lastStep -> List.of(
                                        new Injection(point, displacement, NEXT_STEP_AT_GATE),
                                        otherHostDown,
                                        new Injection(Point.atStep(Kind.GATE, lastStep), ActionKind.HOLD_STEP, AT_ONCE),
                                        Enumerator.createCrash(manifest, Point.atStep(Kind.EFFECT, lastStep))))));
    }

    /** A displaced owner's error handling, shutdown and restart need a fence too. Its successor may also be slow, or displaced. */
    private Stream<List<Injection>> streamFaultsBesideSuccessor(ActionKind displacement) {
        Injection first = new Injection(FIRST_GATE, displacement, SUCCESSOR_AT_GATE);
        return Stream.of(
                        first,
                        SLOW_FIRST_STEP,
                        new Injection(FIRST_ATTEMPT, ActionKind.ANSWER_UNAVAILABLE, AT_ONCE),
                        new Injection(FIRST_EFFECT, ActionKind.WITHHOLD_ACK, PAST_TIMEOUTS),
                        new Injection(FIRST_EFFECT, ActionKind.RESET_CONNECTIONS, AT_ONCE),
                        new Injection(FIRST_EFFECT, ActionKind.CRASH_HOST, AT_ONCE),
                        new Injection(FIRST_EFFECT, ActionKind.STOP_HOST_BEFORE_ACK, PAST_TIMEOUTS))
                .map(second -> List.of(first, second));
    }

    /** Owner and successor both claim first after a restart, so a counter in a service's memory gives them the same token. */
    private Stream<List<Injection>> streamClaimsAfterOutages(ActionKind displacement) {
        return manifest.services().isEmpty()
                ? Stream.empty()
                : Stream.of(List.of(
                        new Injection(Point.SUBMISSION, ActionKind.CRASH_SERVICES, AT_ONCE),
                        new Injection(FIRST_GATE, displacement, SUCCESSOR_AT_GATE),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.CRASH_SERVICES, AT_ONCE)));
    }

    /** An engine may limit how long it retries, renews a lease or keeps the record that rejects a late owner or request. */
    private Stream<List<Injection>> streamLongFaults(Trace trace) {
        Stream<List<Injection>> singles = catalog.listInjections(WorkflowShape.TWO_STEPS, trace.points()).stream()
                .filter(fault -> switch (fault.action()) {
                    case DELAY_MESSAGE -> fault.point().kind() == Kind.REQUEST;
                    case PAUSE_HOST, CRASH_HOST, CRASH_SERVICES ->
                        List.of(FIRST_GATE, FIRST_EFFECT).contains(fault.point());
                    default -> false;
                })
                .map(fault -> List.of(new Injection(fault.point(), fault.action(), Release.RECOVERY_DEADLINE)))
                .distinct();
        return Stream.concat(
                Stream.of(List.of(SLOW_FIRST_STEP, new Injection(SECOND_GATE, ActionKind.HOLD_STEP, COMPLETION))),
                singles);
    }

    /** An error can silently end a host's renewals or lose a checkpoint. A slow step shows the former, and a takeover the latter. */
    private Stream<List<Injection>> streamLaterTakeovers(Trace trace) {
        return catalog.listInjections(WorkflowShape.TWO_STEPS, trace.points()).stream()
                .filter(fault -> fault.point().kind() == Kind.REQUEST
                        ? fault.action() == ActionKind.DROP_MESSAGE
                                && fault.point().computeLatestGate() <= 0
                        : List.of(FIRST_GATE, FIRST_ATTEMPT, FIRST_EFFECT).contains(fault.point()))
                .filter(fault -> fault.release() != COMPLETION && fault.release() != NEXT_STEP_AT_GATE)
                .map(fault -> List.of(
                        fault,
                        new Injection(SECOND_GATE, ActionKind.HOLD_STEP, PAST_TIMEOUTS),
                        Enumerator.createCrash(manifest, SECOND_EFFECT)));
    }

    /** A host may requeue a step whose request failed, and still run it. While that body runs, no late write can explain a rival. */
    private static Stream<List<Injection>> streamSlowStepsAfterDrops(Trace trace) {
        Injection slowStep = new Injection(FIRST_GATE, ActionKind.HOLD_STEP, AT_ONCE);
        return trace.points().stream()
                .filter(point -> point.kind().isMessage() && point.step() == 0)
                .map(point -> List.of(new Injection(point, ActionKind.DROP_MESSAGE, AT_ONCE), slowStep));
    }

    /** In a shared queue, the next step need not run on the host that met the error. */
    private Stream<List<Injection>> streamSlowStepsAfterErrors() {
        Injection slowSteps = new Injection(Point.COMPLETION, ActionKind.HOLD_STEP_ON_EVERY_HOST, PAST_TIMEOUTS);
        return catalog.listInjections(WorkflowShape.TWO_STEPS, List.of(FIRST_GATE)).stream()
                .filter(fault -> switch (fault.action()) {
                    case RESET_CONNECTIONS, DROP_NEXT_REQUESTS, PARTITION_HOST -> true;
                    default -> false;
                })
                .map(fault -> List.of(fault, slowSteps));
    }

    /** A recovery may not advance its fencing token, and an engine may treat a step differently after several. */
    private static Stream<List<Injection>> streamRepeatedCrashes() {
        return Stream.of(SECOND_GATE, SECOND_EFFECT)
                .map(point -> Collections.nCopies(3, new Injection(point, ActionKind.CRASH_HOST, AT_ONCE)));
    }

    /** A recovered step may keep stale state, such as a start time before that of its new host, which a later scan acts on. */
    private static Stream<List<Injection>> streamSlowRecoveries() {
        return Stream.of(ActionKind.CRASH_HOST, ActionKind.CRASH_ALL_HOSTS)
                .map(crash -> List.of(new Injection(FIRST_GATE, crash, AT_ONCE), SLOW_FIRST_STEP));
    }

    /** A host may become ready before its recovery scan has run, which then takes a new workflow for an orphan. */
    private static Stream<List<Injection>> streamSubmissionsAtStartup() {
        return Stream.of(
                List.of(new Injection(Point.SUBMISSION, ActionKind.CRASH_ALL_HOSTS, AT_ONCE), SLOW_FIRST_STEP));
    }

    /** Start-up and shutdown code may touch work that is finished or another host's, and may run on all hosts at once. */
    private static Stream<List<Injection>> streamRestarts() {
        return Stream.concat(
                        Stream.of(SECOND_GATE, SECOND_EFFECT, Point.COMPLETION)
                                .flatMap(point -> Stream.of(AT_ONCE, PAST_TIMEOUTS)
                                        .map(release -> new Injection(point, ActionKind.CRASH_ALL_HOSTS, release))),
                        Stream.of(
                                new Injection(SECOND_GATE, ActionKind.STOP_OTHER_HOST, PAST_TIMEOUTS),
                                new Injection(SECOND_EFFECT, ActionKind.STOP_HOST_BEFORE_ACK, SUCCESSOR_AT_GATE),
                                new Injection(Point.COMPLETION, ActionKind.STOP_HOST, PAST_TIMEOUTS)))
                .map(List::of);
    }

    /** An effect stays committed but undelivered only while the receiver refuses it. */
    private static Stream<List<Injection>> streamFaultsDuringRetries() {
        Injection refusals = new Injection(FIRST_ATTEMPT, ActionKind.EXHAUST_RETRIES, AT_ONCE);
        return Stream.of(ActionKind.RESTART_OTHER_HOST, ActionKind.STOP_HOST, ActionKind.PARTITION_HOST)
                .map(action -> List.of(refusals, new Injection(Point.PREVIOUS_FAULT, action, PAST_TIMEOUTS)));
    }

    /** A host that cannot reach its services may take the error for a won claim or an unknown workflow. */
    private Stream<List<Injection>> streamRequestsDuringOutages() {
        Injection outage = new Injection(Point.COMPLETION, ActionKind.CRASH_SERVICES, PAST_TIMEOUTS);
        return manifest.services().isEmpty()
                ? Stream.empty()
                : Stream.of(ActionKind.DISPATCH_TO_RIVALS, ActionKind.SUBMIT_AGAIN)
                        .map(action -> List.of(outage, new Injection(Point.PREVIOUS_FAULT, action, AT_ONCE)));
    }

    /** A start that checks for the workflow and then creates it resets one that another submission has advanced meanwhile. */
    private static Stream<List<Injection>> streamOvertakenSubmissions(Trace trace) {
        Injection submission = new Injection(Point.PREVIOUS_FAULT, ActionKind.SUBMIT_TO_OTHER_HOST, AT_ONCE);
        return trace.points().stream()
                .filter(point -> point.kind() == Kind.REQUEST && point.step() == 0)
                .flatMap(point -> Stream.of(SUCCESSOR_AT_GATE, NEXT_STEP_AT_GATE, COMPLETION)
                        .map(release -> List.of(new Injection(point, ActionKind.DELAY_MESSAGE, release), submission)));
    }

    /** A start must also change nothing if the workflow has no owner, was given up, or is known only to the services. */
    private Stream<List<Injection>> streamResubmissions() {
        Injection lateSubmission = new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, AT_ONCE);
        return Stream.of(
                List.of(
                        Enumerator.createCrash(manifest, SECOND_GATE),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.SUBMIT_AGAIN, AT_ONCE)),
                List.of(
                        new Injection(Point.atStep(Kind.ATTEMPT, 1), ActionKind.EXHAUST_RETRIES, Release.LAST_RETRY),
                        lateSubmission),
                List.of(new Injection(SECOND_EFFECT, ActionKind.WITHHOLD_ALL_ACKS, Release.LAST_RETRY), lateSubmission),
                List.of(new Injection(Point.COMPLETION, ActionKind.CRASH_ALL_HOSTS, AT_ONCE), lateSubmission));
    }
}
