package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.SEAL_MS;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.REPEAT_DURING_LAB_NOISE;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import java.util.List;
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
    @CsvSource({"980, UNJUSTIFIED_REPEAT", "1959, UNDETERMINED_REPEAT", "1960, EXPLAINED_REPEAT"})
    void shouldExplainATakeoverDuringAPartitionOnlyOnceTheLeaseHasExpired(long repeatMs, Reason expected) {
        scriptStep()
                .partitionHost(A, SERVICES, 11, 3000)
                .sendEffect(B, "second", repeatMs)
                .sendEffect(A, "first", 3010)
                .assertRepeat(expected);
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
        script.delayService(A, "renew", 2200, 3900, 250).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotSumInterruptionsThatAreLeasesApart() {
        var script = scriptRepeat(9900);
        for (long startMs = 600; startMs < 9000; startMs += 2500) {
            script.delayService(A, "renew", startMs, startMs + 400, 400);
        }
        script.assertRepeat(UNJUSTIFIED_REPEAT);
        script.delayService(A, "renew", 100, 500, 400).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldCountOnlyTheOwnersDelaysBeforeTheRepeat() {
        scriptRepeat(2500).delayService(B, "renew", 100, 2400, 400).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(2500).stallHost(A, 2400, 9000).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, UNDETERMINED_REPEAT", "3000, UNDETERMINED_REPEAT", "6000, UNJUSTIFIED_REPEAT"})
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
    @CsvSource({
        "renew, 2000, EXPLAINED_REPEAT",
        "renew, 1999, UNDETERMINED_REPEAT",
        "unprofiled, 2500, UNDETERMINED_REPEAT",
        "bytes renew, 2500, UNDETERMINED_REPEAT"
    })
    void shouldProveASlowStoreOnlyByAWholeLeaseOfAFramedAndPromptRequest(
            String shape, long longestWaitMs, Reason expected) {
        scriptRepeat(2600)
                .profileRequests(List.of("renew", "bytes renew"), List.of())
                .delayService(A, shape, 0, 2500, longestWaitMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotProveASlowStoreByAWaitThatAStalledAgentMeasured() {
        scriptRepeat(2600)
                .profileRequests(List.of("renew"), List.of())
                .delayService(A, "renew", 0, 2500, 2500)
                .stallAgent(1500, 2500)
                .assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldIgnoreARequestThatWaitedInTwoControlsAndWasPromptInNone() {
        var script = scriptRepeat(2600).delayService(A, "watch", 0, 2500, 2500);
        script.profileRequests(List.of(), List.of("watch")).assertRepeat(UNDETERMINED_REPEAT);
        script.profileRequests(List.of(), List.of("watch")).assertRepeat(UNJUSTIFIED_REPEAT);
        script.profileRequests(List.of("watch"), List.of()).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldExplainAWorkflowLeaseThatASlowStoreExpiredInMidStep() {
        scriptRepeat(50)
                .profileRequests(List.of("renew"), List.of())
                .delayService(A, "renew", -2000, 5, 2005)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"-10", "3200", "3900"})
    void shouldNotExplainARerunAfterCompletionByABusyAgent(long hostStallEndMs) {
        scriptStep()
                .stallAgent(-2900, 4100)
                .stallHost(B, -3000, hostStallEndMs)
                .sendNeighbor(-1, A, 0)
                .sendEffect(A, "first", 500)
                .completeWorkflow(900)
                .sendEffect(B, "second", 4000)
                .assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldNotFailARerunThatNeedsBothAnUnprovenLossAndASlowStart() {
        scriptRepeat(4000)
                .delayService(A, "renew", -3000, 800, 200)
                .completeWorkflow(900)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1400, UNJUSTIFIED_REPEAT", "2959, UNDETERMINED_REPEAT", "2960, EXPLAINED_REPEAT"})
    void shouldExplainALaterRepeatOnlyByAHoldOfAWholeLease(long endMs, Reason expected) {
        scriptRepeat(4000).injectFault(PAUSE, A, 1000, endMs).assertRepeat(expected);
    }

    @Test
    void shouldCountAnEarlierPauseThatPostponedTheLastRenewal() {
        var script = scriptStep()
                .sendNeighbor(-1, A, 0)
                .injectFault(PAUSE, A, -17, 3000)
                .sendEffect(B, "second", 1850)
                .sendEffect(A, "first", 3005);
        script.assertRepeat(UNDETERMINED_REPEAT);
        script.stallHost(A, -700, -450).assertRepeat(UNDETERMINED_REPEAT);
        script.injectFault(PAUSE, A, -700, -450).assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1600, EXPLAINED_REPEAT", "1300, UNDETERMINED_REPEAT"})
    void shouldCountAnEarlierOutageThatPostponedTheLastRenewal(long successorMs, Reason expected) {
        scriptStep()
                .crashServices(-600, -100)
                .sendNeighbor(-1, A, 0)
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", 3005)
                .assertRepeat(expected);
    }

    @Test
    void shouldBlockIfOnlyAStatusRequestShowsASlowStore() {
        scriptRepeat(2500).addEvent(2400, new StatusDelayed(A, 2_000_000_000)).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "-5000, 5, EXPLAINED_REPEAT",
        "-5000, -5, UNDETERMINED_REPEAT",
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
                .injectFault(PAUSE, A, -100, 3000)
                .sendEffect(B, "second", 1900)
                .sendEffect(A, "first", 3010);
        pausedOwner.get().sendNeighbor(-1, A, 0).assertRepeat(EXPLAINED_REPEAT);
        pausedOwner.get().sendNeighbor(-1, B, 0).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "0, UNDETERMINED_REPEAT",
        "80, UNDETERMINED_REPEAT",
        "100, UNJUSTIFIED_REPEAT",
        "1700, UNJUSTIFIED_REPEAT"
    })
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
    @CsvSource({"true, 0, EXPLAINED_REPEAT", "true, -1, UNDETERMINED_REPEAT", "false, 0, UNJUSTIFIED_REPEAT"})
    void shouldExplainARepeatByAWinningReplyThatTheHarnessHeld(boolean won, int race, Reason expected) {
        var script = scriptScenario();
        script.claimStep(A, won, 0, 4000)
                .addEvent(0, new BarrierReleased(script.step, race, List.of(1), false))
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
