package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResendSettlementTest {
    /** The owner crashes long after its effect. Its successor resends that delivery, and then runs the step again. */
    @ParameterizedTest
    @CsvSource({"false, UNJUSTIFIED_REPEAT", "true, EXPLAINED_REPEAT"})
    void shouldKeepAStepSettledUnlessTheAckOfItsFirstAttemptWasLate(boolean isAckLate, Reason expected) {
        StepScript script = History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep(3)
                .holdAtGate(A, "first", 5, 8)
                .sendEffect(A, "first", 10)
                .sendNeighbor(1, A, 50)
                .injectFault(Fault.Kind.CRASH, A, 6000, 7000)
                .sendEffect(B, "first", 8000)
                .sendEffect(B, "second", 8050);
        if (isAckLate) {
            script.delayAck(A, AckOutcome.LATE, 10, 600);
        }

        script.assertRepeat(expected);
    }

    /** The first attempt fails at 10 ms, and the owner retries it at 60 ms. */
    @ParameterizedTest
    @CsvSource({"true, false, UNJUSTIFIED_REPEAT", "false, false, UNJUSTIFIED_REPEAT", "true, true, EXPLAINED_REPEAT"})
    void shouldKeepAStepSettledOnceARetryHadItsAckAtOnce(boolean isRefused, boolean isRetryAckLate, Reason expected) {
        StepScript script = History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep(3)
                .holdAtGate(A, "first", 5, 8)
                .sendEffect(A, "first", 60)
                .sendNeighbor(1, A, 100)
                .injectFault(Fault.Kind.CRASH, A, 6000, 7000)
                .sendEffect(B, "first", 8000)
                .sendEffect(B, "second", 8050);
        if (isRefused) {
            script.addEvent(
                    10,
                    new AttemptRefused(
                            script.step, A, "step" + script.step, "first", "first" + script.step, Refusal.UNAVAILABLE));
        } else {
            script.sendEffect(A, "first", 10).delayAck(A, AckOutcome.CONNECTION_CLOSED, 10, 20);
        }
        if (isRetryAckLate) {
            script.delayAck(A, AckOutcome.LATE, 60, 650);
        }
        script.assertRepeat(expected);
    }
}
