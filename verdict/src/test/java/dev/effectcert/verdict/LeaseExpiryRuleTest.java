package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.SEAL_MS;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;

import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseExpiryRuleTest {
    @ParameterizedTest
    @CsvSource({"50", "2500", "9000"})
    void shouldFailARepeatOfAHealthyOwnerHoweverLate(long repeatMs) {
        scriptRepeat(repeatMs).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1959, UNJUSTIFIED_REPEAT", "1960, EXPLAINED_REPEAT"})
    void shouldExplainATakeoverDuringAPartitionOnlyOnceTheLeaseHasExpired(long repeatMs, Reason expected) {
        scriptRepeat(repeatMs).partitionHost(A, SERVICES, 11, 3000).assertRepeat(expected);
    }

    @Test
    void shouldNotExplainARepeatByAShortPause() {
        scriptStep()
                .injectFault(PAUSE, B, 100, 101)
                .sendEffect(A, "first", 2500)
                .sendEffect(B, "second", 2501)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldSumTheInterruptionsWithinOneLeaseOnlyOnce() {
        var script = scriptRepeat(4000).delayService(A, "renew", 1500, 1900, 250);
        script.assertRepeat(UNJUSTIFIED_REPEAT);
        script.stallHost(A, 1600, 2200).delayService(A, "poll", 1500, 2200, 250).assertRepeat(UNDETERMINED_REPEAT);
        script.delayService(A, "renew", 2500, 2780, 250).assertRepeat(EXPLAINED_REPEAT);
    }

    @Test
    void shouldNotSumInterruptionsThatAreLeasesApart() {
        var script = scriptRepeat(9900);
        for (long startMs = 100; startMs < 9000; startMs += 2500) {
            script.delayService(A, "renew", startMs, startMs + 400, 400);
        }
        script.assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldCountOnlyTheOwnersDelaysBeforeTheRepeat() {
        scriptRepeat(2500).delayService(B, "renew", 100, 2400, 400).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(2500).stallHost(A, 2400, 9000).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, EXPLAINED_REPEAT", "3000, UNDETERMINED_REPEAT", "6000, UNJUSTIFIED_REPEAT"})
    void shouldNotCountTheWaitsOfARequestThatAlsoWaitsInTheQuietWindow(long quietWaitMs, Reason expected) {
        scriptRepeat(2500)
                .delayService(A, "poll", 0, 2500, 2500)
                .delayService(C, "poll", SEAL_MS - 1 - quietWaitMs, SEAL_MS - 1, quietWaitMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldBlockIfALongPollCanHideOtherWaitsOfItsShape() {
        scriptRepeat(2500)
                .delayService(A, ServiceDelayed.OPAQUE_SHAPE, 0, SEAL_MS - 1, 2500)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"249, UNDETERMINED_REPEAT", "250, EXPLAINED_REPEAT"})
    void shouldProveAnExpiryOnlyByWaitsThatCanDelayARenewalEnough(long longestWaitMs, Reason expected) {
        scriptRepeat(2500).delayService(A, "renew", 0, 2500, longestWaitMs).assertRepeat(expected);
    }

    @Test
    void shouldBlockIfOnlyAStatusRequestShowsASlowStore() {
        scriptRepeat(2500).addEvent(2400, new StatusDelayed(A, 2_000_000_000)).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1959, UNJUSTIFIED_REPEAT", "1960, UNDETERMINED_REPEAT"})
    void shouldNotRuleOutAnExpiryIfServiceLatencyWasNotMeasured(long repeatMs, Reason expected) {
        var script = scriptRepeat(repeatMs);
        script.history.removeEvents(ServiceLatencyMonitored.class, _ -> true);
        script.assertRepeat(expected);
    }

    @Test
    void shouldExplainAWorkflowLeaseThatASlowStoreExpiredInMidStep() {
        scriptRepeat(50).delayService(A, "renew", -2000, 5, 1300).assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "-5000, -5, EXPLAINED_REPEAT",
        "-5000, -900, UNDETERMINED_REPEAT",
        "-5000, -2000, UNJUSTIFIED_REPEAT",
        "-1500, -5, UNDETERMINED_REPEAT",
        "-100, -5, UNJUSTIFIED_REPEAT"
    })
    void shouldExplainAClaimUnderAHostLeaseThatAPauseHadAged(long startMs, long endMs, Reason expected) {
        scriptRepeat(50).injectFault(PAUSE, A, startMs, endMs).assertRepeat(expected);
    }

    @Test
    void shouldNotExplainByAnAgedLeaseARepeatLongAfterItsOwnerResumed() {
        scriptRepeat(4000).injectFault(PAUSE, A, -5000, -5).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldExplainADisplacedOwnerThatFinishesItsStepAfterCompletion() {
        scriptStep()
                .injectFault(PAUSE, A, 5, 9000)
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(A, "first", 9001)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @Test
    void shouldExplainAStepThatBecameClaimableWhileItsOwnersPauseWasBeingApplied() {
        Supplier<StepScript> pausedOwner = () -> scriptStep()
                .delayService(A, "renew", -3000, -100, 2900)
                .injectFault(PAUSE, A, -13, 1500)
                .sendEffect(B, "second", 550)
                .sendEffect(A, "first", 1510);
        pausedOwner.get().sendNeighbor(-1, A, 0).assertRepeat(EXPLAINED_REPEAT);
        pausedOwner.get().sendNeighbor(-1, B, 0).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"-10, UNDETERMINED_REPEAT", "3200, UNDETERMINED_REPEAT", "3900, EXPLAINED_REPEAT"})
    void shouldNotExplainARerunAfterCompletionByABusyAgent(long hostStallEndMs, Reason expected) {
        scriptStep()
                .addEvent(4100, new AgentStalled(7_000_000_000L))
                .stallHost(B, -3000, hostStallEndMs)
                .sendNeighbor(-1, A, 0)
                .sendEffect(A, "first", 500)
                .completeWorkflow(900)
                .sendEffect(B, "second", 4000)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"200, 1800, UNDETERMINED_REPEAT", "200, 1900, UNJUSTIFIED_REPEAT", "400, 1900, UNDETERMINED_REPEAT"})
    void shouldFailARerunThatNeedsBothAnUnprovenLossAndASlowStart(long longestWaitMs, long rerunMs, Reason expected) {
        scriptRepeat(rerunMs)
                .delayService(A, "renew", -3000, 800, longestWaitMs)
                .completeWorkflow(900)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, UNDETERMINED_REPEAT", "1000, UNJUSTIFIED_REPEAT"})
    void shouldNotFailAGrantWhoseReplyCameLongAfterCompletion(long pollStartMs, Reason expected) {
        scriptStep()
                .delayService(C, "poll", SEAL_MS - 6001, SEAL_MS - 1, 6000)
                .delayService(A, "poll", pollStartMs, 3200, 3200 - pollStartMs)
                .sendEffect(B, "second", 2000)
                .completeWorkflow(2100)
                .sendEffect(A, "first", 3210)
                .assertRepeat(expected);
    }

    @Test
    void shouldFailADisplacedOwnerThatStartsAnotherStep() {
        // The step became claimable during the pause. Its successor ran it just before the pause ended.
        scriptStep()
                .injectFault(PAUSE, A, -2500, 100)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendNeighbor(-1, A, 110)
                .sendEffect(A, "second", 120)
                .assertRepeat(UNJUSTIFIED_REPEAT);
        scriptStep()
                .injectFault(PAUSE, A, -2500, 1000)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendEffect(A, "second", 1010)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainAStepThatAPausedHostsPendingPollHadClaimed() {
        scriptStep()
                .injectFault(PAUSE, A, -2500, 4000)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "second", 2100)
                .sendNeighbor(-1, A, 4010)
                .sendEffect(A, "first", 4020)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNJUSTIFIED_REPEAT"})
    void shouldExplainARepeatByAWinningReplyThatTheHarnessHeld(boolean won, Reason expected) {
        scriptScenario()
                .claimStep(A, won, 0, 4000)
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(A, "first", 4010)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"1700, UNDETERMINED_REPEAT", "500, UNJUSTIFIED_REPEAT"})
    void shouldNotProveAnAgedLeaseForClaimsThatRacedAfterAnOutage(long outageEndMs, Reason expected) {
        scriptScenario()
                .crashServices(20, outageEndMs)
                .claimStep(A, true, 2100, 2105)
                .claimStep(B, true, 2100, 2105)
                .sendEffect(A, "first", 2110)
                .sendEffect(B, "second", 2111)
                .assertRepeat(expected);
    }
}
