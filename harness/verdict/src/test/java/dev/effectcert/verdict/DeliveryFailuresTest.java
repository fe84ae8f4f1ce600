package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.DeliveryEvent.AckOutcome.CONNECTION_CLOSED;
import static dev.effectcert.evidence.event.DeliveryEvent.AckOutcome.DROPPED;
import static dev.effectcert.evidence.event.DeliveryEvent.AckOutcome.LATE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.HARNESS_STALLED;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_LOSS;
import static dev.effectcert.verdict.Requirement.DELIVERY_WORKS;
import static dev.effectcert.verdict.Requirement.NO_LOST_EFFECT;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.PlannedWorkflow.Purpose;
import dev.effectcert.protocol.manifest.Guarantee;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The first step of a workflow and its successor are reported abandoned at 5 s. The ack timeout is 1 s. */
class DeliveryFailuresTest {
    @ParameterizedTest
    @EnumSource
    void shouldAllowAbandonmentAfterTwoMissingAcksUnderLoad(Guarantee guarantee) {
        timeOutTwice(scriptAbandonment(guarantee, Purpose.LOAD)).assertReasons(NO_LOST_EFFECT);
    }

    @ParameterizedTest
    @EnumSource(names = {"LOAD", "SCENARIO"})
    void shouldFailAbandonmentAfterOneMissingAck(Purpose purpose) {
        var script = scriptAbandonment(Guarantee.EXACTLY_ONCE, purpose)
                .sendEffect(A, "first", 10)
                .delayAck(A, CONNECTION_CLOSED, 10, 1010);
        script.assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.injectFault(Fault.Kind.CRASH, A, 1000, 3000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldLetAnAtMostOnceEngineEndItsWorkflowAfterOneMissingAck() {
        var script = scriptAbandonment(Guarantee.AT_MOST_ONCE, Purpose.SCENARIO).sendEffect(A, "first", 10);
        script.assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.delayAck(A, CONNECTION_CLOSED, 10, 1010).assertReasons(NO_LOST_EFFECT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldFailAbandonmentAfterAttemptsThatTheirSenderClosedEarly(Guarantee guarantee) {
        var script = scriptAbandonment(guarantee, Purpose.LOAD)
                .sendEffect(A, "first", 10, 110)
                .delayAck(A, CONNECTION_CLOSED, 10, 15)
                .delayAck(A, CONNECTION_CLOSED, 110, 115);
        script.assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.stallAgent(-2500, 9).assertReasons(NO_LOST_EFFECT, HARNESS_STALLED);
        script.partitionHost(A, Partition.Target.WITNESS, -2500, 9).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldFailAbandonmentAfterOneTimeoutAndOneEarlyClose() {
        scriptAbandonment(Guarantee.EFFECTIVELY_ONCE, Purpose.LOAD)
                .sendEffect(A, "first", 10, 1100)
                .delayAck(A, CONNECTION_CLOSED, 10, 1010)
                .delayAck(A, CONNECTION_CLOSED, 1100, 1200)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldFailAnEffectThatIsMissingWithoutAReport() {
        var script = timeOutTwice(scriptAbandonment());
        script.stallAgent(0, 3000).completeWorkflow(5000, script.step).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldCountAnAckAfterAckTimeoutAsMissing() {
        scriptAbandonment()
                .sendEffect(A, "first", 10, 1100)
                .delayAck(A, LATE, 10, 3000)
                .delayAck(A, LATE, 1100, 3000)
                .assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldCountAttemptsThatAPartitionReleasedOnAnOpenConnection() {
        var script = scriptAbandonment().partitionHost(A, Partition.Target.WITNESS, 5, 6000);
        script.sendEffect(A, "first", 6001, 6002).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldAllowAbandonmentByASuccessorAfterItsPredecessorWasAcked() {
        timeOutTwice(scriptAbandonment().sendEffect(B, "first", 5)).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldFailAbandonmentAfterARetryWasAcked() {
        timeOutTwice(scriptAbandonment()).sendEffect(A, "first", 3000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        timeOutTwice(scriptAbandonment()).sendEffect(B, "first", 3000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldNotLetARefusalExcuseAbandonmentAfterARetryWasAcked() {
        var script = scriptAbandonment();
        script.addEvent(10, new AttemptRefused(script.step, A, "logical", "first", "first", Refusal.UNAVAILABLE));
        script.assertReasons(NO_LOST_EFFECT);
        script.sendEffect(A, "first", 120).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldTreatADroppedAckAsARefusal() {
        var script = scriptAbandonment().sendEffect(A, "first", 10).delayAck(A, DROPPED, 10, 12);
        script.assertReasons(NO_LOST_EFFECT);
        script.sendEffect(A, "first", 120).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldBlockIfOnlyADisplacedOwnerWasAcked() {
        timeOutTwice(scriptAbandonment())
                .partitionHost(B, Partition.Target.SERVICES, -3000, 4000)
                .sendEffect(B, "first", 3000)
                .assertReasons(NO_LOST_EFFECT, UNDETERMINED_LOSS);
    }

    @Test
    void shouldNotFailIfNoiseMayHaveCostBothAcks() {
        scriptAbandonment()
                .stallAgent(5, 3000)
                .sendEffect(A, "first", 3001, 3002)
                .assertReasons(NO_LOST_EFFECT, HARNESS_STALLED);
        scriptAbandonment()
                .sendEffect(A, "first", 10, 1100)
                .delayAck(A, LATE, 10, 900)
                .delayAck(A, LATE, 1100, 2000)
                .assertReasons(NO_LOST_EFFECT, HARNESS_STALLED);
        scriptAbandonment()
                .sendEffect(A, "first", 10, 1210)
                .stallHost(A, 11, 1200)
                .stallHost(A, 1260, 2400)
                .assertReasons(NO_LOST_EFFECT, UNDETERMINED_LOSS);
    }

    @Test
    void shouldNotFailIfAStallOfTheLabMayHaveDiscardedTheAttempts() {
        scriptAbandonment().stallAgent(5, 3000).assertReasons(NO_LOST_EFFECT, HARNESS_STALLED, HARNESS_STALLED);
        scriptAbandonment().stallAgent(5, 1000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT, LOST_EFFECT);
        scriptAbandonment().stallAgent(5100, 9000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldNotFailIfTheAttemptsMayHaveQueuedBehindLateAcksOfAnotherStep() {
        var script = scriptAbandonment().holdAtGate(A, "first", 1, 2);
        script.assertReasons(NO_LOST_EFFECT, LOST_EFFECT, LOST_EFFECT);
        script.addEvent(10, new PassingRun(script.history).createAttempt(0, A, "first"))
                .addEvent(3010, new AckAnomaly(0, A, null, LATE, 3_000_000_000L))
                .assertReasons(NO_LOST_EFFECT, HARNESS_STALLED, HARNESS_STALLED);
    }

    /** In a batch, a host that sends in order retries the effect of another experiment first. */
    @ParameterizedTest
    @CsvSource({
        "0, 10, 3000, HARNESS_STALLED",
        "0, 10, 500, LOST_EFFECT",
        "1, 10, 3000, LOST_EFFECT",
        "0, -2000, -100, LOST_EFFECT"
    })
    void shouldNotFailIfTheAttemptsMayHaveQueuedBehindRefusalsOfAnotherWorkflow(
            int host, long refusalMs, long completionMs, Reason expected) {
        var script = scriptAbandonment().holdAtGate(A, "first", 1, 2);
        var sibling = script.history.scriptScenario(StagedWorkflows.Role.SLOW_STEP);
        sibling.sendEffect(B, "first", completionMs - 1)
                .refuseAttempts(new Sender(host, 1), refusalMs)
                .completeWorkflow(completionMs);
        script.assertReasons(NO_LOST_EFFECT, expected, expected);
    }

    @Test
    void shouldFailIfOnlyAnotherStepOfTheSameWorkflowWasRefused() {
        var script = scriptAbandonment().holdAtGate(A, "first", 1, 2);
        script.addEvent(10, new AttemptRefused(script.step + 1, A, "logical", "first", "first", Refusal.UNAVAILABLE))
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldFailTheSuccessorOfAStepThatWasNotReportedAbandoned() {
        var script = timeOutTwice(scriptAbandonment());
        script.completeWorkflow(5000, script.step + 1).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldChargeAControlThatWasAbandonedForMissingAcksToTheLab() {
        timeOutTwice(scriptAbandonment(Guarantee.EXACTLY_ONCE, Purpose.CONTROL))
                .assertReasons(DELIVERY_WORKS, HARNESS_STALLED);
    }

    private static StepScript timeOutTwice(StepScript script) {
        return script.sendEffect(A, "first", 10, 1100)
                .delayAck(A, CONNECTION_CLOSED, 10, 1010)
                .delayAck(A, CONNECTION_CLOSED, 1100, 2100);
    }

    private static StepScript scriptAbandonment() {
        return scriptAbandonment(Guarantee.EXACTLY_ONCE, Purpose.LOAD);
    }

    private static StepScript scriptAbandonment(Guarantee guarantee, Purpose purpose) {
        History history = History.create(guarantee);
        int step = history.plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() == purpose && workflow.group() == 0 && workflow.stepCount() > 1)
                .findFirst()
                .orElseThrow()
                .firstStep();
        var script = new StepScript(history, step);
        history.removeEvents(Attempt.class, attempt -> attempt.step() == step + 1);
        return script.abandonStep(5000).completeWorkflow(5000, step, step + 1);
    }
}
