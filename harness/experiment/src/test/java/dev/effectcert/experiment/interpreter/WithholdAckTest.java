package dev.effectcert.experiment.interpreter;

import static dev.effectcert.experiment.interpreter.InterpreterTest.EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Release;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WithholdAckTest {
    @Test
    void shouldWithholdTheAckForAsLongAsARetryMayTake() {
        FakeCell cell = new FakeCell(
                Duration.ofSeconds(20), new Injection(EFFECT, ActionKind.WITHHOLD_ACK, Release.PAST_TIMEOUTS));
        cell.storeEffect(1, 0);

        cell.advanceClock(21_000);
        assertThat(cell.calls).doesNotContain("heal withhold 1");
        cell.advanceClock(1000);
        assertThat(cell.calls).contains("heal withhold 1");
    }

    @Test
    void shouldWithholdTheAckAfterTheCompletionUntilItsSenderRetries() {
        FakeCell cell = new FakeCell(new Injection(EFFECT, ActionKind.WITHHOLD_ACK, Release.PAST_TIMEOUTS));
        cell.storeEffect(1, 0);
        cell.storeEffect(1, 1);
        cell.isCompleted = true;

        cell.advanceClock(6000);
        assertThat(cell.calls).doesNotContain("heal withhold 1");
        cell.storeEffect(1, 0);
        cell.advanceClock(10);
        assertThat(cell.calls).contains("heal withhold 1");
    }
}
