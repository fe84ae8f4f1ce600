package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.ActionKind.CRASH_HOST;
import static dev.effectcert.plan.experiment.ActionKind.CRASH_SERVICES;
import static dev.effectcert.plan.experiment.ActionKind.DISPATCH_TO_RIVALS;
import static dev.effectcert.plan.experiment.ActionKind.HOLD_INCOMING_TRAFFIC;
import static dev.effectcert.plan.experiment.ActionKind.HOLD_RECEIVER_REQUESTS;
import static dev.effectcert.plan.experiment.ActionKind.HOLD_SERVICE_REQUESTS;
import static dev.effectcert.plan.experiment.ActionKind.HOLD_STEP;
import static dev.effectcert.plan.experiment.ActionKind.LOSE_REPLIES;
import static dev.effectcert.plan.experiment.ActionKind.PARTITION_FROM_ALL;
import static dev.effectcert.plan.experiment.ActionKind.PARTITION_FROM_PEERS;
import static dev.effectcert.plan.experiment.ActionKind.PARTITION_HOST;
import static dev.effectcert.plan.experiment.ActionKind.PAUSE_HOST;
import static dev.effectcert.plan.experiment.ActionKind.RESET_CONNECTIONS;
import static dev.effectcert.plan.experiment.ActionKind.STOP_HOST;
import static dev.effectcert.plan.experiment.ActionKind.STOP_HOST_BEFORE_ACK;
import static dev.effectcert.plan.experiment.ActionKind.STOP_OTHER_HOST;
import static dev.effectcert.plan.experiment.ActionKind.SUBMIT_AGAIN;
import static dev.effectcert.plan.experiment.ActionKind.WITHHOLD_ACK;
import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.COMPLETION;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;
import static dev.effectcert.plan.experiment.Release.SUCCESSOR_AT_EFFECT;

import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The scenarios that apply to an engine. */
public final class ScenarioCatalog {
    public static final String MEMBER_RACE = "member-race";

    private static final WorkflowShape WORKFLOW = new WorkflowShape(4, false, 0, 1, 0);
    private static final Point GATE = Point.atStep(Point.Kind.GATE, 0);
    private static final Point EFFECT = Point.atStep(Point.Kind.EFFECT, 0);
    private static final Injection LATE_SUBMISSION = new Injection(Point.COMPLETION, SUBMIT_AGAIN, AT_ONCE);
    private static final Injection LATE_DISPATCH = new Injection(Point.COMPLETION, DISPATCH_TO_RIVALS, AT_ONCE);
    private static final Injection LATE_SERVICE_CRASH = new Injection(Point.COMPLETION, CRASH_SERVICES, AT_ONCE);

    /** No host can replace the one that stores a workflow, and only one scenario shows the recovery from a partition. */
    private static final int SHARDED_ROUND_COUNT = 2 * Experiment.HOST_COUNT;

    private final Manifest manifest;

    private final boolean hasServices;
    private final boolean hasTakeover;
    private final boolean isDisplacedByHold;
    private final ActionKind displacement;
    private final Point afterAck;
    private final List<Scenario> scenarios = new ArrayList<>();

    private ScenarioCatalog(Manifest manifest) {
        this.manifest = manifest;

        hasServices = !manifest.services().isEmpty();
        hasTakeover = manifest.timings().takeoverTimeout() != null;
        ActionCatalog actions = new ActionCatalog(manifest);
        isDisplacedByHold = actions.isDisplacedByHold();
        displacement = actions.hasLease() ? PAUSE_HOST : RESET_CONNECTIONS;
        afterAck = hasServices ? Point.atStep(Point.Kind.ACK, 0) : Point.atStep(Point.Kind.GATE, 1);
    }

    /** Each round begins with another host. Some scenarios have more rounds than {@code roundCount}, so that every host is their owner. */
    public static List<Scenario> listScenarios(Manifest manifest, int roundCount) {
        ScenarioCatalog catalog = new ScenarioCatalog(manifest);
        List<Scenario> round = catalog.listRound();
        int maxRoundCount = roundCount == 0 ? 0 : Math.max(roundCount, SHARDED_ROUND_COUNT);
        return IntStream.range(0, maxRoundCount)
                .boxed()
                .flatMap(number -> round.stream()
                        .filter(scenario ->
                                number < Math.max(roundCount, catalog.countMinimumRounds(scenario.experiment())))
                        .map(scenario -> new Scenario(
                                scenario.name(), scenario.experiment().withRepetition(number), scenario.required())))
                .toList();
    }

    /** An engine may be unable to replace one of its hosts, and a scenario that awaits a successor then tests nothing on that owner. */
    private int countMinimumRounds(Experiment experiment) {
        if (experiment.workflow().waitKind() != null) {
            return ClaimsAheadScenarios.ROUND_COUNT;
        }
        Injection first = experiment.injections().getFirst();
        boolean isOwnerDisplaced = switch (first.action()) {
            case CRASH_HOST, RESET_CONNECTIONS -> hasTakeover;
            case PAUSE_HOST, PARTITION_HOST, PARTITION_FROM_ALL, HOLD_SERVICE_REQUESTS -> isDisplacedByHold;
            default -> false;
        };
        if (!isOwnerDisplaced || !first.release().awaitsEvent()) {
            return 1;
        }
        boolean mayBeSharded = manifest.capabilities().contains(Capability.PEER_LINKS);
        return mayBeSharded && first.action() == PARTITION_FROM_ALL ? SHARDED_ROUND_COUNT : Experiment.HOST_COUNT;
    }

    /** The longest come first. Owners are displaced last, so that no later crash kills one that is slow to continue. */
    private List<Scenario> listRound() {
        // These wait for a successor in any case, which reveals a takeover or a lease that the manifest omits.
        addFault("slow-step", GATE, HOLD_STEP, COMPLETION);
        addFault("stop/after-claim", GATE, STOP_HOST, COMPLETION);
        addFault("crash/after-claim", GATE, CRASH_HOST, COMPLETION);
        addFault("pause/after-claim", GATE, PAUSE_HOST, COMPLETION);
        scenarios.addAll(ClaimsAheadScenarios.listScenarios(manifest));
        addRestarts();
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            addBranches();
        }
        addCrashes();
        addSubmissions();
        if (manifest.hasServerAssignment() && manifest.hasSeveralMembers()) {
            addFault(MEMBER_RACE, Point.SUBMISSION, ActionKind.RACE_MEMBERS, AT_ONCE);
        }
        addPausesAndResets();
        addPartitions();
        if (hasServices) {
            addServiceLinkFaults();
        }
        return scenarios;
    }

    private void addRestarts() {
        addRestart("rival-restart", STOP_OTHER_HOST);
        if (hasServices) {
            addRestart("service-restart", CRASH_SERVICES);
        }
        if (hasServices && hasTakeover) {
            addScenario(
                    "restart-after-takeover",
                    new Injection(GATE, displacement, COMPLETION),
                    LATE_SERVICE_CRASH,
                    LATE_DISPATCH);
        }
    }

    private void addCrashes() {
        List<Injection> crashes = listJointCrash(EFFECT);
        crashes.add(Enumerator.createCrash(manifest, EFFECT));
        // A restarted owner may resend before it is ready, and at-most-once needs no successor.
        boolean hasSuccessor = hasTakeover && manifest.guarantee() != Guarantee.AT_MOST_ONCE;
        scenarios.add(new Scenario(
                "successor-crash", new Experiment(WORKFLOW, Precondition.CONTENDED, crashes), hasSuccessor));
        addFault("crash/effect-stored", EFFECT, CRASH_HOST, chooseRelease(hasTakeover));
        addFault("crash/after-ack", afterAck, CRASH_HOST, chooseRelease(hasTakeover));
        addFault("stop/effect-stored", EFFECT, STOP_HOST_BEFORE_ACK, PAST_TIMEOUTS);
    }

    private void addPausesAndResets() {
        addFault("withheld-ack/effect-stored", EFFECT, WITHHOLD_ACK, PAST_TIMEOUTS);
        addFault("pause/effect-stored", EFFECT, PAUSE_HOST, chooseRelease(isDisplacedByHold));
        addFault("pause/after-ack", afterAck, PAUSE_HOST, chooseRelease(isDisplacedByHold));
        if (hasTakeover) {
            addFault("stale-owner", GATE, displacement, SUCCESSOR_AT_EFFECT);
        }
        if (manifest.hasConnectionOwnership()) {
            addFault("reset/after-claim", GATE, RESET_CONNECTIONS, chooseRelease(hasTakeover));
            addFault("reset/effect-stored", EFFECT, RESET_CONNECTIONS, AT_ONCE);
        }
    }

    private void addPartitions() {
        addFault("partition/after-claim/all/both", GATE, PARTITION_FROM_ALL, chooseRelease(isDisplacedByHold));
        addFault("partition/after-claim/witness/from-host", GATE, HOLD_RECEIVER_REQUESTS, PAST_TIMEOUTS);
        addFault("partition/effect-stored/all/to-host", EFFECT, HOLD_INCOMING_TRAFFIC, PAST_TIMEOUTS);
        if (manifest.capabilities().contains(Capability.PEER_LINKS)) {
            addFault("partition/after-claim/peers/both", GATE, PARTITION_FROM_PEERS, PAST_TIMEOUTS);
        }
    }

    private void addBranches() {
        Injection slowBranch = new Injection(Point.atStep(Point.Kind.GATE, 1), HOLD_STEP, AT_ONCE);
        addBranched("parallel-branches", Precondition.BRANCHES_AT_GATES, List.of(slowBranch));
        for (int branch : List.of(1, 2)) {
            addBranched(
                    "branch-crash/" + branch,
                    Precondition.SETTLED_STEP,
                    listJointCrash(Point.atStep(Point.Kind.GATE, branch)));
        }
    }

    /** A workflow that a submission has reset awaits a dispatch, like a new one. */
    private void addSubmissions() {
        Injection earlySubmission = new Injection(Point.SUBMISSION, SUBMIT_AGAIN, AT_ONCE);
        addScenario(
                "repeated-submission",
                earlySubmission,
                new Injection(GATE, SUBMIT_AGAIN, AT_ONCE),
                LATE_SUBMISSION,
                LATE_DISPATCH);
        // A store that lost the completion needs only a dispatch. One that lost the workflow needs a submission too.
        addScenario(
                "resubmission-after-restart",
                earlySubmission,
                LATE_SUBMISSION,
                hasServices ? LATE_SERVICE_CRASH : new Injection(Point.COMPLETION, ActionKind.CRASH_ALL_HOSTS, AT_ONCE),
                LATE_DISPATCH,
                LATE_SUBMISSION,
                LATE_DISPATCH);
    }

    private void addServiceLinkFaults() {
        addFault(
                "partition/after-claim/services/from-host",
                GATE,
                HOLD_SERVICE_REQUESTS,
                chooseRelease(isDisplacedByHold));
        addFault("partition/effect-stored/services/both", EFFECT, PARTITION_HOST, chooseRelease(isDisplacedByHold));
        addFault("lost-reply/claim-entry", Point.CLAIM, LOSE_REPLIES, AT_ONCE);
        addFault("lost-reply/after-claim", GATE, LOSE_REPLIES, AT_ONCE);
        addFault("lost-reply/effect-stored", EFFECT, LOSE_REPLIES, AT_ONCE);
    }

    /** Without takeover, recovery at start-up is the only recovery, so only {@code recoveryDeadline} bounds it. */
    private void addRestart(String name, ActionKind action) {
        Injection restart = new Injection(GATE, action, AT_ONCE);
        if (hasTakeover) {
            addScenario(name, restart);
        } else {
            addScenario(name, restart, new Injection(Point.PREVIOUS_FAULT, HOLD_STEP, COMPLETION));
        }
    }

    /** The services crash with the host, since only a successor reads back what they have lost. */
    private List<Injection> listJointCrash(Point point) {
        List<Injection> crashes = new ArrayList<>(List.of(Enumerator.createCrash(manifest, point)));
        if (hasServices) {
            crashes.add(new Injection(Point.PREVIOUS_FAULT, CRASH_SERVICES, AT_ONCE));
        }
        return crashes;
    }

    private static Release chooseRelease(boolean isOwnerDisplaced) {
        return isOwnerDisplaced ? COMPLETION : PAST_TIMEOUTS;
    }

    private void addFault(String name, Point point, ActionKind action, Release release) {
        addScenario(name, new Injection(point, action, release));
    }

    private void addScenario(String name, Injection... injections) {
        scenarios.add(new Scenario(name, new Experiment(WORKFLOW, Precondition.CONTENDED, List.of(injections)), true));
    }

    private void addBranched(String name, Precondition precondition, List<Injection> injections) {
        scenarios.add(new Scenario(name, new Experiment(Enumerator.BRANCHES, precondition, injections), true));
    }
}
