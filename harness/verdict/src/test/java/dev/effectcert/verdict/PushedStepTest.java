package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.LinkEvent.RequestState.PENDING;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A server pushes a step to host B over a stream that B has opened. The harness resets that stream, and the server retries
 * the step on host A. No manifest can declare such a server yet, so a fix must also add its declaration here.
 */
class PushedStepTest {
    private static final List<Reason> PASSING_REASONS = List.of(Reason.EXPLAINED_REPEAT, Reason.AVOIDABLE_REPEAT);

    /** The dispatch to A only submitted the step, but the judge dates the retry from its won claim. */
    @Test
    void knownIssueRetryOnTheWinnerOfTheDispatchIsNotExplained() {
        assertThat(judgeRetry(scriptDispatch(/* won= */ false))).isIn(PASSING_REASONS);

        Reason reason = judgeRetry(scriptDispatch(/* won= */ true));

        assertThatThrownBy(() -> assertThat(reason).as("reason of the retry").isIn(PASSING_REASONS))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("reason of the retry");
    }

    private static StepScript scriptDispatch(boolean won) {
        return RepeatScripts.scriptScenario().claimStep(A, won, 1, 2);
    }

    private static Reason judgeRetry(StepScript script) {
        return script.holdAtGate(B, "first", 10, 11)
                .sendEffect(B, "first", 12)
                .resetConnection(B, PENDING, 20)
                .holdAtGate(A, "second", 100, 101)
                .sendEffect(A, "second", 102)
                .getRepeat()
                .reason();
    }
}
