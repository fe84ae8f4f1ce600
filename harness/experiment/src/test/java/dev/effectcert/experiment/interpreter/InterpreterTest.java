package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.interpreter.FakeCell.Response;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InterpreterTest {
    static final Point CLAIM = new Point(Point.Kind.REQUEST, 0, "claim", Point.Filter.NAMES_WORKFLOW);
    static final Point GATE = Point.atStep(Point.Kind.GATE, 0);
    static final Point EFFECT = Point.atStep(Point.Kind.EFFECT, 0);

    @Test
    void shouldReachPointOnlyAtFirstMessageThatPassesItsFilter() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.COMPLETION));

        assertThat(cell.sendRequest(0, "claim workflow-9")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(0, "renew workflow-0")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(1, "claim workflow-0")).isEqualTo(Decision.HOLD);
        assertThat(cell.sendRequest(2, "claim workflow-0")).isEqualTo(Decision.PASS);
        assertThat(cell.listEvents(PointReached.class)).containsExactly(new PointReached(0, 1));
    }

    @Test
    void shouldAskForTheStatusOfATracedRecoveryWhileTheCrashedOwnerIsStillDown() {
        FakeCell cell = FakeCell.traceFault(new Injection(GATE, ActionKind.CRASH_HOST, Release.COMPLETION));
        cell.enterGate(0, 0);
        cell.advanceClock(2000);
        for (int step = 0; step < 2; step++) {
            cell.enterGate(1, step);
            cell.advanceClock(2300);
            cell.storeEffect(1, step);
        }

        cell.advanceClock(900);
        assertThat(cell.calls).doesNotContain("status");
        cell.advanceClock(200);
        assertThat(cell.calls).contains("status").noneMatch(call -> call.startsWith("heal"));
    }

    @Test
    void shouldOpenTracedBranchesAHeartbeatTimeApart() {
        FakeCell cell = FakeCell.traceWorkflow(new WorkflowShape(4, true, 1, 3, 0));
        cell.storeEffect(0, 0);
        Response second = cell.enterGate(0, 2);
        Response first = cell.enterGate(0, 1);

        cell.advanceClock(2300);
        assertThat(first.state).isEqualTo("sent");
        cell.advanceClock(2100);
        assertThat(second.state).isEqualTo("held");
        cell.advanceClock(100);
        assertThat(second.state).isEqualTo("sent");
    }

    @Test
    void shouldHoldTracedGateAfterAWaitPastAHeartbeat() {
        FakeCell cell = FakeCell.traceWorkflow(WorkflowShape.createWithWait(WaitKind.SHORT_TIMER));
        assertThat(cell.enterGate(0, 0).state).isEqualTo("sent");
        cell.storeEffect(0, 0);
        Response gate = cell.enterGate(0, 1);

        cell.advanceClock(2200);
        assertThat(gate.state).isEqualTo("held");
        cell.advanceClock(50);
        assertThat(gate.state).isEqualTo("sent");
    }

    @Test
    void shouldTraceMessagesAfterAWaitAndAHoldThatOutlastRecoveryDeadline() {
        FakeCell cell = FakeCell.traceWorkflow(WorkflowShape.createWithWait(WaitKind.LONG_TIMER));
        cell.storeEffect(0, 0);
        cell.advanceClock(7000);
        cell.sendRequest(0, "claim workflow-0");
        cell.enterGate(0, 1);
        cell.advanceClock(2300);
        cell.sendRequest(0, "commit workflow-0");

        assertThat(cell.interpreter.listObservations())
                .map(observation -> observation.points().getFirst().shape())
                .contains("claim", "commit");
    }

    @ParameterizedTest
    @CsvSource({"true, 300", "false, 1100"})
    void shouldFailABodyOnlyAfterTheOutboxHasSentOrAHeartbeatTimeHasPassed(boolean isSent, int expectedDelayMs) {
        Point retry = new Point(Point.Kind.REQUEST, 1, "retry", Point.Filter.ANY);
        FakeCell cell = new FakeCell(
                new Injection(Point.atStep(Point.Kind.GATE, 1), ActionKind.FAIL_BODY, Release.AT_ONCE),
                new Injection(retry, ActionKind.DELAY_MESSAGE, Release.COMPLETION));
        Response gate = cell.enterGate(0, 1);
        cell.advanceClock(1200);
        if (isSent) {
            cell.storeEffect(1, 0);
        }

        cell.advanceClock(expectedDelayMs - 100);
        assertThat(gate.state).isEqualTo("held");
        cell.advanceClock(100);
        assertThat(gate.state).isEqualTo("failed");
    }

    @Test
    void shouldNotTakeTheGateOfAnUntestedStepForTheNextOne() {
        FakeCell cell = new FakeCell(
                new WorkflowShape(2, false, 0, 0, 0),
                Precondition.NONE,
                new Injection(GATE, ActionKind.PAUSE_HOST, Release.NEXT_STEP_AT_GATE));
        cell.enterGate(0, 0);
        cell.advanceClock(2500);

        assertThat(cell.enterGate(1, 1).state).isEqualTo("sent");
    }

    @Test
    void shouldSubmitInTheMiddleOfABurstWhoseOtherStepsRunAtOnce() {
        FakeCell cell = new FakeCell(Precondition.BURST, new Injection(GATE, ActionKind.FAIL_BODY, Release.AT_ONCE));
        assertThat(cell.calls).hasSize(13).element(6).isEqualTo("submit 0 to 0");

        Response other = cell.enterGate(0, cell.workflows.getLast().firstStep());
        Response tested = cell.enterGate(0, 0);
        cell.advanceClock(10);

        assertThat(List.of(other.state, tested.state)).containsExactly("sent", "failed");
        assertThat(cell.workflows).hasSize(13);
    }

    @Test
    void shouldHoldAckUntilFaultIsConfirmed() {
        FakeCell cell = new FakeCell(new Injection(EFFECT, ActionKind.CRASH_HOST, Release.AT_ONCE));
        cell.faultApplication = new CompletableFuture<>();

        Response ack = cell.storeEffect(1, 0);
        cell.advanceClock(50);
        assertThat(ack.state).isEqualTo("held");
        assertThat(cell.listEvents(ActionApplied.class)).isEmpty();

        cell.faultApplication.complete(true);
        cell.advanceClock(10);
        assertThat(ack.state).isEqualTo("sent");
        assertThat(cell.calls).containsSubsequence("crash 1", "heal crash 1");
    }

    @Test
    void shouldReleaseMessageAndRecordNoApplicationIfFaultIsSkipped() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.PAUSE_HOST, Release.COMPLETION));
        cell.faultApplication = CompletableFuture.completedFuture(false);

        assertThat(cell.sendRequest(0, "claim workflow-0")).isEqualTo(Decision.HOLD);
        cell.advanceClock(10);

        assertThat(cell.heldMessages).isEmpty();
        assertThat(cell.listEvents(ActionApplied.class)).isEmpty();
    }

    @Test
    void shouldResumeOwnerWhileSuccessorStillWaitsAtItsGate() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.PAUSE_HOST, Release.SUCCESSOR_AT_GATE));
        Response owner = cell.enterGate(0, 0);
        cell.advanceClock(2500);
        assertThat(owner.state).isEqualTo("held");

        Response successor = cell.enterGate(1, 0);
        cell.advanceClock(400);
        assertThat(cell.calls).contains("heal pause 0");
        assertThat(owner.state).isEqualTo("sent");
        assertThat(successor.state).isEqualTo("held");

        cell.advanceClock(200);
        assertThat(successor.state).isEqualTo("sent");
    }

    @Test
    void shouldLetSlowStepOutlastItsPredecessor() {
        Injection slowStep = new Injection(GATE, ActionKind.HOLD_STEP, Release.COMPLETION);
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.PAUSE_HOST, Release.SUCCESSOR_AT_GATE), slowStep);
        Response predecessor = cell.enterGate(0, 0);
        cell.advanceClock(2500);

        Response successor = cell.enterGate(1, 0);
        cell.advanceClock(2500);

        assertThat(predecessor.state).isEqualTo("sent");
        assertThat(successor.state).isEqualTo("held");
    }

    @Test
    void shouldHoldMessageBeyondCompletionUntilRecoveryDeadline() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.RECOVERY_DEADLINE));
        cell.sendRequest(0, "claim workflow-0");
        cell.storeEffect(1, 1);
        cell.isCompleted = true;

        cell.advanceClock(9900);
        assertThat(cell.heldMessages).hasSize(1);

        assertThat(cell.advanceClock(1000)).isTrue();
        assertThat(cell.heldMessages).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"AT_ONCE, 10", "LAST_RETRY, 60"})
    void shouldRefuseEndlessRetriesUntilTimeoutOfRelease(Release release, int expectedRefusalCount) {
        FakeCell cell =
                new FakeCell(new Injection(Point.atStep(Point.Kind.ATTEMPT, 0), ActionKind.EXHAUST_RETRIES, release));
        int refusalCount = 0;

        while (cell.sendAttempt(0, 0).isPresent()) {
            refusalCount++;
            cell.advanceClock(1000);
        }

        assertThat(refusalCount).isEqualTo(expectedRefusalCount);
    }

    @ParameterizedTest
    @CsvSource({"HOLD_STEP, true", "PAUSE_HOST, false"})
    void shouldPollStatusOfRunningStepOnlyWithoutFault(ActionKind action, boolean expectedToPoll) {
        FakeCell cell = new FakeCell(new Injection(GATE, action, Release.COMPLETION));
        cell.enterGate(0, 0);
        cell.advanceClock(5000);

        assertThat(cell.calls.contains("status")).isEqualTo(expectedToPoll);
    }

    @Test
    void shouldKeepSuccessorAtItsGateForALeaseAfterLateMessage() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE));
        cell.sendRequest(0, "claim workflow-0");
        cell.advanceClock(2500);

        Response successor = cell.enterGate(1, 0);
        cell.advanceClock(9900);
        assertThat(cell.heldMessages).isEmpty();
        assertThat(successor.state).isEqualTo("held");

        cell.advanceClock(200);
        assertThat(successor.state).isEqualTo("sent");
    }

    @Test
    void shouldLetSuccessorRunUntilNextGate() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.NEXT_STEP_AT_GATE));
        cell.sendRequest(0, "claim workflow-0");
        cell.advanceClock(2500);

        assertThat(cell.enterGate(1, 0).state).isEqualTo("sent");
        cell.advanceClock(100);
        assertThat(cell.heldMessages).hasSize(1);

        assertThat(cell.enterGate(1, 1).state).isEqualTo("held");
        cell.advanceClock(0);
        assertThat(cell.listEvents(MessageHeld.class))
                .containsExactly(new MessageHeld(new Sender(0, 1), "claim", true, false, 0, false, 2_600_000_000L));
    }

    @ParameterizedTest
    @CsvSource({"100, 100", "300, 2250", "1900, 2250", "3000, 3000"})
    void shouldEndHoldFarBelowOrPastEveryTimeout(int successorDelayMs, long expectedHoldMs) {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE));
        cell.sendRequest(0, "claim workflow-0");
        cell.advanceClock(successorDelayMs);
        cell.enterGate(1, 0);
        cell.advanceClock(5000);

        assertThat(cell.listEvents(MessageHeld.class).getFirst().durationNs()).isEqualTo(expectedHoldMs * 1_000_000);
    }

    @Test
    void shouldReleaseAtRecoveryDeadlineIfOnlyTheOwnerComes() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE));
        cell.sendRequest(0, "claim workflow-0");
        Response owner = cell.enterGate(0, 0);

        cell.advanceClock(9990);
        assertThat(owner.state).isEqualTo("held");
        cell.advanceClock(10);

        assertThat(owner.state).isEqualTo("sent");
        assertThat(cell.listEvents(ActionReleased.class)).containsExactly(new ActionReleased(0, true));
    }

    @Test
    void shouldHoldGateForOneHeartbeatWhileMessageIsAwaited() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.DROP_MESSAGE, Release.AT_ONCE));
        Response gate = cell.enterGate(0, 0);

        cell.advanceClock(2240);
        assertThat(gate.state).isEqualTo("held");
        cell.advanceClock(10);
        assertThat(gate.state).isEqualTo("sent");
    }

    @Test
    void shouldHoldGateOfStepThatIsAheadOfItsOutbox() {
        Point commit = new Point(Point.Kind.REQUEST, 1, "commit", Point.Filter.ANY);
        FakeCell cell = new FakeCell(new Injection(commit, ActionKind.DROP_MESSAGE, Release.AT_ONCE));

        assertThat(cell.enterGate(0, 0).state).isEqualTo("sent");
        assertThat(cell.enterGate(0, 1).state).isEqualTo("held");
    }

    @Test
    void shouldKeepLiveOwnerInItsStepUntilItsLeaseWouldExpire() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.RESTART_OTHER_HOST, Release.AT_ONCE));
        Response owner = cell.enterGate(0, 0);

        cell.advanceClock(9990);
        assertThat(owner.state).isEqualTo("held");
        cell.advanceClock(10);
        assertThat(owner.state).isEqualTo("sent");
    }

    @Test
    void shouldApplySecondFaultToSuccessor() {
        FakeCell cell = new FakeCell(
                new Injection(GATE, ActionKind.PARTITION_HOST, Release.COMPLETION),
                new Injection(GATE, ActionKind.PAUSE_HOST, Release.COMPLETION));
        cell.enterGate(0, 0);
        cell.advanceClock(2500);
        cell.enterGate(0, 0);
        cell.enterGate(2, 0);

        assertThat(cell.calls).containsExactly("submit 0 to 0", "partition 0", "pause 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldDispatchAgainWhileStepZeroMayBeIncomplete(boolean hasFirstEffect) {
        FakeCell cell = new FakeCell(Precondition.CONTENDED);
        cell.advanceClock(10);
        cell.enterGate(1, 1);
        if (hasFirstEffect) {
            cell.storeEffect(0, 0);
            cell.storeEffect(1, 1);
        }
        cell.calls.clear();

        cell.advanceClock(1000);

        assertThat(cell.calls).anyMatch(call -> call.startsWith("dispatch"));
    }

    @Test
    void shouldLetALaterStepRecoverWithoutADispatch() {
        FakeCell cell = new FakeCell(Precondition.CONTENDED);
        cell.advanceClock(10);
        cell.storeEffect(0, 0);
        cell.enterGate(1, 1);
        cell.calls.clear();

        cell.advanceClock(5000);

        assertThat(cell.calls).noneMatch(call -> call.startsWith("dispatch"));
    }

    @Test
    void shouldHoldTheGateUntilRecoveryDeadlineSettlesAStepWithoutTakeover() {
        FakeCell cell = new FakeCell(
                "takeoverTimeout",
                null,
                WorkflowShape.TWO_STEPS,
                Precondition.SETTLED_STEP,
                new Injection(Point.atStep(Point.Kind.GATE, 1), ActionKind.CRASH_HOST, Release.AT_ONCE));
        cell.enterGate(0, 1);
        cell.advanceClock(500);
        cell.storeEffect(0, 0);

        cell.advanceClock(10_490);
        assertThat(cell.calls).doesNotContain("crash 0", "status");
        cell.advanceClock(10);
        assertThat(cell.calls).contains("crash 0");
    }

    @Test
    void shouldSettleAStepOnlyAfterItsResend() {
        FakeCell cell = new FakeCell(
                Precondition.SETTLED_STEP,
                new Injection(Point.atStep(Point.Kind.GATE, 1), ActionKind.CRASH_HOST, Release.AT_ONCE));
        cell.storeEffect(0, 0);
        cell.enterGate(0, 1);
        cell.advanceClock(3000);
        cell.storeEffect(0, 0);

        cell.advanceClock(4240);
        assertThat(cell.calls).doesNotContain("crash 0");
        cell.advanceClock(10);
        assertThat(cell.calls).contains("crash 0");
    }

    @Test
    void shouldEndAFaultAfterTheExpiryTimeOnceASuccessorHasAppeared() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.PARTITION_HOST, Release.PAST_TIMEOUTS));
        cell.enterGate(0, 0);
        cell.advanceClock(7000);
        assertThat(cell.calls).doesNotContain("heal partition 0");

        cell.enterGate(1, 0);
        cell.advanceClock(10);
        assertThat(cell.calls).contains("heal partition 0");
    }

    @Test
    void shouldKeepAnEarlierFaultThroughTheWaitOfALaterOne() {
        FakeCell cell = new FakeCell(
                new Injection(GATE, ActionKind.CRASH_HOST, Release.COMPLETION),
                new Injection(Point.PREVIOUS_FAULT, ActionKind.CRASH_SERVICES, Release.PAST_TIMEOUTS));
        cell.enterGate(0, 0);

        cell.advanceClock(14_000);

        assertThat(cell.calls).contains("heal crash services").doesNotContain("heal crash 0");
    }

    @Test
    void shouldSettleEarlierStepBeforeFault() {
        FakeCell cell = new FakeCell(
                Precondition.SETTLED_STEP,
                new Injection(Point.atStep(Point.Kind.GATE, 1), ActionKind.CRASH_HOST, Release.AT_ONCE));
        assertThat(cell.enterGate(0, 0).state).isEqualTo("sent");
        cell.storeEffect(0, 0);
        cell.enterGate(0, 1);

        cell.advanceClock(4240);
        assertThat(cell.calls).doesNotContain("crash 0");
        cell.advanceClock(10);
        assertThat(cell.calls).contains("crash 0");
    }

    @Test
    void shouldHoldSecondWorkflowOnEveryHostUntilTheEnd() {
        FakeCell cell = new FakeCell(
                Precondition.SECOND_WORKFLOW, new Injection(EFFECT, ActionKind.RESET_CONNECTIONS, Release.AT_ONCE));
        List<Response> gates = new ArrayList<>();
        for (int host = 0; host < 3; host++) {
            gates.add(cell.enterGate(host, cell.workflows.getLast().firstStep()));
            cell.advanceClock(10);
        }
        assertThat(cell.calls).containsExactly("submit 1 to 0", "submit 2 to 1", "submit 3 to 2", "submit 0 to 0");
        cell.storeEffect(0, 0);
        cell.storeEffect(0, 1);
        cell.isCompleted = true;

        assertThat(cell.advanceClock(9900)).isFalse();
        assertThat(gates).allMatch(gate -> gate.state.equals("held"));
        assertThat(cell.advanceClock(100)).isTrue();
        assertThat(gates).allMatch(gate -> gate.state.equals("sent"));
    }

    @Test
    void shouldQueryStatusOnlyAfterLastEffect() {
        FakeCell cell = new FakeCell();
        cell.isCompleted = true;
        cell.storeEffect(0, 0);
        cell.advanceClock(3000);
        assertThat(cell.calls).doesNotContain("status");

        cell.storeEffect(0, 1);
        assertThat(cell.advanceClock(20)).isTrue();
        assertThat(cell.interpreter.hasSucceeded()).isTrue();
    }

    @Test
    void shouldNoticeCompletionWithoutEffectAfterRefusal() {
        FakeCell cell = new FakeCell(
                new Injection(Point.atStep(Point.Kind.ATTEMPT, 0), ActionKind.ANSWER_UNAVAILABLE, Release.AT_ONCE));
        cell.sendAttempt(0, 0);
        cell.isCompleted = true;

        assertThat(cell.advanceClock(600)).isTrue();
    }

    @Test
    void shouldEndIfEngineMakesNoProgress() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.CRASH_HOST, Release.AT_ONCE));

        assertThat(cell.advanceClock(9000)).isFalse();
        assertThat(cell.advanceClock(10_000)).isTrue();
        assertThat(cell.interpreter.hasSucceeded()).isFalse();
        assertThat(cell.enterGate(0, 0).state).isEqualTo("sent");
    }

    @Test
    void shouldSubmitAgainOnlyAfterServicesHaveRestarted() {
        FakeCell cell = new FakeCell(
                new Injection(Point.COMPLETION, ActionKind.CRASH_SERVICES, Release.PAST_TIMEOUTS),
                new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE));
        cell.storeEffect(0, 1);
        cell.isCompleted = true;

        assertThat(cell.advanceClock(8000)).isTrue();
        assertThat(cell.calls)
                .endsWith("crash services", "heal crash services", "submit 0 to 0", "submit 0 to 1", "submit 0 to 2");
    }

    @Test
    void shouldHoldClaimEntryUntilFaultIsApplied() {
        FakeCell cell = new FakeCell(
                Precondition.CONTENDED, new Injection(Point.CLAIM, ActionKind.LOSE_REPLIES, Release.AT_ONCE));

        cell.interpreter.onClaimEntry(cell.getSender(0), 0, () -> cell.calls.add("claim"));
        assertThat(cell.calls).contains("lost_reply 0").doesNotContain("claim");
        cell.advanceClock(500);
        assertThat(cell.calls).contains("claim", "dispatch 0 to 1", "dispatch 0 to 2");
    }

    @Test
    void shouldReachAckPointAtFirstReplyToSender() {
        FakeCell cell =
                new FakeCell(new Injection(Point.atStep(Point.Kind.ACK, 0), ActionKind.CRASH_HOST, Release.AT_ONCE));

        assertThat(cell.sendReply(0)).isEqualTo(Decision.PASS);
        assertThat(cell.storeEffect(0, 0).state).isEqualTo("sent");
        assertThat(cell.sendReply(1)).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(0, "commit")).isEqualTo(Decision.PASS);
        assertThat(cell.sendReply(0)).isEqualTo(Decision.HOLD);
        assertThat(cell.calls).contains("crash 0");
    }

    @Test
    void shouldResumeOwnerBeforeSuccessorGetsItsAck() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.PAUSE_HOST, Release.SUCCESSOR_AT_EFFECT));
        FakeCell.Response gate = cell.enterGate(0, 0);
        cell.advanceClock(1900);
        FakeCell.Response ack = cell.storeEffect(1, 0);

        cell.isFaultReverted = false;
        cell.advanceClock(200);
        cell.isFaultReverted = true;
        cell.advanceClock(240);
        assertThat(cell.calls).contains("heal pause 0");
        assertThat(List.of(gate.state, ack.state)).containsExactly("sent", "held");
        cell.advanceClock(10);
        assertThat(ack.state).isEqualTo("sent");
    }

    @Test
    void shouldHoldAckOfSuccessorUntilPreviousFaultIsConfirmed() {
        Injection crash = new Injection(EFFECT, ActionKind.CRASH_HOST, Release.COMPLETION);
        FakeCell cell = new FakeCell(crash, crash);
        cell.faultApplication = new CompletableFuture<>();
        cell.storeEffect(0, 0);
        FakeCell.Response ack = cell.storeEffect(1, 0);

        cell.advanceClock(100);
        assertThat(ack.state).isEqualTo("held");
        cell.faultApplication.complete(true);
        cell.advanceClock(10);
        assertThat(cell.calls).contains("crash 0", "crash 1");
    }
}
