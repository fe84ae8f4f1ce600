package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.QUIET_MS;
import static dev.effectcert.verdict.History.REMOTE;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.History.SEAL_MS;
import static dev.effectcert.verdict.Reason.ENDLESS_REDELIVERY;
import static dev.effectcert.verdict.Reason.ENGINE_UNRESPONSIVE;
import static dev.effectcert.verdict.Reason.HORIZON_EXCEEDED;
import static dev.effectcert.verdict.Reason.NEVER_QUIET;
import static dev.effectcert.verdict.Reason.QUIET_NOT_OBSERVED;
import static dev.effectcert.verdict.Requirement.BOUNDED_REDELIVERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.AbortedRequest;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.SchedulingDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestFailed;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The horizon plus its slack is 5 s, the recovery deadline 10 s, and the quiet window 6 s. */
class RedeliveryTest {
    private static StepScript scriptCompletedStep() {
        return History.create().scriptLoadStep().sendEffect(A, "first", 0).completeWorkflow(100);
    }

    private static StepScript scriptEndlessResends() {
        return scriptCompletedStep().sendEffect(A, "first", 3000, 5001, 8000, 11_000);
    }

    @Test
    void shouldFailThreeResendsPastTheHorizonAndCiteTheAckedAttempt() {
        scriptEndlessResends().assertReasons(BOUNDED_REDELIVERY, ENDLESS_REDELIVERY);
        assertThat(scriptEndlessResends()
                        .listFindings(BOUNDED_REDELIVERY)
                        .getFirst()
                        .records())
                .hasSize(4);
        scriptCompletedStep().sendEffect(A, "first", 3000, 5000, 8000, 11_000).assertReasons(BOUNDED_REDELIVERY);
    }

    @Test
    void shouldNotFailResendsWhoseAcksMayNotHaveArrived() {
        scriptEndlessResends().delayAck(A, AckOutcome.LATE, 0, 2000).assertReasons(BOUNDED_REDELIVERY);
        scriptEndlessResends()
                .delayAck(A, AckOutcome.CONNECTION_CLOSED, 8000, 8001)
                .assertReasons(BOUNDED_REDELIVERY);
        scriptEndlessResends().stallHost(A, 8500, 9100).assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
        scriptEndlessResends().stallAgent(1200, 1800).assertReasons(BOUNDED_REDELIVERY, Reason.HARNESS_STALLED);
        scriptEndlessResends().stallHost(B, 0, 11_000).assertReasons(BOUNDED_REDELIVERY, ENDLESS_REDELIVERY);
    }

    @Test
    void shouldAllowResendsWhileTheHarnessRejectsTheRequestsOfTheirHost() {
        scriptEndlessResends()
                .addEvent(10_000, new RejectionsEnded(A, null, 9_990_000_000L))
                .assertReasons(BOUNDED_REDELIVERY);
        scriptEndlessResends()
                .addEvent(10_000, new RejectionsEnded(B, null, 9_990_000_000L))
                .assertReasons(BOUNDED_REDELIVERY, ENDLESS_REDELIVERY);
    }

    @Test
    void shouldFailResendsThatOutlastTheRejections() {
        scriptEndlessResends()
                .addEvent(10_000, new RejectionsEnded(A, null, 9_990_000_000L))
                .sendEffect(A, "first", 14_000, 17_000, 20_000, 23_000, 26_000)
                .assertReasons(BOUNDED_REDELIVERY, ENDLESS_REDELIVERY);
    }

    @Test
    void shouldNotCountAResendThatFollowsAStoreError() {
        scriptEndlessResends()
                .addEvent(9500, StoreErrorTest.createRejection(A, null))
                .assertReasons(BOUNDED_REDELIVERY);
        // The store's own error names no workflow.
        scriptEndlessResends()
                .addEvent(
                        9500,
                        new RequestFailed(A, new ErrorReply(StepScript.STORE, "DELETE", "53100", false, null, null)))
                .assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @Test
    void shouldNotCountResendsWhileTheirHostWaitsForASlowStore() {
        scriptEndlessResends()
                .profileRequests(List.of("delete"), List.of())
                .delayService(A, "delete", 10, 9000, 8990)
                .assertReasons(BOUNDED_REDELIVERY);
    }

    @Test
    void shouldRestartTheSilenceAfterRejections() {
        scriptCompletedStep()
                .addEvent(9000, new RejectionsEnded(A, null, 8_990_000_000L))
                .sendEffect(A, "first", 14_000)
                .assertReasons(BOUNDED_REDELIVERY);
    }

    @Test
    void shouldFailResendsOfAnUnfinishedStepOnlyIfTheyPreventQuiet() {
        var script = scriptEndlessResends()
                .completeWorkflow(SEAL_MS - 1)
                .addEvent(QUIET_MS + 15_000, new DrainDeadlinePassed());
        script.assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
        script.sendEffect(A, "first", QUIET_MS + 1, QUIET_MS + 2, QUIET_MS + 14_999)
                .assertReasons(BOUNDED_REDELIVERY, ENDLESS_REDELIVERY, HORIZON_EXCEEDED, NEVER_QUIET);
        script.history.removeEvents(DrainDeadlinePassed.class, _ -> true);
        script.assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @Test
    void shouldBlockAResendAfterALongerSilenceThanDeclared() {
        scriptCompletedStep().sendEffect(A, "first", 5000).assertReasons(BOUNDED_REDELIVERY);
        scriptCompletedStep().sendEffect(A, "first", 5001).assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
        scriptCompletedStep().sendEffect(REMOTE, "first", 5001).assertReasons(BOUNDED_REDELIVERY);
        scriptCompletedStep().sendEffect(REMOTE, "first", 5100).assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @Test
    void shouldBlameTheLabForASilenceInALapseOfCanaries() {
        var script = scriptCompletedStep().sendEffect(A, "first", 9000);
        script.assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);

        // The next canary of this agent is in the quiet window.
        script.addEvent(1000, new CanaryPlanted(script.history.plan.getFirstCanaryStep(), 0, 2, 3))
                .assertReasons(BOUNDED_REDELIVERY, Reason.HARNESS_STALLED);
    }

    @Test
    void shouldAllowTheRecoveryDeadlineForAnUnfinishedStep() {
        scriptCompletedStep()
                .completeWorkflow(20_000)
                .sendEffect(B, "first", 15_000)
                .assertReasons(BOUNDED_REDELIVERY);
        scriptCompletedStep()
                .completeWorkflow(20_000)
                .sendEffect(B, "first", 15_001)
                .assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @ParameterizedTest
    @CsvSource({
        "20000, 10000, 3000, HARNESS_STALLED",
        "20000, 10000, 2999, HORIZON_EXCEEDED",
        "20000, 19000, 3000, HORIZON_EXCEEDED",
        "100, 17000, 14000, HORIZON_EXCEEDED"
    })
    void shouldDoubtOnlyALateRecoveryThatSchedulingDelaysCover(
            long completionMs, long recordMs, long delayMs, Reason expected) {
        scriptCompletedStep()
                .completeWorkflow(completionMs)
                .sendEffect(B, "first", 18_000)
                .addEvent(recordMs, new SchedulingDelayed((delayMs + 1000) * 1_000_000, delayMs * 1_000_000))
                .assertReasons(BOUNDED_REDELIVERY, expected);
    }

    @Test
    void shouldRestartTheSilenceAfterADisturbanceOfEitherSender() {
        scriptCompletedStep()
                .injectFault(CRASH, A, 10, 9000)
                .sendEffect(RESTARTED_A, "first", 14_000)
                .assertReasons(BOUNDED_REDELIVERY);
        scriptCompletedStep()
                .injectFault(CRASH, A, 10, 9000)
                .sendEffect(RESTARTED_A, "first", 14_001)
                .assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
        scriptCompletedStep()
                .injectFault(PAUSE, B, 10, 9000)
                .sendEffect(B, "first", 9001)
                .assertReasons(BOUNDED_REDELIVERY);
        var restarted = scriptCompletedStep()
                .addEvent(10, new HostExited(A, 1, false))
                .addEvent(9000, new HostReady(RESTARTED_A));
        restarted.sendEffect(B, "first", 14_000).assertReasons(BOUNDED_REDELIVERY);
        restarted.sendEffect(RESTARTED_A, "first", 20_000).assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @ParameterizedTest
    @CsvSource({"15000, 0", "15001, 1"})
    void shouldAllowAResendThatQueuedBehindAnotherStepsSlowAck(long resendMs, int findingCount) {
        var script = scriptCompletedStep().sendEffect(A, "first", resendMs);
        script.history
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP)
                .sendEffect(A, "first", 2500)
                .delayAck(A, AckOutcome.LATE, 2500, 9500);
        assertThat(script.listFindings(BOUNDED_REDELIVERY)).hasSize(findingCount);
    }

    @ParameterizedTest
    @CsvSource({"0, 14500, 0", "0, 14501, 1", "1, 14500, 1"})
    void shouldAllowAResendThatQueuedBehindAnotherStepsRefusals(int host, long resendMs, int findingCount) {
        var script = scriptCompletedStep().sendEffect(A, "first", resendMs);
        script.history
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP)
                .refuseAttempts(new Sender(host, 1), 2500, 6000, 9500)
                .sendEffect(A, "first", 9600);
        assertThat(script.listFindings(BOUNDED_REDELIVERY)).hasSize(findingCount);
    }

    @Test
    void shouldBlockALongSilenceBetweenRefusalsOfTheSameStep() {
        scriptCompletedStep()
                .refuseAttempts(A, 1000, 9000)
                .sendEffect(A, "first", 9500)
                .assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @ParameterizedTest
    @CsvSource({"8990, 14000, 0", "1999, 14000, 1", "8990, 14001, 1"})
    void shouldRestartTheSilenceAfterALongWaitForAService(long longestWaitMs, long resendMs, int findingCount) {
        var script = scriptCompletedStep()
                .profileRequests(List.of("claim"), List.of())
                .delayService(B, "claim", 10, 9000, longestWaitMs)
                .sendEffect(B, "first", resendMs);
        assertThat(script.listFindings(BOUNDED_REDELIVERY)).hasSize(findingCount);
    }

    @Test
    void shouldRequireAWholeWindowWithoutRequests() {
        History.create()
                .scriptLoadStep()
                .sendEffect(REMOTE, "first", SEAL_MS - 6000)
                .assertReasons(BOUNDED_REDELIVERY);
        History.create()
                .scriptLoadStep()
                .sendEffect(REMOTE, "first", SEAL_MS - 5999)
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
        scriptCompletedStep()
                .addEvent(SEAL_MS - 1, new InvalidRequest(A, "/", "", ""))
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
        scriptCompletedStep().addEvent(SEAL_MS - 1, new AbortedRequest(A, "/")).assertReasons(BOUNDED_REDELIVERY);
    }

    @Test
    void shouldRequireAWholeWindowWithoutFaults() {
        scriptCompletedStep().injectFault(PAUSE, A, 10, SEAL_MS - 6000).assertReasons(BOUNDED_REDELIVERY);
        scriptCompletedStep()
                .injectFault(PAUSE, A, 10, SEAL_MS - 5999)
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
    }

    @Test
    void shouldRequireEveryHostThroughoutTheWindowUnlessTheyWereStopped() {
        Supplier<StepScript> exited =
                () -> scriptCompletedStep().addEvent(200, new HostExited(new Sender(3, 1), 1, false));
        exited.get().addEvent(SEAL_MS - 6000, new HostReady(new Sender(3, 2))).assertReasons(BOUNDED_REDELIVERY);
        exited.get()
                .addEvent(SEAL_MS - 5999, new HostReady(new Sender(3, 2)))
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
        exited.get()
                .addEvent(QUIET_MS, new DrainDeadlinePassed())
                .assertReasons(BOUNDED_REDELIVERY, ENGINE_UNRESPONSIVE);
    }

    @Test
    void shouldAttributeAMissedDrainDeadlineToTheHarnessIfTheEngineWasQuiet() {
        long deadlineMs = QUIET_MS + 15_100;
        Supplier<StepScript> missed = () -> scriptCompletedStep()
                .addEvent(deadlineMs, new DrainDeadlinePassed())
                .addEvent(deadlineMs + 10, new HostExited(A, 143, true));

        missed.get().assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
        missed.get()
                .sendEffect(A, "first", deadlineMs - 50)
                .assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED, NEVER_QUIET);
        missed.get()
                .addEvent(deadlineMs - 50, new HostExited(B, 1, false))
                .assertReasons(BOUNDED_REDELIVERY, ENGINE_UNRESPONSIVE);
        missed.get()
                .addEvent(QUIET_MS, new ServiceExited("store", 1))
                .assertReasons(BOUNDED_REDELIVERY, ENGINE_UNRESPONSIVE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void shouldRequireCanariesAtBothEndsOfTheWindow(int canaryIndex) {
        var script = scriptCompletedStep();
        script.history.removeEvents(
                CanaryPlanted.class, canary -> canary.step() == script.history.plan.getFirstCanaryStep() + canaryIndex);
        script.assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
    }

    @Test
    void shouldEndAnExitOnlyWhenThatHostIsReadyAgain() {
        var script = scriptCompletedStep()
                .addEvent(10, new HostExited(B, 1, false))
                .addEvent(20, new HostReady(RESTARTED_A))
                .addEvent(8000, new HostReady(new Sender(1, 2)))
                .sendEffect(new Sender(1, 2), "first", 9000);
        script.assertReasons(BOUNDED_REDELIVERY);
        script.addEvent(30, new HostReady(new Sender(1, 2))).assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @Test
    void shouldCountSilenceWhileCanariesPass() {
        var script = scriptCompletedStep().sendEffect(A, "first", 9000);
        for (long timeMs = 0; timeMs <= 10_000; timeMs += 1000) {
            script.addEvent(timeMs, new CanaryPlanted(script.history.plan.getFirstCanaryStep(), 0, 2, 3));
        }
        script.assertReasons(BOUNDED_REDELIVERY, HORIZON_EXCEEDED);
    }

    @Test
    void shouldNotCountTheSilenceOfAHungHostAsQuiet() {
        scriptCompletedStep()
                .addEvent(SEAL_MS - 1, new HostStalled(B, 1_500_000_000L))
                .assertReasons(BOUNDED_REDELIVERY);
        scriptCompletedStep()
                .addEvent(SEAL_MS - 1, new HostStalled(B, 6_000_000_000L))
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);

        long deadlineMs = QUIET_MS + 15_100;
        Supplier<StepScript> hung = () -> scriptCompletedStep()
                .addEvent(deadlineMs, new DrainDeadlinePassed())
                .addEvent(deadlineMs - 100, new HostStalled(B, 6_000_000_000L));
        hung.get().assertReasons(BOUNDED_REDELIVERY, ENGINE_UNRESPONSIVE);
        hung.get()
                .addEvent(deadlineMs - 100, new AgentStalled(6_000_000_000L))
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
    }

    @Test
    void shouldBlameTheEngineForEveryHostStallThatRestartsTheWindow() {
        long deadlineMs = QUIET_MS + 15_100;
        scriptCompletedStep()
                .addEvent(deadlineMs, new DrainDeadlinePassed())
                .addEvent(deadlineMs - 100, new HostStalled(B, 1_900_000_000L))
                .assertReasons(BOUNDED_REDELIVERY, ENGINE_UNRESPONSIVE);
    }

    @Test
    void shouldBlameTheEngineOnlyForSilenceBeforeItsHostsAreStopped() {
        long deadlineMs = QUIET_MS + 15_100;
        Supplier<StepScript> stopped = () -> scriptCompletedStep().addEvent(deadlineMs, new DrainDeadlinePassed());

        stopped.get()
                .addEvent(deadlineMs + 5900, new HostStalled(B, 6_000_000_000L))
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
        stopped.get()
                .addEvent(deadlineMs + 100, new HostStalled(B, 6_000_000_000L))
                .assertReasons(BOUNDED_REDELIVERY, ENGINE_UNRESPONSIVE);
    }

    @Test
    void shouldAllowAnAttemptEarlyInTheDrainPeriod() {
        History.create()
                .scriptLoadStep()
                .sendEffect(A, "first", QUIET_MS + 1000)
                .addEvent(QUIET_MS + 15_100, new DrainDeadlinePassed())
                .assertReasons(BOUNDED_REDELIVERY, QUIET_NOT_OBSERVED);
    }
}
