package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.rerunAtGate;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.Requirement.NO_LOST_EFFECT;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Held messages, reset connections, and refused attempts. */
class ExperimentLossesTest {

    private static StepScript refuseAttempt(StepScript script, String execution, long timeMs) {
        String id = execution + script.step;
        return script.addEvent(
                timeMs, new AttemptRefused(script.step, A, "step" + script.step, id, id, Refusal.UNAVAILABLE));
    }

    @ParameterizedTest
    @CsvSource({"2100, EXPLAINED_REPEAT", "1500, UNDETERMINED_REPEAT", "500, UNJUSTIFIED_REPEAT"})
    void shouldExplainATakeoverWhileAMessageIsHeldOnlyAfterALease(long takeoverMs, Reason expected) {
        scriptStep()
                .holdRequest(A, 0, false, 5, takeoverMs + 1)
                .sendEffect(B, "second", takeoverMs)
                .sendEffect(A, "first", takeoverMs + 10)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, UNJUSTIFIED_REPEAT", "1, EXPLAINED_REPEAT"})
    void shouldExplainALaterStepOnlyByAHoldThatBlockedOtherMessages(int blockedMessageCount, Reason expected) {
        scriptStep()
                .profileRequests(List.of("held"), List.of())
                .holdRequest(A, blockedMessageCount, false, -2500, 20)
                .sendNeighbor(-1, B, 0)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 15)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"3010, UNJUSTIFIED_REPEAT", "490, EXPLAINED_REPEAT"})
    void shouldFailRivalsThatLearnedOfTheWorkflowOnlyFromTheirReleasedPolls(long namedMs, Reason expected) {
        var script = scriptStep().sendEffect(A, "first", 3050).sendEffect(B, "second", 3100);
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        for (Sender rival : List.of(A, B)) {
            script.addEvent(3000, new MessageHeld(rival, "poll", true, true, 0, false, 2_500_000_000L))
                    .addEvent(namedMs, new WorkflowNamed(workflow, rival, 0));
        }
        script.assertRepeat(expected);
    }

    /** Host A sent the previous step during the hold, so the held message can have been a renewal of its workflow. */
    @ParameterizedTest
    @CsvSource({"-2500, UNDETERMINED_REPEAT", "-1950, EXPLAINED_REPEAT"})
    void shouldCarryAHoldIntoTheNextStepOnlyUnderAnUnexpiredWorkflowLease(long holdMs, Reason expected) {
        scriptRepeat(30)
                .sendNeighbor(-1, A, 0)
                .holdRequest(A, 0, false, holdMs, 20)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2101, 2100, EXPLAINED_REPEAT",
        "900, 2100, UNDETERMINED_REPEAT",
        "400, 2100, UNJUSTIFIED_REPEAT",
        "3000, 700, UNJUSTIFIED_REPEAT"
    })
    void shouldCountAnotherStepsHeldMessageFromTheStartOfTheExecution(
            long releaseMs, long successorMs, Reason expected) {
        rerunAtGate(scriptStep(), B, successorMs, 3000)
                .holdRequest(A, 0, false, -4000, releaseMs)
                .sendNeighbor(-1, B, 0)
                .assertRepeat(expected);
    }

    @Test
    void shouldFailAResumedHostThatStartsAStepWhichAnotherBeganInItsPause() {
        scriptStep()
                .injectFault(PAUSE, A, -5000, 15)
                .stallHost(A, -5000, 16)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendEffect(A, "second", 40)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailADisplacedOwnerThatRunsTheNextStepBesideItsOwner() {
        scriptStep()
                .holdRequest(A, 0, false, -2500, 20)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendEffect(A, "second", 30)
                .assertRepeat(UNJUSTIFIED_REPEAT);
        scriptStep()
                .holdRequest(A, 5, false, -2500, 20)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendNeighbor(-1, A, 25)
                .sendEffect(A, "second", 30)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true, AVOIDABLE_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldExplainARerunInAShortHoldOnlyIfItsConnectionClosed(boolean connectionClosed, Reason expected) {
        scriptStep()
                .sendEffect(A, "first", 10)
                .holdRequest(A, 0, connectionClosed, 11, 1020)
                .sendEffect(A, "second", 1015)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 20, AVOIDABLE_REPEAT",
        "0, 20, UNJUSTIFIED_REPEAT",
        "1, 60, UNJUSTIFIED_REPEAT",
        "1, -100, UNDETERMINED_REPEAT",
        "1, -600, UNJUSTIFIED_REPEAT"
    })
    void shouldExplainARepeatByAResetWhileTheStepWasInFlight(int connectionCount, long resetMs, Reason expected) {
        scriptRepeat(50)
                .addEvent(resetMs, new ConnectionsReset(A, connectionCount, 0))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 600, 3000, UNJUSTIFIED_REPEAT",
        "0, 600, 550, AVOIDABLE_REPEAT",
        "0, 2100, 3000, AVOIDABLE_REPEAT",
        "1, 600, 3000, AVOIDABLE_REPEAT"
    })
    void shouldFailAHostThatRestartsItsRunningStepAfterAReset(
            int successorHost, long rerunMs, long openingMs, Reason expected) {
        rerunAtGate(scriptStep(), new Sender(successorHost, 1), rerunMs, openingMs)
                .addEvent(500, new ConnectionsReset(A, 1, 0))
                .assertRepeat(expected);
    }

    /** A restarted service may have lost the claim. */
    @ParameterizedTest
    @CsvSource({"600, UNJUSTIFIED_REPEAT", "900, AVOIDABLE_REPEAT"})
    void shouldFailAHostThatRestartsItsRunningStepWhileTheServicesAreDown(long rerunMs, Reason expected) {
        rerunAtGate(scriptStep(), A, rerunMs, 3000)
                .crashServices(500, 850)
                .addEvent(700, new ServiceStarting("store"))
                .assertRepeat(expected);
    }

    /** The owner waits for its driver to reconnect. Without the held message, nothing shows that it had a claim. */
    @ParameterizedTest
    @CsvSource({
        "0, 4, 2100, EXPLAINED_REPEAT",
        "0, -50, 2100, UNDETERMINED_REPEAT",
        "2, 4, 2100, UNDETERMINED_REPEAT",
        "0, 4, 700, UNJUSTIFIED_REPEAT"
    })
    void shouldExplainALateOwnerOnlyIfItsMessageWasInterceptedWhileTheStepWasClaimable(
            int heldHost, long holdMs, long successorMs, Reason expected) {
        scriptStep()
                .holdRequest(new Sender(heldHost, 1), 0, false, holdMs, holdMs + 20)
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", successorMs)
                .completeWorkflow(2200)
                .crashServices(2900, 9000)
                .sendEffect(A, "first", 11_000)
                .assertRepeat(expected);
    }

    /** The held message may have been a read, so a late start can be a new claim. */
    @ParameterizedTest
    @CsvSource({
        "3900, 50000, EXPLAINED_REPEAT",
        "13000, 50000, UNDETERMINED_REPEAT",
        "13000, 3400, EXPLAINED_REPEAT",
        "13000, 3600, UNDETERMINED_REPEAT",
        "19100, 3400, UNDETERMINED_REPEAT"
    })
    void shouldExplainALateOwnerOnlyWhileItMayBeReconnecting(long sendMs, long crashMs, Reason expected) {
        scriptStep()
                .holdRequest(A, 0, false, 4, 24)
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .crashServices(crashMs, crashMs + 5600)
                .sendEffect(A, "first", sendMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, 100, UNJUSTIFIED_REPEAT", "1, 100, UNDETERMINED_REPEAT", "0, 3100, AVOIDABLE_REPEAT"})
    void shouldFailAnOwnerThatRetriesItsStepAfterTheCompletion(int successorHost, long completionMs, Reason expected) {
        rerunAtGate(scriptStep(), new Sender(successorHost, 1), 1020, 10)
                .addEvent(20, new ConnectionsReset(A, 1, 0))
                .completeWorkflow(completionMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainARepeatOnlyByARefusalOfItsPredecessor() {
        refuseAttempt(scriptRepeat(50), "first", 20).assertRepeat(AVOIDABLE_REPEAT);
        refuseAttempt(scriptRepeat(50), "earlier", 5).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldRequireARefusedStepToDeliverOrBeReportedAsFailed(Guarantee guarantee) {
        Supplier<StepScript> refusedStep =
                () -> refuseAttempt(History.create(guarantee).scriptLoadStep(), "first", 10);

        refusedStep.get().sendEffect(B, "second", 20).assertReasons(SINGLE_EFFECT);
        refusedStep.get().abandonStep(100).assertReasons(NO_LOST_EFFECT);
        refusedStep.get().assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @ParameterizedTest
    @CsvSource({"300, 2600, EXPLAINED_REPEAT", "4, 2600, UNDETERMINED_REPEAT", "300, 600, UNJUSTIFIED_REPEAT"})
    void shouldExplainATakeoverByTheHoldOfARunningOwnersReply(long holdStartMs, long successorMs, Reason expected) {
        scriptStep()
                .holdAtGate(A, "first", 5, 3500)
                .addEvent(3000, new MessageHeld(A, "probe", true, false, 0, true, (3000 - holdStartMs) * 1_000_000, 0L))
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", 3600)
                .assertRepeat(expected);
    }

    /** The peer takes the step over because a status request timed out. A liveness probe leaves the same records. */
    @Test
    void limitHeldReplyToAnyRequestOfAPeerExcusesATakeover() {
        Reason reason = scriptStep()
                .holdAtGate(A, "first", 5, 3500)
                .addEvent(3000, new MessageHeld(A, "status", true, false, 0, true, 2_700_000_000L, 0L))
                .sendEffect(B, "second", 2600)
                .sendEffect(A, "first", 3600)
                .getRepeat()
                .reason();

        assertThatThrownBy(() -> assertThat(reason).isIn(UNDETERMINED_REPEAT, UNJUSTIFIED_REPEAT))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("EXPLAINED_REPEAT");
    }
}
