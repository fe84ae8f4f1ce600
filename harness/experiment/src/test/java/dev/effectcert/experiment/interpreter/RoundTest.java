package dev.effectcert.experiment.interpreter;

import static dev.effectcert.plan.experiment.ActionKind.CRASH_HOST;
import static dev.effectcert.plan.experiment.ActionKind.DELAY_MESSAGE;
import static dev.effectcert.plan.experiment.ActionKind.PAUSE_HOST;
import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.COMPLETION;
import static dev.effectcert.plan.experiment.Release.SUCCESSOR_AT_GATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ActionRecorded;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.experiment.interpreter.Approach.Start;
import dev.effectcert.experiment.interpreter.FakeCell.Response;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Workflow n has the steps 2n and 2n + 1. The parking time is 187 ms. */
class RoundTest {
    private static final Point GATE = Point.atStep(Point.Kind.GATE, 0);
    private static final Point SECOND_GATE = Point.atStep(Point.Kind.GATE, 1);
    private static final Point EFFECT = Point.atStep(Point.Kind.EFFECT, 0);
    private static final Point CREATE_REQUEST = createPoint(Point.Kind.REQUEST, 0, "create");
    private static final Point CREATE_REPLY = createPoint(Point.Kind.REPLY, 0, "create");
    private static final Point FINISH_REQUEST = createPoint(Point.Kind.REQUEST, 1, "finish");
    private static final Point HEARTBEAT = createPoint(Point.Kind.REQUEST, 0, "renew");

    @Test
    void shouldCrashTheHostOnceWhenEveryWorkflowWaitsAtItsPoint() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, GATE, EFFECT);
        Response firstGate = cell.enterGate(0, 0);
        cell.advanceClock(300);
        Response secondGate = cell.enterGate(0, 2);
        cell.advanceClock(0);
        assertThat(List.of(firstGate.state, secondGate.state)).containsExactly("held", "sent");
        assertThat(cell.faults).isEmpty();

        Response ack = cell.storeEffect(0, 2);
        assertThat(ack.state).isEqualTo("held");
        cell.advanceClock(0);

        assertThat(cell.calls).filteredOn(call -> call.startsWith("crash")).containsExactly("crash 0");
        assertThat(listApplied(cell)).containsExactly(0, 1);
        List<ActionRecorded> attributions = cell.listEvents(ActionRecorded.class);
        assertThat(attributions).extracting(ActionRecorded::batchIndex).containsExactly(0, 1);
        assertThat(attributions.getFirst().eventDigest())
                .startsWith("FaultDeclared")
                .isEqualTo(attributions.getLast().eventDigest());
    }

    @Test
    void shouldParkAcksAndThenRepliesBeforeAnyRequestBlocksTheConnection() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, CREATE_REQUEST, CREATE_REPLY, FINISH_REQUEST);
        cell.enterGate(0, 4);
        cell.advanceClock(0);
        assertThat(cell.calls).containsExactly("submit 2 to 0");

        Response ack = cell.storeEffect(0, 4);
        cell.advanceClock(0);
        assertThat(cell.calls).containsExactly("submit 2 to 0", "submit 1 to 0");
        assertThat(ack.state).isEqualTo("held");

        assertThat(cell.sendRequest(0, "create workflow-1")).isEqualTo(Decision.PASS);
        assertThat(cell.sendReply(0, "create workflow-1")).isEqualTo(Decision.HOLD);
        cell.advanceClock(0);
        assertThat(cell.calls).endsWith("submit 0 to 0");
        assertThat(ack.state).isEqualTo("sent");

        cell.sendRequest(0, "create workflow-0");
        cell.sendRequest(0, "finish workflow-2");
        cell.advanceClock(0);
        assertThat(listApplied(cell)).containsExactly(0, 1, 2);
    }

    @Test
    void shouldOrderTheEffectsSoThatNoAckWaitsBehindOneThatIsHeldForLonger() {
        FakeCell cell =
                startRound(CRASH_HOST, AT_ONCE, EFFECT, FINISH_REQUEST, createPoint(Point.Kind.REPLY, 1, "finish"));
        List<Response> gates =
                Stream.of(0, 2, 4).map(step -> cell.enterGate(0, step)).toList();

        cell.advanceClock(0);
        assertThat(gates).extracting(gate -> gate.state).containsExactly("held", "held", "sent");
        cell.sendAttempt(0, 4);
        cell.advanceClock(0);
        assertThat(gates).extracting(gate -> gate.state).containsExactly("held", "sent", "sent");
        cell.sendAttempt(0, 2);
        cell.advanceClock(0);
        assertThat(gates.getFirst().state).isEqualTo("sent");
    }

    @Test
    void shouldEndABriefPauseInTimeIfThatIsWhatMostExperimentsAwait() {
        FakeCell cell = startRound(PAUSE_HOST, SUCCESSOR_AT_GATE, GATE, GATE, GATE);
        Stream.of(0, 2, 4).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(10);
        cell.enterGate(1, 0);
        cell.enterGate(1, 2);

        cell.advanceClock(60);

        assertThat(cell.calls).contains("heal pause 0");
        assertThat(cell.listEvents(ActionInapplicable.class))
                .extracting(ActionInapplicable::batchIndex)
                .containsExactly(2);
    }

    @Test
    void shouldApplyTheFaultWithinTheParkingTimeWithoutAWorkflowThatIsLate() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, EFFECT, EFFECT);
        cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(0);
        cell.storeEffect(0, 0);

        cell.advanceClock(180);
        assertThat(cell.faults).isEmpty();
        cell.advanceClock(10);

        assertThat(listApplied(cell)).containsExactly(0);
        assertThat(cell.storeEffect(1, 2).state).isEqualTo("sent");
        assertThat(cell.faults).hasSize(1);
    }

    @Test
    void shouldNotLandAWorkflowWhoseAckWasHeldForLongerThanTheSettleTime() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, GATE, EFFECT);
        cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(0);
        Response ack = cell.storeEffect(0, 2);

        cell.recorder.timeNs = Duration.ofMillis(260).toNanos();
        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0);
        assertThat(ack.state).isEqualTo("sent");
    }

    @Test
    void shouldNotLandAWorkflowThatASiblingHasKeptAtItsGateForALease() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, SECOND_GATE, CREATE_REQUEST);
        cell.enterGate(0, 1);
        cell.advanceClock(2300);

        cell.sendRequest(0, "create workflow-1");
        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(1);
    }

    @Test
    void shouldAwaitAPointThatComesLongAfterItsAck() {
        Experiment experiment = createExperiment(new Injection(FINISH_REQUEST, CRASH_HOST, AT_ONCE));
        FakeCell cell = new FakeCell(
                List.of(experiment, experiment), point -> new Approach(point, Start.ACK, 1, /* isSlow= */ true));
        List.of(0, 2).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(0);
        List.of(0, 2).forEach(step -> cell.storeEffect(0, step));
        cell.advanceClock(4000);

        cell.sendRequest(0, "finish workflow-0 workflow-1");
        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0, 1);
    }

    @Test
    void shouldHitTheHostWithTheMostWorkflowsAndLetTheOthersComplete() {
        FakeCell cell = startRound(PAUSE_HOST, SUCCESSOR_AT_GATE, GATE, GATE, GATE);
        Response strayGate = cell.enterGate(0, 0);
        Response gate = cell.enterGate(2, 2);
        cell.enterGate(2, 4);

        cell.advanceClock(0);

        assertThat(cell.calls).contains("pause 2").doesNotContain("pause 0");
        assertThat(listApplied(cell)).containsExactly(1, 2);
        assertThat(List.of(strayGate.state, gate.state)).containsExactly("sent", "held");
    }

    @Test
    void shouldCrashTheServicesForWorkflowsOnAnyHost() {
        FakeCell cell = startRound(ActionKind.CRASH_SERVICES, AT_ONCE, GATE, GATE);
        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.PASS);
        cell.enterGate(0, 0);
        cell.enterGate(1, 2);

        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0, 1);
    }

    @Test
    void shouldHoldThePollsOfRivalsOnlyForTheParkingTime() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, GATE, GATE);
        cell.advanceClock(0);
        assertThat(cell.sendRequest(0, "poll")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(1, "write")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.HOLD);

        cell.advanceClock(190);

        assertThat(cell.heldMessages).isEmpty();
        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.PASS);
        assertThat(cell.listEvents(MessageHeld.class)).hasSize(1);
        assertThat(cell.listEvents(ActionRecorded.class)).isEmpty();
    }

    @Test
    void shouldHealOnlyOnceEverySuccessorIsAtItsGate() {
        FakeCell cell = startRound(PAUSE_HOST, SUCCESSOR_AT_GATE, GATE, GATE);
        Response ownerGate = cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(2300);
        Response successorGate = cell.enterGate(1, 0);

        cell.advanceClock(500);
        assertThat(cell.calls).doesNotContain("heal pause 0");
        assertThat(ownerGate.state).isEqualTo("held");

        cell.enterGate(2, 2);
        cell.advanceClock(0);
        assertThat(cell.calls).contains("heal pause 0");
        assertThat(List.of(ownerGate.state, successorGate.state)).containsExactly("sent", "held");
        assertThat(cell.listEvents(ActionInapplicable.class)).isEmpty();
    }

    @Test
    void shouldWithdrawAnExperimentWhoseSuccessorComesLongAfterTheOthers() {
        FakeCell cell = startRound(PAUSE_HOST, SUCCESSOR_AT_GATE, GATE, GATE);
        cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(2300);
        cell.enterGate(1, 0);

        cell.advanceClock(4260);

        assertThat(cell.calls).contains("heal pause 0");
        assertThat(cell.listEvents(ActionInapplicable.class))
                .extracting(ActionInapplicable::batchIndex)
                .containsExactly(1);
    }

    @Test
    void shouldWithdrawAnExperimentWhosePauseWouldHaveEndedBeforeAnyLease() {
        FakeCell cell = startRound(PAUSE_HOST, SUCCESSOR_AT_GATE, GATE, GATE);
        cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(50);
        cell.enterGate(1, 0);
        cell.advanceClock(2300);

        cell.enterGate(1, 2);
        cell.advanceClock(0);

        assertThat(cell.listEvents(ActionInapplicable.class))
                .extracting(ActionInapplicable::batchIndex)
                .containsExactly(0);
    }

    @Test
    void shouldSubmitAWorkflowWithoutALongHoldOnlyWhenTheSettledOneIsReady() {
        Injection crash = new Injection(SECOND_GATE, CRASH_HOST, AT_ONCE);
        FakeCell cell = new FakeCell(
                List.of(
                        new Experiment(WorkflowShape.TWO_STEPS, Precondition.SETTLED_STEP, List.of(crash)),
                        createExperiment(crash)),
                RoundTest::findApproach);
        cell.enterGate(0, 0);
        cell.storeEffect(0, 0);
        cell.enterGate(0, 1);

        cell.advanceClock(4240);
        assertThat(cell.calls).containsExactly("submit 0 to 0");
        cell.advanceClock(10);
        assertThat(cell.calls).containsExactly("submit 0 to 0", "submit 1 to 0");

        cell.enterGate(0, 3);
        cell.advanceClock(0);
        assertThat(listApplied(cell)).containsExactly(0, 1);
    }

    @Test
    void shouldBeginToParkShortlyBeforeTheNextHeartbeat() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, HEARTBEAT, EFFECT);
        Response heartbeatGate = cell.enterGate(0, 0);
        for (int count = 0; count < 2; count++) {
            cell.advanceClock(500);
            assertThat(cell.sendRequest(0, "renew workflow-0")).isEqualTo(Decision.PASS);
        }
        cell.advanceClock(10);
        Response effectGate = cell.enterGate(0, 2);

        cell.advanceClock(330);
        assertThat(effectGate.state).isEqualTo("held");
        cell.advanceClock(10);
        assertThat(effectGate.state).isEqualTo("sent");

        cell.storeEffect(0, 2);
        cell.advanceClock(150);
        assertThat(cell.sendRequest(0, "renew workflow-0")).isEqualTo(Decision.HOLD);
        cell.advanceClock(0);
        assertThat(listApplied(cell)).containsExactly(0, 1);
        assertThat(heartbeatGate.state).isEqualTo("held");
    }

    @Test
    void shouldDelayAMessageOfSeveralWorkflowsOnceAndAttributeItToEach() {
        FakeCell cell = startRound(DELAY_MESSAGE, COMPLETION, CREATE_REQUEST, CREATE_REQUEST);
        cell.advanceClock(0);
        cell.sendRequest(0, "create workflow-0 workflow-1");

        cell.advanceClock(9900);
        assertThat(listApplied(cell)).containsExactly(0, 1);
        assertThat(cell.heldMessages).hasSize(1);
        cell.advanceClock(200);

        assertThat(cell.heldMessages).isEmpty();
        MessageHeld hold = cell.listEvents(MessageHeld.class).getFirst();
        assertThat(cell.listEvents(MessageHeld.class)).hasSize(1);
        assertThat(cell.listEvents(ActionRecorded.class))
                .containsExactly(ActionRecorded.create(0, hold), ActionRecorded.create(1, hold));
    }

    @Test
    void shouldDelayAHeartbeatBesideAnotherMessageOnlyOnOneConnection() {
        assertThat(delayHeartbeatAndRequest(/* hasOneConnection= */ true)).containsExactly(0, 1);
        assertThat(delayHeartbeatAndRequest(/* hasOneConnection= */ false)).containsExactly(1);
    }

    private static List<Integer> delayHeartbeatAndRequest(boolean hasOneConnection) {
        FakeCell cell = startRound(DELAY_MESSAGE, COMPLETION, HEARTBEAT, CREATE_REQUEST);
        cell.hasOneConnection = hasOneConnection;
        cell.enterGate(0, 0);
        for (int count = 0; count < 2; count++) {
            cell.sendRequest(0, "renew workflow-0");
            cell.advanceClock(100);
        }
        cell.sendRequest(0, "create workflow-1");
        cell.sendRequest(0, "renew workflow-0");
        cell.advanceClock(0);
        return listApplied(cell);
    }

    @Test
    void shouldLeaveOneConnectionOfAPoolFreeDuringTheDelays() {
        FakeCell cell = startRound(DELAY_MESSAGE, COMPLETION, CREATE_REQUEST, CREATE_REQUEST, CREATE_REQUEST);
        cell.advanceClock(0);
        List.of(0, 1, 2).forEach(index -> cell.sendRequest(0, "create workflow-" + index));

        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0, 1);
        assertThat(cell.heldMessages).hasSize(2);
    }

    @Test
    void shouldDropAllMessagesTogether() {
        FakeCell cell = startRound(ActionKind.DROP_MESSAGE, AT_ONCE, CREATE_REPLY, CREATE_REQUEST);
        cell.advanceClock(0);
        assertThat(cell.sendReply(0, "create workflow-0")).isEqualTo(Decision.HOLD);
        cell.advanceClock(0);
        cell.sendRequest(0, "create workflow-1");

        cell.advanceClock(0);

        assertThat(cell.calls).contains("drop [create workflow-0, create workflow-1]");
        ConnectionsReset reset = cell.listEvents(ConnectionsReset.class).getFirst();
        assertThat(cell.listEvents(ActionRecorded.class))
                .contains(ActionRecorded.create(0, reset), ActionRecorded.create(1, reset));
        assertThat(cell.heldMessages).isEmpty();
    }

    @Test
    void shouldMeetAgainOnTheSuccessorForASecondFault() {
        Experiment pair = createExperiment(
                new Injection(GATE, CRASH_HOST, COMPLETION),
                new Injection(Point.atStep(Point.Kind.EFFECT, 1), PAUSE_HOST, Release.PAST_TIMEOUTS));
        FakeCell cell = new FakeCell(List.of(pair, pair), RoundTest::findApproach);
        cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(2300);
        Response earlyGate = cell.enterGate(1, 1);
        cell.advanceClock(1000);
        assertThat(earlyGate.state).isEqualTo("held");

        cell.enterGate(1, 3);
        cell.advanceClock(0);
        cell.storeEffect(1, 1);
        cell.storeEffect(1, 3);
        cell.advanceClock(0);

        assertThat(cell.calls)
                .filteredOn(call -> call.matches("(crash|pause) ."))
                .containsExactly("crash 0", "pause 1");
        assertThat(listApplied(cell)).containsExactly(0, 1, 0, 1);
    }

    @Test
    void shouldLandASecondFaultAtTheGateThatReleasesTheFirst() {
        Experiment pair = createExperiment(
                new Injection(EFFECT, CRASH_HOST, SUCCESSOR_AT_GATE), new Injection(SECOND_GATE, CRASH_HOST, AT_ONCE));
        FakeCell cell = new FakeCell(List.of(pair, pair), RoundTest::findApproach);
        List.of(0, 2).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(0);
        List.of(0, 2).forEach(step -> cell.storeEffect(0, step));
        cell.advanceClock(2300);

        cell.enterGate(1, 1);
        cell.advanceClock(400);
        cell.enterGate(1, 3);
        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0, 1, 0, 1);
    }

    @Test
    void shouldNotAwaitAWorkflowThatOnlyTheReleaseOfTheFirstFaultLetsGoOn() {
        Injection crash = new Injection(Point.atStep(Point.Kind.EFFECT, 1), CRASH_HOST, AT_ONCE);
        FakeCell cell = new FakeCell(
                Stream.of(GATE, SECOND_GATE)
                        .map(point ->
                                createExperiment(new Injection(point, PAUSE_HOST, Release.NEXT_STEP_AT_GATE), crash))
                        .toList(),
                RoundTest::findApproach);
        List.of(0, 3).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(2300);
        cell.enterGate(1, 1);
        Response repeatedGate = cell.enterGate(1, 3);

        cell.advanceClock(1000);

        assertThat(repeatedGate.state).isEqualTo("sent");
    }

    @Test
    void shouldLetAWorkflowCompleteThatKeepsTheFirstFaultOfMostFromItsRelease() {
        Injection crash = new Injection(Point.atStep(Point.Kind.EFFECT, 1), CRASH_HOST, AT_ONCE);
        FakeCell cell = new FakeCell(
                Stream.of(GATE, GATE, SECOND_GATE)
                        .map(point ->
                                createExperiment(new Injection(point, PAUSE_HOST, Release.NEXT_STEP_AT_GATE), crash))
                        .toList(),
                RoundTest::findApproach);
        List.of(0, 2, 5).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(2300);
        List.of(1, 3, 5).forEach(step -> cell.enterGate(1, step));
        cell.advanceClock(500);

        cell.storeEffect(1, 5);
        cell.completedWorkflows.add(2);
        cell.advanceClock(900);
        List.of(1, 3).forEach(step -> cell.storeEffect(1, step));
        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0, 1, 2, 0, 1);
    }

    @Test
    void shouldLeaveAnEarlyMinorityToALaterRound() {
        FakeCell cell = new FakeCell(
                Stream.of(CREATE_REQUEST, SECOND_GATE, SECOND_GATE)
                        .map(point -> createExperiment(
                                new Injection(GATE, CRASH_HOST, COMPLETION), new Injection(point, CRASH_HOST, AT_ONCE)))
                        .toList(),
                RoundTest::findApproach);
        List.of(0, 2, 4).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(2300);
        assertThat(cell.sendRequest(1, "create workflow-0")).isEqualTo(Decision.HOLD);

        cell.advanceClock(500);
        assertThat(cell.heldMessages).isEmpty();
        List.of(3, 5).forEach(step -> cell.enterGate(1, step));
        cell.advanceClock(0);

        assertThat(listApplied(cell)).containsExactly(0, 1, 2, 1, 2);
    }

    @Test
    void shouldSendAnAckThatKeepsMostEffectsBackWithoutExtendingTheParkingTime() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, EFFECT, EFFECT, EFFECT, EFFECT);
        List.of(0, 2, 4, 6).forEach(step -> cell.enterGate(0, step));
        cell.advanceClock(0);
        Response firstAck = cell.storeEffect(0, 0);

        cell.advanceClock(60);
        assertThat(firstAck.state).isEqualTo("sent");
        List.of(2, 4).forEach(step -> cell.storeEffect(0, step));
        cell.advanceClock(130);

        assertThat(listApplied(cell)).containsExactly(1, 2);
    }

    @Test
    void shouldKeepALiveOwnerAtItsGateUntilTheOthersAreReadyForTheSecondFault() {
        Injection crash = new Injection(Point.atStep(Point.Kind.EFFECT, 1), CRASH_HOST, AT_ONCE);
        FakeCell cell = new FakeCell(
                Stream.of(SECOND_GATE, GATE)
                        .map(point ->
                                createExperiment(new Injection(point, ActionKind.RESET_CONNECTIONS, AT_ONCE), crash))
                        .toList(),
                RoundTest::findApproach);
        Response ownerGate = cell.enterGate(0, 1);
        cell.enterGate(0, 2);

        cell.advanceClock(4400);
        assertThat(ownerGate.state).isEqualTo("held");
        cell.enterGate(0, 3);
        cell.advanceClock(0);

        assertThat(ownerGate.state).isEqualTo("sent");
    }

    @Test
    void shouldPassAHeartbeatThatComesBeforeTheGate() {
        FakeCell cell = startRound(CRASH_HOST, AT_ONCE, HEARTBEAT, GATE);

        assertThat(cell.sendRequest(0, "renew workflow-0")).isEqualTo(Decision.PASS);
    }

    @Test
    void shouldNotLandASecondFaultThatSiblingsHaveDelayedBeyondTheFirst() {
        Experiment pair = createExperiment(
                new Injection(GATE, PAUSE_HOST, Release.PAST_TIMEOUTS),
                new Injection(SECOND_GATE, CRASH_HOST, AT_ONCE));
        FakeCell cell = new FakeCell(List.of(pair, pair), RoundTest::findApproach);
        cell.enterGate(0, 0);
        cell.enterGate(0, 2);
        cell.advanceClock(2300);
        cell.enterGate(1, 1);
        cell.advanceClock(8000);

        cell.enterGate(1, 3);
        cell.advanceClock(0);

        assertThat(cell.listEvents(ActionApplied.class))
                .filteredOn(event -> event.injection() == 1)
                .containsExactly(new ActionApplied(1, 1));
    }

    @Test
    void shouldApplyPrivateActionsIndependentlyAndEndWithTheLastWorkflow() {
        FakeCell cell = new FakeCell(
                List.of(
                        createExperiment(new Injection(
                                Point.atStep(Point.Kind.ATTEMPT, 0), ActionKind.ANSWER_UNAVAILABLE, AT_ONCE)),
                        createExperiment(new Injection(GATE, ActionKind.FAIL_BODY, AT_ONCE))),
                RoundTest::findApproach);

        assertThat(cell.sendAttempt(0, 2)).isEmpty();
        assertThat(cell.sendAttempt(1, 0)).contains(Refusal.UNAVAILABLE);
        assertThat(cell.storeEffect(1, 0).state).isEqualTo("sent");
        List<Response> gates = List.of(cell.enterGate(1, 1), cell.enterGate(0, 2));
        cell.advanceClock(0);
        assertThat(gates).extracting(gate -> gate.state).containsExactly("sent", "failed");
        cell.storeEffect(1, 1);
        cell.storeEffect(0, 3);

        cell.completedWorkflows.add(0);
        assertThat(cell.advanceClock(2000)).isFalse();
        cell.completedWorkflows.add(1);
        assertThat(cell.advanceClock(200)).isTrue();
        assertThat(listApplied(cell)).containsExactly(0, 1);
    }

    @Test
    void shouldNotLandAFaultOnAHostThatHasBegunAStepSinceItsMessageWasParked() {
        assertThat(enterGateBehindParkedReply(CRASH_HOST, 0)).containsExactly(1);
        assertThat(enterGateBehindParkedReply(CRASH_HOST, 1)).containsExactly(0, 1);
        assertThat(enterGateBehindParkedReply(DELAY_MESSAGE, 0)).containsExactly(0, 1);
    }

    private static List<Integer> enterGateBehindParkedReply(ActionKind action, int host) {
        FakeCell cell = startRound(action, AT_ONCE, CREATE_REPLY, CREATE_REPLY);
        cell.advanceClock(0);
        cell.sendReply(0, "create workflow-0");
        cell.enterGate(host, 0);
        cell.sendReply(0, "create workflow-1");
        cell.advanceClock(0);
        return listApplied(cell);
    }

    /** The judge takes a reset of more than one connection for a reset of all. */
    @Test
    void shouldNotRecordSharedDropsAsAResetOfAllConnections() {
        FakeCell cell = startRound(ActionKind.DROP_MESSAGE, AT_ONCE, CREATE_REQUEST, CREATE_REQUEST);
        cell.advanceClock(0);
        List.of(0, 1).forEach(index -> cell.sendRequest(0, "create workflow-" + index));
        cell.advanceClock(0);

        assertThat(cell.listEvents(ConnectionsReset.class))
                .extracting(ConnectionsReset::connectionCount)
                .containsOnly(1);
    }

    private static FakeCell startRound(ActionKind action, Release release, Point... points) {
        return new FakeCell(
                Stream.of(points)
                        .map(point -> createExperiment(new Injection(point, action, release)))
                        .toList(),
                RoundTest::findApproach);
    }

    private static Experiment createExperiment(Injection... injections) {
        return new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injections));
    }

    private static Approach findApproach(Point point) {
        if (!point.kind().isMessage()) {
            return Approach.createWithoutMessage(point);
        }
        Start start = switch (point.shape()) {
            case "create" -> Start.SUBMISSION;
            case "finish" -> Start.ACK;
            default -> Start.GATE;
        };
        return new Approach(point, start, 1, /* isSlow= */ false);
    }

    private static Point createPoint(Point.Kind kind, int step, String shape) {
        return new Point(kind, step, shape, Point.Filter.NAMES_WORKFLOW);
    }

    private static List<Integer> listApplied(FakeCell cell) {
        return cell.listEvents(ActionApplied.class).stream()
                .map(ActionApplied::batchIndex)
                .toList();
    }
}
