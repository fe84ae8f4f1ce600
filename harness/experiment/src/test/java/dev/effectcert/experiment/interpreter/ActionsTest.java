package dev.effectcert.experiment.interpreter;

import static dev.effectcert.experiment.interpreter.InterpreterTest.CLAIM;
import static dev.effectcert.experiment.interpreter.InterpreterTest.EFFECT;
import static dev.effectcert.experiment.interpreter.InterpreterTest.GATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.experiment.interpreter.FakeCell.Response;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActionsTest {
    private static final Point ATTEMPT = Point.atStep(Point.Kind.ATTEMPT, 0);

    @ParameterizedTest
    @CsvSource({
        "CRASH_HOST, crash 1, 10000",
        "STOP_HOST, stop 1, 10000",
        "PAUSE_HOST, pause 1, 10000",
        "PARTITION_HOST, partition 1, 10000",
        "RESTART_OTHER_HOST, crash 2, 10000",
        "STOP_OTHER_HOST, stop 2, 10000",
        "CRASH_SERVICES, crash services, 10000",
        "WITHHOLD_ACK, withhold 1, 4250"
    })
    void shouldKeepProcessFaultUntilItsRelease(ActionKind action, String expectedCall, int expectedHoldMs) {
        FakeCell cell = new FakeCell(new Injection(EFFECT, action, Release.PAST_TIMEOUTS));
        cell.storeEffect(1, 0).isOpen = false;

        cell.advanceClock(expectedHoldMs - 10);
        assertThat(cell.calls).contains(expectedCall).doesNotContain("heal " + expectedCall);
        cell.advanceClock(10);
        assertThat(cell.calls).contains("heal " + expectedCall);
    }

    @ParameterizedTest
    @CsvSource({"PARTITION_HOST, held", "PARTITION_FROM_ALL, sent", "HOLD_RECEIVER_REQUESTS, sent", "LOSE_REPLIES, sent"
    })
    void shouldLetOwnerContinueIntoFaultOnItsTraffic(ActionKind action, String expectedGateState) {
        FakeCell cell = new FakeCell(new Injection(GATE, action, Release.COMPLETION));
        FakeCell.Response gate = cell.enterGate(1, 0);
        assertThat(gate.state).isEqualTo("held");

        cell.advanceClock(10);

        assertThat(gate.state).isEqualTo(expectedGateState);
        assertThat(cell.faults).map(HostFault::anchor).containsExactly(Fault.Anchor.AFTER_CLAIM);
    }

    @Test
    void shouldWithholdAckWhileSenderWaits() {
        FakeCell cell = new FakeCell(new Injection(EFFECT, ActionKind.WITHHOLD_ACK, Release.PAST_TIMEOUTS));
        FakeCell.Response ack = cell.storeEffect(1, 0);

        cell.advanceClock(6000);
        assertThat(cell.calls).doesNotContain("heal withhold 1");
        ack.isOpen = false;
        cell.advanceClock(10);
        assertThat(cell.calls).contains("heal withhold 1");
    }

    @Test
    void shouldDelayOnlyAcksOfDrainingHost() {
        FakeCell cell = new FakeCell(new Injection(EFFECT, ActionKind.STOP_HOST_BEFORE_ACK, Release.PAST_TIMEOUTS));
        List<FakeCell.Response> acks = List.of(cell.storeEffect(1, 0), cell.storeEffect(1, 0), cell.storeEffect(2, 0));

        cell.advanceClock(4240);
        assertThat(cell.calls).contains("stop 1");
        assertThat(acks).map(ack -> ack.state).containsExactly("held", "held", "sent");
        cell.advanceClock(10);
        assertThat(acks).map(ack -> ack.state).containsOnly("sent");
    }

    @Test
    void shouldRepeatSubmissionUntilOneHostAccepts() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE));
        cell.unavailableHosts.addAll(List.of(0, 1, 2));
        cell.enterGate(0, 0);
        cell.unavailableHosts.clear();

        cell.advanceClock(1000);

        assertThat(cell.calls).filteredOn("submit 0 to 2"::equals).hasSize(2);
    }

    @Test
    void shouldDropEachShapeOfOwnerOnceWithinHalfOfTheLongestLease() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.DROP_NEXT_REQUESTS, Release.AT_ONCE));
        cell.enterGate(1, 0);

        assertThat(cell.sendRequest(0, "poll")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.RESET);
        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.PASS);
        cell.advanceClock(4950);
        assertThat(cell.sendRequest(1, "renew")).isEqualTo(Decision.RESET);
        cell.advanceClock(100);
        assertThat(cell.sendRequest(1, "complete")).isEqualTo(Decision.PASS);
        assertThat(cell.listEvents(ConnectionsReset.class)).hasSize(2);
    }

    @Test
    void shouldRecordResetOfDroppedMessage() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DROP_MESSAGE, Release.AT_ONCE));

        assertThat(cell.sendRequest(2, "claim workflow-0")).isEqualTo(Decision.RESET);
        assertThat(cell.sendRequest(2, "claim workflow-0")).isEqualTo(Decision.PASS);
        assertThat(cell.listEvents(ConnectionsReset.class))
                .containsExactly(new ConnectionsReset(new Sender(2, 1), 1, 0));
    }

    @ParameterizedTest
    @CsvSource({"SKEW_CLOCK_AHEAD, 1, 10000", "SKEW_CLOCK_BEHIND, 1, -10000", "SKEW_OTHER_CLOCK_AHEAD, 2, 10000"})
    void shouldSkewClockBeyondAnyLeaseUntilItsRelease(ActionKind action, int host, int expectedSkewMs) {
        FakeCell cell = new FakeCell(new Injection(GATE, action, Release.PAST_TIMEOUTS));

        cell.enterGate(1, 0);
        cell.advanceClock(9990);
        assertThat(cell.calls)
                .contains("shift %d by %d ms".formatted(host, expectedSkewMs))
                .doesNotContain("shift " + host + " by 0 ms");

        cell.advanceClock(100);
        assertThat(cell.calls).containsOnlyOnce("shift " + host + " by 0 ms");
    }

    @Test
    void shouldJumpClocksOnlyAfterCompletionAndNotCountAnUnseenJump() {
        FakeCell cell = new FakeCell(new Injection(Point.COMPLETION, ActionKind.JUMP_WALL_CLOCKS, Release.AT_ONCE));
        cell.clockShift = CompletableFuture.completedFuture(false);
        cell.storeEffect(0, 0);
        cell.storeEffect(0, 1);
        cell.advanceClock(1000);
        assertThat(cell.calls).noneMatch(call -> call.startsWith("shift"));

        cell.isCompleted = true;
        cell.advanceClock(1000);

        assertThat(cell.calls).contains("shift all by 24 h after 2250 ms");
        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(1);
    }

    @Test
    void shouldFindResetInapplicableWithoutConnections() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.RESET_CONNECTIONS, Release.AT_ONCE));
        cell.connectionCount = 0;
        cell.enterGate(0, 0);
        cell.advanceClock(10);

        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(1);
        assertThat(cell.listEvents(ConnectionsReset.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "ANSWER_UNAVAILABLE, UNAVAILABLE",
        "ANSWER_TOO_MANY_REQUESTS, TOO_MANY_REQUESTS",
        "CLOSE_RECEIVER_CONNECTION, CONNECTION_CLOSED"
    })
    void shouldRefuseOneAttempt(ActionKind action, Refusal expectedRefusal) {
        FakeCell cell = new FakeCell(new Injection(ATTEMPT, action, Release.AT_ONCE));

        assertThat(cell.sendAttempt(0, 0)).contains(expectedRefusal);
        assertThat(cell.sendAttempt(0, 0)).isEmpty();
    }

    @Test
    void shouldRefuseRetriesButNotSuccessor() {
        FakeCell cell = new FakeCell(new Injection(ATTEMPT, ActionKind.EXHAUST_RETRIES, Release.AT_ONCE));
        for (int retry = 0; retry < 3; retry++) {
            assertThat(cell.sendAttempt(0, 0)).contains(Refusal.UNAVAILABLE);
            cell.advanceClock(2000);
        }

        assertThat(cell.sendAttempt(1, 0)).isEmpty();
        cell.advanceClock(0);
        assertThat(cell.listEvents(ActionReleased.class)).containsExactly(new ActionReleased(0, false));
    }

    @Test
    void shouldWithholdAcksUntilSenderIsSilentForRedeliveryHorizon() {
        FakeCell cell = new FakeCell(new Injection(EFFECT, ActionKind.WITHHOLD_ALL_ACKS, Release.AT_ONCE));
        Response firstAck = cell.storeEffect(0, 0);
        cell.advanceClock(1000);
        Response secondAck = cell.storeEffect(0, 0);

        cell.advanceClock(2990);
        assertThat(List.of(firstAck.state, secondAck.state)).containsOnly("held");
        cell.advanceClock(10);
        assertThat(List.of(firstAck.state, secondAck.state)).containsOnly("closed");
    }

    @Test
    void shouldDispatchOnceToStartAndThenToEveryHost() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.DISPATCH_TO_RIVALS, Release.AT_ONCE));
        cell.enterGate(0, 0);

        assertThat(cell.calls)
                .containsExactly(
                        "submit 0 to 0", "dispatch 0 to 0", "dispatch 0 to 0", "dispatch 0 to 1", "dispatch 0 to 2");
    }

    @Test
    void shouldRepeatDispatchUntilSecondStepRuns() {
        FakeCell cell = new FakeCell(new Injection(Point.COMPLETION, ActionKind.DISPATCH_TO_RIVALS, Release.AT_ONCE));
        cell.enterGate(0, 0);
        cell.advanceClock(300);
        cell.storeEffect(0, 0);
        cell.enterGate(1, 1);
        cell.advanceClock(2000);

        assertThat(cell.calls).containsExactly("submit 0 to 0", "dispatch 0 to 0", "dispatch 0 to 1");
    }

    @Test
    void shouldLetEveryHostReadBeforeAnyHostWrites() {
        FakeCell cell = new FakeCell(
                new Injection(GATE, ActionKind.CRASH_HOST, Release.COMPLETION),
                new Injection(Point.PREVIOUS_FAULT, ActionKind.RACE_POLLS, Release.PAST_TIMEOUTS));
        cell.enterGate(0, 0);
        cell.advanceClock(10);
        cell.sendRequest(1, "poll");
        cell.sendRequest(2, "poll");
        cell.advanceClock(9990);
        assertThat(cell.releasedRounds).isEmpty();

        cell.advanceClock(10);
        cell.sendRequest(1, "take workflow-0");
        cell.sendRequest(2, "poll");
        cell.advanceClock(10);
        cell.sendRequest(2, "take workflow-0");
        cell.advanceClock(1000);

        assertThat(cell.releasedRounds)
                .containsExactly(
                        List.of("poll of 1", "poll of 2"), List.of("poll of 2"), List.of("take of 1", "take of 2"));
        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.PASS);
    }

    @Test
    void shouldHoldStaleClaimUntilLeaderIsAtItsGate() {
        FakeCell cell = new FakeCell(new Injection(Point.SUBMISSION, ActionKind.STAGGER_POLLS, Release.AT_ONCE));
        cell.sendRequest(1, "poll");
        cell.sendRequest(2, "poll");
        cell.advanceClock(10);
        cell.sendRequest(2, "take workflow-0");
        cell.sendRequest(1, "take workflow-0");
        cell.advanceClock(100);
        assertThat(cell.releasedRounds).containsExactly(List.of("poll of 1", "poll of 2"), List.of("take of 2"));

        Response leader = cell.enterGate(2, 0);
        cell.advanceClock(100);
        assertThat(cell.heldMessages).isEmpty();
        assertThat(leader.state).isEqualTo("held");
        cell.advanceClock(400);
        assertThat(leader.state).isEqualTo("sent");
    }

    @Test
    void shouldFindPollRaceInapplicableIfNoHostPolls() {
        FakeCell cell = new FakeCell(new Injection(Point.SUBMISSION, ActionKind.RACE_POLLS, Release.AT_ONCE));
        cell.advanceClock(2250);

        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(1);
        assertThat(cell.calls).containsExactly("submit 0 to 0");
    }

    @Test
    void shouldHoldStepsPastLeaseIfWorkersDoNotRunOut() {
        FakeCell cell = new FakeCell(new Injection(Point.SUBMISSION, ActionKind.OCCUPY_WORKERS, Release.PAST_TIMEOUTS));
        List<Response> gates = new ArrayList<>();
        for (int index = 1; index < cell.workflows.size(); index++) {
            gates.add(cell.enterGate(index % 3, cell.workflows.get(index).firstStep()));
            cell.advanceClock(0);
        }

        cell.advanceClock(9990);
        assertThat(gates).hasSize(384).allMatch(gate -> gate.state.equals("held"));
        cell.advanceClock(10);
        assertThat(gates).allMatch(gate -> gate.state.equals("sent"));
    }

    @Test
    void shouldReachPointWhoseShapeIsAPattern() {
        Point point = new Point(Point.Kind.REQUEST, 0, "set:lock:??", Point.Filter.ANY);
        FakeCell cell = new FakeCell(new Injection(point, ActionKind.DROP_MESSAGE, Release.AT_ONCE));

        assertThat(cell.sendRequest(2, "set:done:abc")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(2, "set:lock:abc:x")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(2, "set:lock:a-bc")).isEqualTo(Decision.RESET);
    }

    @Test
    void shouldDropOnlyTheFirstAckAndThenAskForTheStatus() {
        FakeCell cell = new FakeCell(new Injection(EFFECT, ActionKind.DROP_ACK, Release.AT_ONCE));

        assertThat(cell.storeEffect(1, 0).state).isEqualTo("dropped");
        assertThat(cell.storeEffect(1, 0).state).isEqualTo("sent");
        cell.advanceClock(200);
        assertThat(cell.calls).contains("status");
    }

    @Test
    void shouldHoldStepOfHostThatIsNotYetReady() {
        FakeCell cell = new FakeCell(
                new Injection(GATE, ActionKind.CRASH_HOST, Release.AT_ONCE),
                new Injection(GATE, ActionKind.HOLD_STEP, Release.PAST_TIMEOUTS));
        cell.enterGate(1, 0);
        cell.advanceClock(1000);
        cell.unavailableHosts.add(2);

        FakeCell.Response successor = cell.enterGate(2, 0);

        cell.advanceClock(3000);
        assertThat(successor.state).isEqualTo("held");
        assertThat(cell.listEvents(ActionApplied.class)).hasSize(2);
    }

    @Test
    void shouldSkewClockByTheDeclaredTolerance() {
        FakeCell cell = new FakeCell(
                "clockSkewTolerance",
                Duration.ofMillis(700),
                new Injection(GATE, ActionKind.SKEW_CLOCK_BEHIND, Release.PAST_TIMEOUTS));

        cell.enterGate(1, 0);

        assertThat(cell.calls).contains("shift 1 by -700 ms");
    }

    @Test
    void shouldEndASkewedHoldFarBelowTheStepTimeout() {
        FakeCell cell = new FakeCell(
                "stepTimeout",
                Duration.ofSeconds(4),
                new Injection(GATE, ActionKind.SKEW_CLOCK_BEHIND, Release.BELOW_STEP_TIMEOUT));

        FakeCell.Response gate = cell.enterGate(1, 0);
        cell.advanceClock(990);
        assertThat(gate.state).isEqualTo("held");

        cell.advanceClock(30);
        assertThat(gate.state).isEqualTo("sent");
    }

    @Test
    void shouldPauseAHostForLongerThanTheSessionTimeout() {
        FakeCell cell = new FakeCell(
                "sessionTimeout",
                Duration.ofSeconds(4),
                new Injection(GATE, ActionKind.PAUSE_HOST, Release.PAST_TIMEOUTS));

        cell.enterGate(1, 0);
        cell.advanceClock(3000);
        cell.enterGate(2, 0);
        cell.advanceClock(3490);
        assertThat(cell.calls).doesNotContain("heal pause 1");

        cell.advanceClock(30);
        assertThat(cell.calls).contains("heal pause 1");
    }

    @Test
    void shouldRecordAHoldWhenItBeginsAndSubmitToAnotherHostMeanwhile() {
        FakeCell cell = new FakeCell(
                new Injection(
                        new Point(Point.Kind.REQUEST, 0, "create", Point.Filter.ANY),
                        ActionKind.DELAY_MESSAGE,
                        Release.COMPLETION),
                new Injection(Point.PREVIOUS_FAULT, ActionKind.SUBMIT_TO_OTHER_HOST, Release.AT_ONCE));

        cell.sendRequest(0, "create workflow-0");
        cell.advanceClock(100);

        assertThat(cell.listEvents(MessageHoldStarted.class))
                .containsExactly(new MessageHoldStarted(cell.getSender(0), "create", true, false));
        assertThat(cell.heldMessages).hasSize(1);
        assertThat(cell.calls).containsExactly("submit 0 to 0", "submit 0 to 1");
    }

    @Test
    void shouldHoldTheLaterBranchUntilItsSiblingIsAtItsGate() {
        FakeCell cell = new FakeCell(
                new WorkflowShape(4, true, 1, 3, 0),
                Precondition.BRANCHES_AT_GATES,
                new Injection(Point.atStep(Point.Kind.GATE, 1), ActionKind.HOLD_STEP, Release.AT_ONCE));

        FakeCell.Response later = cell.enterGate(0, 2);
        cell.advanceClock(5000);
        assertThat(later.state).isEqualTo("held");

        FakeCell.Response earlier = cell.enterGate(0, 1);
        cell.advanceClock(100);
        assertThat(List.of(earlier.state, later.state)).containsExactly("held", "sent");
    }

    @Test
    void shouldPauseTheOtherHostsUntilTheOwnerCrashesJustBeforeItsTimerIsDue() {
        FakeCell cell = new FakeCell(
                WorkflowShape.createWithWait(WaitKind.LONG_TIMER),
                Precondition.NONE,
                new Injection(EFFECT, ActionKind.PAUSE_OTHER_HOSTS, Release.NEXT_POINT),
                new Injection(Point.WAIT_END, ActionKind.CRASH_HOST, Release.PAST_TIMEOUTS));

        cell.storeEffect(1, 0);
        cell.advanceClock(10_740);
        assertThat(cell.calls).containsExactly("submit 0 to 0", "pause 0", "pause 2");

        cell.advanceClock(30);
        assertThat(cell.calls).contains("crash 1", "heal pause 0", "heal pause 2");
    }

    @Test
    void shouldRefuseTheAttemptOfAResumedOwnerBeforeItsHealthCheck() {
        FakeCell cell = resumeDisplacedOwner(new Injection(ATTEMPT, ActionKind.ANSWER_UNAVAILABLE, Release.AT_ONCE));

        assertThat(cell.sendAttempt(1, 0)).isPresent();
    }

    @Test
    void shouldKeepTheEffectOfAResumedOwnerForTheNextFault() {
        FakeCell cell = resumeDisplacedOwner(new Injection(EFFECT, ActionKind.CRASH_HOST, Release.AT_ONCE));

        cell.storeEffect(1, 0);
        cell.advanceClock(20);
        cell.faultHealing.complete(true);
        cell.advanceClock(20);

        assertThat(cell.calls).contains("crash 1");
    }

    /** Host 1 is released from its pause, but is not yet available. */
    private static FakeCell resumeDisplacedOwner(Injection nextFault) {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.PAUSE_HOST, Release.SUCCESSOR_AT_GATE), nextFault);
        cell.faultHealing = new CompletableFuture<>();
        cell.enterGate(1, 0);
        cell.advanceClock(2500);
        cell.enterGate(2, 0);
        cell.advanceClock(10);
        assertThat(cell.calls).contains("heal pause 1");
        return cell;
    }

    @Test
    void shouldAddSlowStepsAfterCompletionUntilEveryHostRunsOne() {
        FakeCell cell = new FakeCell(
                new Injection(Point.COMPLETION, ActionKind.HOLD_STEP_ON_EVERY_HOST, Release.PAST_TIMEOUTS));
        cell.storeEffect(0, 1);
        cell.isCompleted = true;
        List<Response> gates = new ArrayList<>();
        for (int host : List.of(1, 1, 2, 0)) {
            cell.advanceClock(200);
            gates.add(cell.enterGate(host, cell.workflows.getLast().firstStep()));
        }

        cell.advanceClock(9900);
        assertThat(cell.workflows).hasSize(5);
        assertThat(gates).allMatch(gate -> gate.state.equals("held"));
        cell.advanceClock(200);
        assertThat(gates).allMatch(gate -> gate.state.equals("sent"));
    }

    @Test
    void shouldKeepOnlyTheBusiestHostSaturated() {
        FakeCell cell = new FakeCell(new Injection(Point.SUBMISSION, ActionKind.SATURATE_HOST, Release.PAST_TIMEOUTS));
        List<Response> gates = new ArrayList<>();
        IntConsumer gateEntry = host -> gates.add(
                cell.enterGate(host, cell.workflows.get(gates.size() + 1).firstStep()));
        IntStream.of(0, 1, 1, 2).forEach(gateEntry);
        cell.advanceClock(4350);
        IntStream.of(0, 1).forEach(gateEntry);

        cell.advanceClock(9800);
        assertThat(gates).map(gate -> gate.state).containsExactly("sent", "held", "held", "sent", "sent", "held");
        cell.advanceClock(200);
        assertThat(gates).allMatch(gate -> gate.state.equals("sent"));
    }

    @Test
    void shouldSubmitOnlyOnceEveryWorkerIsOccupied() {
        FakeCell cell = new FakeCell(new Injection(Point.SUBMISSION, ActionKind.OCCUPY_WORKERS, Release.PAST_TIMEOUTS));
        List<Response> gates = new ArrayList<>();
        for (int worker = 1; worker <= 20; worker++) {
            gates.add(cell.enterGate(worker % 3, cell.workflows.get(worker).firstStep()));
            cell.advanceClock(10);
        }
        assertThat(cell.calls).doesNotContain("submit 0 to 0");

        cell.advanceClock(4350);
        assertThat(cell.calls).contains("submit 0 to 0");
        assertThat(gates).allMatch(gate -> gate.state.equals("held"));

        cell.advanceClock(10_000);
        assertThat(gates).allMatch(gate -> gate.state.equals("sent"));
    }
}
