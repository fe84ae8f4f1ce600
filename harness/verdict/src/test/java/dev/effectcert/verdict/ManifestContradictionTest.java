package dev.effectcert.verdict;

import static dev.effectcert.protocol.manifest.Guarantee.AT_MOST_ONCE;
import static dev.effectcert.protocol.manifest.Guarantee.EXACTLY_ONCE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.MistakeScripts.holdSlowStep;
import static dev.effectcert.verdict.MistakeScripts.interruptOwner;
import static dev.effectcert.verdict.MistakeScripts.recoverCrashedStep;
import static dev.effectcert.verdict.MistakeScripts.runBody;
import static dev.effectcert.verdict.MistakeScripts.scriptLoadStep;
import static dev.effectcert.verdict.Reason.ACK_TIMEOUT_NOT_OBSERVED;
import static dev.effectcert.verdict.Reason.GATE_NOT_AWAITED;
import static dev.effectcert.verdict.Reason.UNDECLARED_TAKEOVER;
import static dev.effectcert.verdict.Requirement.BOUNDED_REDELIVERY;
import static dev.effectcert.verdict.Requirement.CRASH_RECOVERY;
import static dev.effectcert.verdict.Requirement.DELIVERY_WORKS;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Fault;
import org.junit.jupiter.api.Test;

/** The limits of each check. {@link ReasonTest} has the plain example of each. */
class ManifestContradictionTest {
    @Test
    void shouldAcceptAStepThatARestartedHostResumesOrRequeuesInTime() {
        recoverCrashedStep(RESTARTED_A, 16_000).assertReasons(CRASH_RECOVERY);
        recoverCrashedStep(B, 5001).assertReasons(CRASH_RECOVERY);
        recoverCrashedStep(B, 16_000).assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldBlockAnotherHostAfterTheRecoveryDeadlineEvenIfTheOwnerStalled() {
        recoverCrashedStep(B, 17_000).assertReasons(CRASH_RECOVERY, UNDECLARED_TAKEOVER);
        recoverCrashedStep(B, 17_000)
                .stallHost(RESTARTED_A, 7000, 9000)
                .assertReasons(CRASH_RECOVERY, UNDECLARED_TAKEOVER);
    }

    @Test
    void shouldBlockATakeoverFromAPausedOwnerUnlessItHadSent() {
        runBody(interruptOwner(EXACTLY_ONCE, Fault.Kind.PAUSE), B, "second", 3000)
                .assertReasons(CRASH_RECOVERY, UNDECLARED_TAKEOVER);
        runBody(interruptOwner(EXACTLY_ONCE, Fault.Kind.PAUSE).sendEffect(A, "first", 5900), B, "second", 5950)
                .assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldBlockATakeoverFromAHeldOwnerButNotFromAConcurrentRacer() {
        runBody(holdOwner().claimStep(B, true, 900, 950), B, "second", 1000)
                .assertReasons(CRASH_RECOVERY, UNDECLARED_TAKEOVER);
        runBody(holdOwner().claimStep(B, true, 5, 8), B, "second", 1000).assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldAcceptAHandoverAtAGracefulStopAndARelay() {
        runBody(interruptOwner(EXACTLY_ONCE, Fault.Kind.STOP), B, "second", 3000)
                .assertReasons(CRASH_RECOVERY);
        holdOwner().sendEffect(B, "first", 2100).assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldBlockAnAbandonmentOnlyWhileTheOwnerIsDown() {
        interruptOwner(AT_MOST_ONCE, Fault.Kind.CRASH)
                .abandonStep(3000)
                .assertReasons(CRASH_RECOVERY, UNDECLARED_TAKEOVER);
        interruptOwner(AT_MOST_ONCE, Fault.Kind.CRASH).abandonStep(7000).assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldAcceptAStepTimeoutThatExpiredOrHadNoTimeTo() {

        runBody(holdSlowStep(10_100), B, "second", 4000).assertReasons(SINGLE_EFFECT);
        holdSlowStep(9000).sendEffect(A, "first", 9100).assertReasons(SINGLE_EFFECT);
    }

    @Test
    void shouldBlockASenderThatOutwaitsItsAckTimeoutEvenAfterTheCompletion() {
        MistakeScripts.withholdAck(true).assertReasons(BOUNDED_REDELIVERY, ACK_TIMEOUT_NOT_OBSERVED);
        MistakeScripts.withholdAck(true)
                .completeWorkflow(5)
                .sendEffect(A, "first", 10_100)
                .assertReasons(BOUNDED_REDELIVERY, ACK_TIMEOUT_NOT_OBSERVED);
    }

    @Test
    void shouldAcceptASenderThatClosesRetriesOrContinuesWithoutItsAck() {
        MistakeScripts.withholdAck(false).assertReasons(BOUNDED_REDELIVERY);
        MistakeScripts.withholdAck(true).sendEffect(A, "first", 1100).assertReasons(BOUNDED_REDELIVERY);
        MistakeScripts.withholdAck(true).completeWorkflow(1100).assertReasons(BOUNDED_REDELIVERY);
    }

    /** Every step of such an engine enters its gate, which tells the two histories apart. */
    @Test
    void shouldTellAnAtMostOnceRepeatUnderDerivedIdsFromAResend() {
        var script = runBody(History.create(AT_MOST_ONCE).scriptLoadStep(), A, "run-of-step", 10)
                .sendEffect(A, "run-of-step", 20);
        assertThat(script.history.judgeRun().outcome()).isEqualTo(Outcome.PASS);

        runBody(script, A, "run-of-step", 30).assertReasons(Requirement.STABLE_IDENTITY, Reason.EXECUTION_ID_REUSED);
    }

    @Test
    void shouldBlockAnEffectWhoseIdIsNotThatOfItsGateEntry() {
        scriptLoadStep()
                .holdAtGate(A, "first", 10, 20)
                .sendEffect(A, "other", 30)
                .assertReasons(DELIVERY_WORKS, GATE_NOT_AWAITED);
    }

    @Test
    void shouldAcceptACompletionBeforeTheOutboxSendsOrWhileAnotherExecutionIsHeld() {
        scriptLoadStep()
                .holdAtGate(A, "first", 10, 20)
                .completeWorkflow(30)
                .sendEffect(B, "first", 40)
                .assertReasons(DELIVERY_WORKS);
        runBody(scriptLoadStep().holdAtGate(A, "first", 10, 9000), B, "second", 3000)
                .completeWorkflow(3100)
                .assertReasons(DELIVERY_WORKS);
    }

    @Test
    void shouldAcceptARequestThatOutlivesItsSender() {
        MistakeScripts.exitOwner(35).assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldAcceptAStepThatALiveOwnerTimesOutOrAbandons() {
        runBody(
                        MistakeScripts.createHistoryWithStepTimeout(null)
                                .scriptLoadStep()
                                .holdAtGate(A, "first", 10, 9000),
                        B,
                        "second",
                        4000)
                .assertReasons(CRASH_RECOVERY);
        interruptOwner(AT_MOST_ONCE, Fault.Kind.PAUSE).abandonStep(5990).assertReasons(CRASH_RECOVERY);
    }

    private static StepScript holdOwner() {
        return History.create(Runs.createManifest(EXACTLY_ONCE, null))
                .scriptLoadStep()
                .holdAtGate(A, "first", 10, 2000);
    }
}
