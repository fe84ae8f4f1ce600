package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.plan.Partition.Target.WITNESS;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.REPEAT_DURING_LAB_NOISE;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Noise leaves a repeat undetermined at most, and what is neither a loss nor noise leaves it unjustified. */
class NoiseTest {
    /** After an outage, each host can claim the step under a lease of the whole host that ends at once. */
    @ParameterizedTest
    @CsvSource({"true, UNDETERMINED_REPEAT", "false, UNJUSTIFIED_REPEAT"})
    void shouldDoubtOneLeaseOfEachHostAfterAnOutage(boolean movesToOtherHost, Reason expected) {
        var second = movesToOtherHost ? B : A;
        var third = movesToOtherHost ? History.C : A;

        scriptStep()
                .crashServices(-1800, -10)
                .holdAtGate(A, "first", 5, 3000)
                .holdAtGate(second, "second", 60, 3000)
                .holdAtGate(third, "third", 120, 3000)
                .sendEffect(A, "first", 3010)
                .sendEffect(second, "second", 3020)
                .sendEffect(third, "third", 3030)
                .assertRepeat(expected);
    }

    /**
     * Host A loses its lease in a partition, and claims the step again over a stall threshold later. The partition cannot end that
     * execution too, but a later stall can.
     */
    @ParameterizedTest
    @CsvSource({"true, REPEAT_DURING_LAB_NOISE", "false, UNJUSTIFIED_REPEAT"})
    void shouldDoubtASecondLeaseOfOneProcessThatEndsInALaterStall(boolean hasStall, Reason expected) {
        StepScript script = scriptScenario()
                .holdAtGate(A, "first", 10, 20_000)
                .partitionHost(A, SERVICES, 100, 3500)
                .holdAtGate(A, "second", 5500, 20_000)
                .holdAtGate(B, "third", 18_000, 18_000)
                .sendEffect(B, "third", 18_010)
                .sendEffect(A, "first", 20_010)
                .sendEffect(A, "second", 20_020);
        if (hasStall) {
            script.stallAgent(16_000, 17_500);
        }

        script.assertRepeat(expected);
    }

    private static StepScript scriptTakeoverAtGate(long takeoverMs) {
        return scriptScenario()
                .holdAtGate(A, "first", 5, 10_000)
                .holdAtGate(B, "second", takeoverMs, takeoverMs)
                .sendEffect(B, "second", takeoverMs + 10)
                .sendEffect(A, "first", 10_010);
    }

    @Test
    void shouldTakeAnyEffectAsProofThatAHostWasRunning() {
        var script = scriptTakeoverAtGate(2100).stallHost(A, 1000, 2000);
        script.assertRepeat(UNDETERMINED_REPEAT);

        script.history.scriptLoadStep().sendEffect(A, "first", 1200, 1500, 1800);
        script.assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldBlameTheLabForManyShortStalls() {
        var script = scriptTakeoverAtGate(2100);
        for (long startMs = 100; startMs < 2100; startMs += 40) {
            script.stallAgent(startMs, startMs + 21);
        }
        script.assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldNameAndCiteTheStallOfAnAgent() {
        var script = scriptTakeoverAtGate(2100).stallAgent(1000, 1700);

        assertThat(script.history.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(script.getRepeat().message())
                .endsWith(
                        "host 0 (incarnation 1) may have lost its lease through a stall of the lab's agent of 700 ms (rule late-renewal).");
        assertThat(script.history.listCitedEvents(script.getRepeat()))
                .hasExactlyElementsOfTypes(Attempt.class, Attempt.class, AgentStalled.class);
    }

    @Test
    void shouldNotPassARerunAfterCompletionAmongSilentHosts() {
        scriptRepeat(30_000)
                .completeWorkflow(100)
                .stallHost(A, -5000, 31_000)
                .stallHost(B, -5000, 31_000)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"5, UNJUSTIFIED_REPEAT", "25, EXPLAINED_REPEAT"})
    void shouldNeedTheLossBeforeTheSuccessorsRecordedClaim(long winMs, Reason expected) {
        scriptScenario()
                .claimStep(A, true, 0, 5)
                .claimStep(B, true, 0, winMs)
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 3000)
                .sendEffect(B, "second", 30)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotTakeAnOldWinForTheClaimOfALaterExecution() {
        scriptScenario()
                .claimStep(B, true, 0, 5)
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 3000)
                .sendEffect(B, "second", 2100)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"30, UNJUSTIFIED_REPEAT", "490, AVOIDABLE_REPEAT"})
    void shouldFailASuccessorThatSentWhileNoClaimWasPossible(long repeatMs, Reason expected) {
        var script = scriptRepeat(repeatMs).crashServices(20, 500);
        script.assertRepeat(expected);
        script.endConnection(A, Initiator.TARGET, RequestState.PENDING, 21)
                .addEvent(400, new ServiceStarting("store"))
                .assertRepeat(expected);
    }

    @Test
    void shouldFailAnEarlyTakeoverBesideAnUnrelatedWait() {
        scriptTakeoverAtGate(700).delayService(A, "other", 100, 600, 500).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailARepeatAfterAnAckThatCameInTime() {
        scriptRepeat(2100).delayAck(A, AckOutcome.LATE, 10, 520).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldBlameTheLabForACommitThatItsStallMayHaveTimedOut() {
        scriptStep()
                .sendEffect(A, "first", 10)
                .stallAgent(11, 900)
                .sendEffect(A, "second", 910)
                .assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldNotFailAnOwnerThatWaitedForItsConnectionPool() {
        scriptStep()
                .addEvent(3500, new StatusDelayed(A, 3_500_000_000L))
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(A, "first", 3510)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotFailARerunAfterACommitThatMayHaveTimedOut() {
        scriptStep()
                .sendEffect(A, "first", 10)
                .delayService(A, "commit", 11, 450, 439)
                .sendEffect(A, "second", 460)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldFailARerunLongAfterASlowCommitCompletedTheWorkflow() {
        scriptRepeat(3000)
                .delayService(A, "commit", 11, 120, 109)
                .completeWorkflow(200)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"3000, AVOIDABLE_REPEAT", "3100, UNJUSTIFIED_REPEAT"})
    void shouldExplainARepeatOnlyByAWitnessPartitionThatHeldTheAttempt(long sendMs, Reason expected) {
        scriptStep()
                .partitionHost(A, WITNESS, 0, 3000)
                .sendEffect(A, "first", sendMs)
                .sendEffect(B, "second", 3500)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotExplainARepeatByAPartitionThatHealedBeforeTheStepWasClaimable() {
        scriptRepeat(15).partitionHost(A, SERVICES, -3000, -10).assertRepeat(UNDETERMINED_REPEAT);
    }
}
