package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.STOP;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepTimeoutRuleTest {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);

    private static StepScript repeatSlowStep(StepScript script, long repeatMs) {
        return script.holdAtGate(A, "first", 10, 9000)
                .holdAtGate(B, "second", repeatMs, repeatMs)
                .sendEffect(B, "second", 4000)
                .sendEffect(A, "first", 9010);
    }

    @Test
    void shouldFailTheRepeatOfASlowStepAndNameTheTimeoutThatWouldPermitIt() {
        Finding finding = repeatSlowStep(scriptScenario(), 3000).getRepeat();

        assertThat(finding.reason()).isEqualTo(UNJUSTIFIED_REPEAT);
        assertThat(finding.message()).contains("declare timings.stepTimeout");
        assertThat(scriptRepeat(3000).getRepeat().message()).doesNotContain("stepTimeout");
        // The owner had left the body, and lost its completion write.
        assertThat(scriptScenario()
                        .holdAtGate(A, "first", 10, 9000)
                        .sendEffect(A, "first", 9010)
                        .sendEffect(B, "second", 9100)
                        .getRepeat()
                        .message())
                .doesNotContain("stepTimeout");
        assertThat(repeatSlowStep(scriptScenario(), 3000)
                        .injectFault(STOP, A, 20, 12_000)
                        .getRepeat()
                        .message())
                .doesNotContain("stepTimeout");
        assertThat(UNJUSTIFIED_REPEAT.getAdvice()).doesNotContain("stepTimeout");
    }

    @ParameterizedTest
    @CsvSource({"2939, UNJUSTIFIED_REPEAT", "2940, EXPLAINED_REPEAT"})
    void shouldExplainTheRepeatOfASlowStepOnceTheDeclaredTimeoutHasEnded(long repeatMs, Reason expected) {
        repeatSlowStep(scriptScenario(STEP_TIMEOUT), repeatMs).assertRepeat(expected);
    }

    @Test
    void shouldNotExplainTheRepeatOfAStepThatEndedInTime() {
        scriptScenario(STEP_TIMEOUT)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 3500)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainOnlyOneRepeatForEachTimeout() {
        repeatSlowStep(scriptScenario(STEP_TIMEOUT), 3000)
                .sendEffect(C, "third", 3100)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldStateTheDeclaredTimeoutInTheSummary() {
        assertThat(scriptScenario(STEP_TIMEOUT).history.judgeRun().summary())
                .contains("(effectively-once, but a step that takes 3000 ms may run again): ");
    }
}
