package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.LinkEvent.RequestState.PENDING;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.PushEvent.CallsInterrupted;
import dev.effectcert.evidence.event.PushEvent.HostCalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Race;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A server selects the host of each step, and grants the step by calling it. */
class PushedStepTest {
    @Test
    void shouldExplainRetryOnTheWinnerOfTheDispatch() {
        assertThat(judgeRetryOnWinner(fields -> fields.put("assignment", "server"))
                        .reason())
                .isEqualTo(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldNameTheOmittedAssignment() {
        Finding finding = judgeRetryOnWinner(_ -> {});

        assertThat(finding.reason()).isEqualTo(Reason.UNDECLARED_SETTING);
        assertThat(finding.message()).contains("declare assignment: server");
    }

    @Test
    void shouldDateExecutionFromTheWinIfHostsAreDeclaredToClaim() {
        assertThat(judgeRetryOnWinner(fields -> fields.put("assignment", "claim"))
                        .reason())
                .isEqualTo(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailTwoCallsWithoutALoss() {
        scriptPushedStep("PT2S")
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 11)
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainCallThatWaitedInAPausedHost() {
        Finding finding = scriptStaleCall("PT2S").getRepeat();

        assertThat(finding.reason()).isEqualTo(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldNameTheOmittedSessionTimeout() {
        assertThat(scriptStaleCall(null).getRepeat().message()).contains("declare timings.sessionTimeout");
    }

    @Test
    void shouldNotExplainTwoLateExecutionsByOneCall() {
        assertThat(scriptStaleCall("PT2S")
                        .sendEffect(A, "third", 6020)
                        .getRepeat()
                        .reason()
                        .isPermittedRepeat())
                .isFalse();
    }

    @Test
    void shouldExplainEachOfTwoCallsThatWaitedInAPausedHost() {
        StepScript script = scriptPushedStep("PT2S").injectFault(Fault.Kind.PAUSE, A, -3000, 6000);
        interruptCall(script, Initiator.TARGET, 10, 2010);
        interruptCall(script, Initiator.TARGET, 2200, 4200);

        script.sendEffect(B, "third", 4400)
                .sendEffect(A, "first", 6010)
                .sendEffect(A, "second", 6020)
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfTheServerEndsACallUnderNoFault() {
        interruptCall(scriptPushedStep("PT2S"), Initiator.TARGET, 5, 100)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 200)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfTheServerEndsACallInAShortPause() {
        interruptCall(scriptPushedStep("PT2S"), Initiator.TARGET, 5, 100)
                .injectFault(Fault.Kind.PAUSE, A, 20, 150)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 200)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldFailRetryThatPrecedesTheEndOfTheCall() {
        interruptCall(scriptPushedStep("PT2S"), Initiator.TARGET, 5, 4000)
                .injectFault(Fault.Kind.PAUSE, A, 1500, 6000)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 200)
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainResetOfACallBeforeTheGateUnderALease() {
        StepScript script = History.create(changeManifest(
                        fields -> fields.put("assignment", "server").put("ownership", "lease")))
                .scriptLoadStep()
                .addEvent(20, new ConnectionsReset(A, 1, 0))
                .holdAtGate(A, "first", 30, 31)
                .sendEffect(A, "first", 32)
                .holdAtGate(B, "second", 100, 101)
                .sendEffect(B, "second", 102);
        script.assertRepeat(Reason.UNDETERMINED_REPEAT);

        interruptCall(script, Initiator.HARNESS, 10, 20).assertRepeat(Reason.AVOIDABLE_REPEAT);
    }

    @Test
    void shouldBlockOnlyIfEveryWinnerRunsItsStep() {
        scriptPushedStep("PT2S").sendEffect(A, "first", 10).assertReasons(Requirement.SINGLE_EFFECT);

        createFalseDeclaration()
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .assertReasons(Requirement.SINGLE_EFFECT, Reason.SERVER_ASSIGNMENT_NOT_OBSERVED);
    }

    @Test
    void shouldAcceptCallsThatOnlyNotifyHostsWhichClaim() {
        runOnWinners(History.create())
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .addEvent(5, new HostCalled(A, StepScript.STORE))
                .assertReasons(Requirement.SINGLE_EFFECT);
    }

    /** Returns a run that declares assignment: server, and in which the winner of each race runs its step. */
    static History createFalseDeclaration() {
        return runOnWinners(History.create(changeManifest(fields -> fields.put("assignment", "server"))));
    }

    private static History runOnWinners(History history) {
        for (Race race : history.plan.getRaces()) {
            Sender winner = new Sender(race.hosts().getFirst(), 1);
            history.replaceEvents(
                    Attempt.class,
                    attempt -> attempt.step() == race.step()
                            ? new PassingRun(history).createAttempt(race.step(), winner, "first")
                            : attempt);
        }
        return history;
    }

    /** Host A is paused when the server calls it. The server gives up, and A reads the call after B has run the step. */
    static StepScript scriptStaleCall(String sessionTimeout) {
        return interruptCall(scriptPushedStep(sessionTimeout), Initiator.TARGET, 10, 2010)
                .injectFault(Fault.Kind.PAUSE, A, -3000, 6000)
                .sendEffect(B, "second", 2200)
                .sendEffect(A, "first", 6010);
    }

    private static StepScript scriptPushedStep(String sessionTimeout) {
        History history = History.create(changeManifest(fields ->
                fields.put("assignment", "server").withObject("timings").put("sessionTimeout", sessionTimeout)));
        return history.scriptLoadStep();
    }

    private static StepScript interruptCall(StepScript script, Initiator initiator, long callMs, long endMs) {
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        return script.endConnection(A, initiator, PENDING, endMs)
                .addEvent(
                        endMs,
                        new CallsInterrupted(
                                A, StepScript.STORE, Map.of(workflow, TimeUnit.MILLISECONDS.toNanos(endMs - callMs))));
    }

    /** The dispatch to A only submits the step. The server pushes it to B, and after a reset to A. */
    private static Finding judgeRetryOnWinner(Consumer<ObjectNode> change) {
        return History.create(changeManifest(change))
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP)
                .claimStep(A, /* won= */ true, 1, 2)
                .holdAtGate(B, "first", 10, 11)
                .sendEffect(B, "first", 12)
                .resetConnection(B, PENDING, 300)
                .holdAtGate(A, "second", 400, 401)
                .sendEffect(A, "second", 402)
                .getRepeat();
    }
}
