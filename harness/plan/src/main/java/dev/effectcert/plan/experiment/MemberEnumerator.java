package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.ActionKind.CRASH_ALL_HOSTS;
import static dev.effectcert.plan.experiment.ActionKind.CRASH_MEMBER;
import static dev.effectcert.plan.experiment.ActionKind.CRASH_SERVICES;
import static dev.effectcert.plan.experiment.ActionKind.CRASH_UNREPLICATED_MEMBER;
import static dev.effectcert.plan.experiment.ActionKind.HOLD_MEMBER_LINKS;
import static dev.effectcert.plan.experiment.ActionKind.HOLD_STEP;
import static dev.effectcert.plan.experiment.ActionKind.ISOLATE_MEMBER;
import static dev.effectcert.plan.experiment.ActionKind.PAUSE_MEMBER;
import static dev.effectcert.plan.experiment.Enumerator.createCrash;
import static dev.effectcert.plan.experiment.Enumerator.createExperiment;
import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.COMPLETION;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;
import static dev.effectcert.plan.experiment.Release.RECOVERY_DEADLINE;
import static dev.effectcert.plan.experiment.WorkflowShape.TWO_STEPS;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults of single members of the services, and of the links between members. A pass needs all of them. */
public final class MemberEnumerator {
    /** The most pauses that follow the first one of an experiment. Each takes twice {@code recoveryDeadline}. */
    public static final int MAX_LATER_PAUSE_COUNT = 6;

    private static final Point FIRST_GATE = Point.atStep(Kind.GATE, 0);
    private static final Point FIRST_EFFECT = Point.atStep(Kind.EFFECT, 0);
    private static final Point SECOND_GATE = Point.atStep(Kind.GATE, 1);
    private static final Point SECOND_EFFECT = Point.atStep(Kind.EFFECT, 1);

    private MemberEnumerator() {}

    static List<Experiment> listExperiments(Manifest manifest, Trace trace) {
        if (!manifest.hasSeveralMembers() || !trace.base().equals(createExperiment(TWO_STEPS))) {
            return List.of();
        }
        return Stream.of(
                        trace.points().stream()
                                .filter(trace::isDeterministic)
                                .flatMap(MemberEnumerator::streamServingFaults)
                                .map(fault -> createExperiment(TWO_STEPS, fault)),
                        NodeId.listMembers(manifest).stream().flatMap(MemberEnumerator::streamNamedFaults),
                        streamTakeovers(manifest),
                        streamStalePrimaries(),
                        manifest.services().stream()
                                .filter(service -> service.countMembers() > 1)
                                .map(MemberEnumerator::createLeaderReturn),
                        Stream.of(createSlowFailover()))
                .flatMap(experiments -> experiments)
                .toList();
    }

    /**
     * A member that is held until the completion returns as a stale primary, and only then does its owner leave the gate.
     * An isolated one can complete the workflow by itself, so it stays isolated for as long as a failover may take.
     */
    private static Stream<Injection> streamServingFaults(Point point) {
        Injection unreplicatedCrash = new Injection(point, CRASH_UNREPLICATED_MEMBER, COMPLETION);
        Stream<Injection> inFlightFaults = Stream.of(
                new Injection(point, CRASH_MEMBER, AT_ONCE),
                new Injection(point, CRASH_MEMBER, COMPLETION),
                new Injection(point, PAUSE_MEMBER, COMPLETION),
                new Injection(point, ISOLATE_MEMBER, RECOVERY_DEADLINE));
        return switch (point.kind()) {
            // Any other fault at a request leaves nearly the same state as at the neighbouring replies.
            case REQUEST -> Stream.of(unreplicatedCrash);
            case GATE -> Stream.concat(inFlightFaults, Stream.of(unreplicatedCrash));
            case REPLY, PUSH, EFFECT -> inFlightFaults;
            case COMPLETION -> Stream.of(new Injection(point, CRASH_MEMBER, RECOVERY_DEADLINE));
            default -> Stream.empty();
        };
    }

    /** The sample for the members that need not serve the owner: a follower, a monitor, or a store behind a server. */
    private static Stream<Experiment> streamNamedFaults(NodeId member) {
        return Stream.concat(
                Stream.of(CRASH_MEMBER, PAUSE_MEMBER, ISOLATE_MEMBER)
                        .map(action -> new Experiment(
                                TWO_STEPS,
                                Precondition.SETTLED_STEP,
                                List.of(new Injection(SECOND_GATE, action, PAST_TIMEOUTS, member)))),
                Stream.of(createExperiment(TWO_STEPS, new Injection(FIRST_EFFECT, CRASH_MEMBER, AT_ONCE, member))));
    }

    /** A store whose failover takes longer than the declared {@code recoveryDeadline} must not pass for lack of one. */
    private static Experiment createSlowFailover() {
        Injection failover = new Injection(SECOND_GATE, ActionKind.FAIL_OVER_UNREPLICATED_MEMBER, COMPLETION);
        return new Experiment(TWO_STEPS, Precondition.SETTLED_STEP, List.of(failover));
    }

    /**
     * The first pause leaves the leader with a workflow that another member completes. The later ones pass the leadership on until it
     * returns. That takes one round among two members, and among more it is up to their election. Only a restarted host has provably
     * claimed a step after the completion.
     */
    private static Experiment createLeaderReturn(ServiceSpec service) {
        int memberCount = service.countMembers();
        Stream<Injection> laterPauses = IntStream.range(0, memberCount == 2 ? 2 : MAX_LATER_PAUSE_COUNT)
                .mapToObj(index -> new Injection(
                        Point.COMPLETION,
                        ActionKind.PAUSE_RECOVERED_MEMBER,
                        RECOVERY_DEADLINE,
                        NodeId.ofMember(service.name(), index % memberCount)));
        return createExperiment(
                TWO_STEPS,
                Stream.concat(
                                Stream.of(
                                        new Injection(FIRST_GATE, PAUSE_MEMBER, COMPLETION),
                                        new Injection(Point.COMPLETION, CRASH_ALL_HOSTS, AT_ONCE)),
                                laterPauses)
                        .toArray(Injection[]::new));
    }

    /** A successor that reads from a lagging replica misses a claim, or the checkpoint of a settled step. */
    private static Stream<Experiment> streamTakeovers(Manifest manifest) {
        Injection firstHold = new Injection(FIRST_GATE, HOLD_MEMBER_LINKS, COMPLETION);
        Injection slowStep = new Injection(SECOND_GATE, HOLD_STEP, PAST_TIMEOUTS);
        Injection lastCrash = createCrash(manifest, SECOND_EFFECT);
        return Stream.of(
                createExperiment(TWO_STEPS, firstHold, createCrash(manifest, FIRST_EFFECT)),
                createExperiment(TWO_STEPS, new Injection(SECOND_GATE, HOLD_MEMBER_LINKS, COMPLETION), lastCrash),
                createExperiment(TWO_STEPS, firstHold, slowStep, lastCrash),
                // A restarted replica may serve its old state while it resynchronizes, which the hold prolongs.
                createExperiment(
                        TWO_STEPS,
                        new Injection(Point.SUBMISSION, CRASH_SERVICES, AT_ONCE),
                        firstHold,
                        slowStep,
                        lastCrash));
    }

    /**
     * A host that knew the workflow before its completion may only be slow to start a step. One that is restarted when the stale
     * primary returns has provably claimed it afterwards.
     */
    private static Stream<Experiment> streamStalePrimaries() {
        return Stream.of(CRASH_MEMBER, PAUSE_MEMBER)
                .map(action -> createExperiment(
                        TWO_STEPS,
                        new Injection(FIRST_EFFECT, action, COMPLETION),
                        new Injection(Point.COMPLETION, CRASH_ALL_HOSTS, AT_ONCE)));
    }
}
