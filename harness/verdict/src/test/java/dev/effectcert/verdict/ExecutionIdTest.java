package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.MistakeScripts.enterGate;
import static dev.effectcert.verdict.MistakeScripts.runBody;
import static dev.effectcert.verdict.Reason.EXECUTION_ID_REUSED;
import static dev.effectcert.verdict.Requirement.STABLE_IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExecutionIdTest {
    private final StepScript script = MistakeScripts.scriptLoadStep();

    @Test
    void shouldBlockAnIdInTheGateEntriesOfTwoIncarnations() {
        runBody(script.holdAtGate(A, "first", 10, 20), RESTARTED_A, "first", 3000)
                .assertReasons(STABLE_IDENTITY, EXECUTION_ID_REUSED);
    }

    @Test
    void shouldBlockTwoEntriesOfOneHostAtAnOpenGate() {
        runBody(enterGate(script, A, "first", 10), A, "first", 11).assertReasons(STABLE_IDENTITY, EXECUTION_ID_REUSED);
    }

    @Test
    void shouldBlockAnEntryAfterTheEffectOfItsId() {
        runBody(script.holdAtGate(A, "first", 10, 20).sendEffect(A, "first", 30), A, "first", 40)
                .assertReasons(STABLE_IDENTITY, EXECUTION_ID_REUSED);
    }

    @Test
    void shouldAcceptARetryOfAHeldGateEntry() {
        runBody(script.holdAtGate(A, "first", 10, 20), A, "first", 30).assertReasons(STABLE_IDENTITY);
    }

    @Test
    void shouldBlockTwoBodiesWhoseGatesOpenTogether() {
        enterGateTwice().sendEffect(A, "first", 30, 31).assertReasons(STABLE_IDENTITY, EXECUTION_ID_REUSED);
    }

    @Test
    void shouldAcceptARetriedGateEntryWhoseBodyRetriesItsEffect() {
        enterGateTwice()
                .sendEffect(A, "first", 30)
                .delayAck(A, AckOutcome.WITHHELD, 30, 1030)
                .sendEffect(A, "first", 1040)
                .assertReasons(STABLE_IDENTITY);
    }

    private StepScript enterGateTwice() {
        return script.holdAtGate(A, "first", 10, 20).holdAtGate(A, "first", 11, 20);
    }

    @Test
    void shouldAcceptARetryOfAGateEntryAfterAFault() {
        runBody(enterGate(script, A, "first", 10).injectFault(Fault.Kind.PAUSE, A, 11, 500), A, "first", 600)
                .assertReasons(STABLE_IDENTITY);
    }

    @Test
    void shouldPassASuccessorThatResendsTheStoredIds() {
        runBody(script, A, "first", 10).sendEffect(B, "first", 3000);

        assertThat(script.history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldBlockAnIdThatIsACounterAClaimOrTheLogicalId() {
        Map<Requirement, Reason> expected = Map.of(STABLE_IDENTITY, EXECUTION_ID_REUSED);
        assertThat(judgeWithIds(_ -> "1")).isEqualTo(expected);
        assertThat(judgeWithIds(attempt -> "claim-"
                        + script.history.plan.getWorkflowOfStep(attempt.step()).index()))
                .isEqualTo(expected);
        assertThat(judgeWithIds(Attempt::logicalId)).isEqualTo(expected);
    }

    @Test
    void shouldStillFailAProvenRepeat() {
        runBody(runBody(runBody(script, A, "first", 10), B, "first", 20), B, "second", 30);

        assertThat(script.history.judgeReasons()).containsEntry(STABLE_IDENTITY, EXECUTION_ID_REUSED);
        assertThat(script.history.judgeRun().outcome()).isEqualTo(Outcome.FAIL);
    }

    private static Map<Requirement, Reason> judgeWithIds(Function<Attempt, String> executionId) {
        History history = History.create();
        // A body's gate entry has the id of its effect.
        BiFunction<Integer, Sender, String> toId =
                (step, sender) -> executionId.apply(new PassingRun(history).createAttempt(step, sender, "first"));
        return history.replaceEvents(
                        GateEntered.class,
                        entry ->
                                new GateEntered(entry.step(), entry.sender(), toId.apply(entry.step(), entry.sender())))
                .replaceEvents(
                        GateOpened.class,
                        opening -> new GateOpened(
                                opening.step(), opening.sender(), toId.apply(opening.step(), opening.sender())))
                .replaceEvents(
                        Attempt.class,
                        attempt -> attempt.sender().isEngineHost()
                                ? new Attempt(
                                        attempt.step(),
                                        attempt.sender(),
                                        attempt.logicalId(),
                                        attempt.deliveryId(),
                                        executionId.apply(attempt),
                                        attempt.payload())
                                : attempt)
                .judgeReasons();
    }

    @ParameterizedTest
    @CsvSource({"derived, true", "fresh, false"})
    void shouldBlockIdsThatAreEqualInEveryCell(String thirdId, boolean isBlocked) {
        TaskScript run = new TaskScript(Guarantee.EXACTLY_ONCE);
        run.addMain();
        run.addCell().submitWorkflow().sendEffect(History.A, "derived").completeWorkflow();
        run.addCell().submitWorkflow().sendEffect(History.B, "derived").completeWorkflow();
        run.addCell().submitWorkflow().sendEffect(History.B, thirdId).completeWorkflow();

        assertThat(run.judgeRun().getResult(STABLE_IDENTITY).reason())
                .isEqualTo(isBlocked ? EXECUTION_ID_REUSED : Reason.SATISFIED);
    }
}
