package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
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
}
