package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Fault.Kind.WITHHELD_ACK;
import static dev.effectcert.plan.Partition.Target.WITNESS;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.REPEAT_DURING_LAB_NOISE;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailedAttemptRuleTest {
    @ParameterizedTest
    @CsvSource({
        "LATE, 1500, 734, UNJUSTIFIED_REPEAT",
        "LATE, 1500, 979, UNDETERMINED_REPEAT",
        "LATE, 900, 2100, REPEAT_DURING_LAB_NOISE",
        "LATE, 1009, 2100, REPEAT_DURING_LAB_NOISE",
        "LATE, 1010, 2100, AVOIDABLE_REPEAT",
        "LATE, 1500, 1000, AVOIDABLE_REPEAT",
        "WITHHELD, 1500, 1100, AVOIDABLE_REPEAT",
        "CONNECTION_CLOSED, 60, 50, AVOIDABLE_REPEAT",
        "CONNECTION_CLOSED, 1500, 50, UNDETERMINED_REPEAT"
    })
    void shouldExplainARepeatByAnAttemptThatHadFailed(AckOutcome outcome, long endMs, long repeatMs, Reason expected) {
        scriptRepeat(repeatMs).delayAck(A, outcome, 10, endMs).assertRepeat(expected);
    }

    @Test
    void shouldNotExplainARepeatByItsOwnLateAckOrAnotherStepsWithheldOne() {
        scriptRepeat(2500).delayAck(B, AckOutcome.LATE, 2500, 5000).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(1500).injectFault(WITHHELD_ACK, A, 5, 3000).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatByAnAckThatTheSenderCouldNotRead() {
        scriptRepeat(1100).stallHost(A, 11, 1050).assertRepeat(UNDETERMINED_REPEAT);
        scriptRepeat(1100).partitionHost(A, WITNESS, 11, 1050).assertRepeat(AVOIDABLE_REPEAT);
        scriptRepeat(1100).stallAgent(50, 1050).assertRepeat(REPEAT_DURING_LAB_NOISE);
        scriptRepeat(1100).partitionHost(A, WITNESS, 11, 100).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(900).partitionHost(A, WITNESS, 11, 1050).assertRepeat(UNDETERMINED_REPEAT);
        scriptRepeat(700).partitionHost(A, WITNESS, 11, 1050).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(4000).partitionHost(A, WITNESS, 1200, 3900).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"10, 10, AVOIDABLE_REPEAT", "10, 2990, UNJUSTIFIED_REPEAT", "2990, 2990, UNJUSTIFIED_REPEAT"})
    void shouldNotDateAHeldAttemptBeforeItsGateOpened(long entryMs, long openingMs, Reason expected) {
        scriptStep()
                .partitionHost(A, WITNESS, 5, 3000)
                .holdAtGate(A, "first", entryMs, openingMs)
                .sendEffect(B, "second", 1500)
                .sendEffect(A, "first", 3000)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "11, 1200, 1210, AVOIDABLE_REPEAT",
        "11, 1000, 1210, UNDETERMINED_REPEAT",
        "100, 1200, 1210, UNDETERMINED_REPEAT",
        "11, 1900, 1210, UNDETERMINED_REPEAT"
    })
    void shouldExplainARerunAfterAPauseThatKeptTheAckFromItsSender(
            long startMs, long endMs, long rerunMs, Reason expected) {
        scriptRepeat(rerunMs).injectFault(PAUSE, A, startMs, endMs).assertRepeat(expected);
    }

    @Test
    void shouldNotExplainARepeatThatBeganBeforeTheAttemptTimedOut() {
        var script = scriptStep()
                .sendEffect(A, "first", 10)
                .partitionHost(A, WITNESS, 11, 3000)
                .delayAck(A, AckOutcome.LATE, 10, 3000)
                .sendEffect(A, "third", 1020);
        script.assertRepeat(AVOIDABLE_REPEAT);
        script.sendEffect(B, "second", 63).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"3, AVOIDABLE_REPEAT", "5, UNJUSTIFIED_REPEAT"})
    void shouldExplainOneRepeatForEachTimeoutOfAPartition(int executionCount, Reason expected) {
        var script = scriptStep().partitionHost(A, WITNESS, 5, 2500);
        for (int index = 0; index < executionCount; index++) {
            script.sendEffect(A, "execution" + index, 2500 + index);
        }
        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, 305", "0, 2500", "1, 305", "1, 2500"})
    void shouldLetARefusalExcuseNothingAfterTheAckOfARetry(int successorHost, long repeatMs) {
        scriptRefusal()
                .sendEffect(A, "first", 300)
                .sendEffect(successorHost == A.host() ? A : B, "second", repeatMs)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"WITHHELD, 1500", "LATE, 1500", "CONNECTION_CLOSED, 60", "DROPPED, 15"})
    void shouldLetAMissingAckExcuseNothingAfterTheAckOfARetry(AckOutcome outcome, long endMs) {
        scriptStep()
                .sendEffect(A, "first", 10)
                .delayAck(A, outcome, 10, endMs)
                .sendEffect(A, "first", endMs + 100)
                .sendEffect(A, "second", endMs + 105)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatThatBeganBeforeTheRetry() {
        scriptRefusal().sendEffect(B, "second", 200).sendEffect(A, "first", 300).assertRepeat(AVOIDABLE_REPEAT);
    }

    @Test
    void shouldExplainARepeatIfTheRetryFailedToo() {
        scriptRefusal()
                .sendEffect(A, "first", 300)
                .delayAck(A, AckOutcome.WITHHELD, 300, 1800)
                .sendEffect(A, "second", 400)
                .assertRepeat(AVOIDABLE_REPEAT);
    }

    @Test
    void shouldLeaveDoubtIfNoiseCanHaveKeptTheAckOfTheRetryFromItsSender() {
        scriptRefusal()
                .sendEffect(A, "first", 300)
                .stallHost(A, 301, 900)
                .sendEffect(A, "second", 905)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    /** The step was claimable 600 ms before its attempt was read. Only a gate shows that it was not sent then. */
    @ParameterizedTest
    @CsvSource({"false, UNDETERMINED_REPEAT", "true, UNJUSTIFIED_REPEAT"})
    void shouldAllowForAnUnrecordedStallBeforeTheAttemptWasRead(boolean isGated, Reason expected) {
        StepScript script = scriptStep()
                .sendEffect(A, "first", 600)
                .delayAck(A, AckOutcome.WITHHELD, 600, 3000)
                .sendEffect(A, "second", 1200);
        if (isGated) {
            script.holdAtGate(A, "first", 590, 595);
        }
        script.assertRepeat(expected);
    }

    /** The receiver refuses the first attempt of the execution "first" at 10 ms. */
    private static StepScript scriptRefusal() {
        StepScript script = scriptStep();
        String id = "first" + script.step;
        return script.addEvent(
                10, new AttemptRefused(script.step, A, "step" + script.step, id, id, Refusal.UNAVAILABLE));
    }
}
