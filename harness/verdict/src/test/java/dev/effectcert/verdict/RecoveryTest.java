package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.LOST_REPLY;
import static dev.effectcert.plan.Fault.Kind.PARTITION;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.REMOTE;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.Reason.RECOVERY_NOT_OBSERVED;
import static dev.effectcert.verdict.Reason.TOO_FEW_FAULT_HITS;
import static dev.effectcert.verdict.Requirement.CRASH_RECOVERY;
import static dev.effectcert.verdict.Requirement.PARTITION_RECOVERY;
import static dev.effectcert.verdict.Requirement.PAUSE_RECOVERY;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
    /** Leaves one crash, pause or partition that holds its anchor: that of {@code kind} on host A, from 20 ms to 3 s. */
    private static StepScript scriptFault(History history, Fault.Kind kind, Fault.Anchor anchor) {
        Fault fault = history.plan.getFaults().stream()
                .filter(planned -> planned.kind() == kind && planned.anchor() == anchor && planned.group() == 0)
                .findFirst()
                .orElseThrow();
        history.replaceEvents(FaultLanded.class, landed -> new FaultLanded(landed.fault(), false));
        return new StepScript(history, fault.step()).injectFault(fault::equals, List.of(A), 20, 3000);
    }

    private static StepScript scriptCrash(History history) {
        return scriptFault(history, CRASH, Fault.Anchor.EFFECT_STORED).sendEffect(A, "first", 10);
    }

    @Test
    void shouldCountATakeoverByAnotherHost() {
        scriptCrash(History.create()).sendEffect(REMOTE, "first", 2100).assertReasons(CRASH_RECOVERY);
        scriptCrash(History.create()).claimStep(B, true, 2100, 2110).assertReasons(CRASH_RECOVERY);
        scriptCrash(History.create()).holdAtGate(B, "second", 2100, 2100).assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldNotCountTheOwnersOwnRecoveryIfTakeoverIsDeclared() {
        scriptCrash(History.create())
                .claimStep(B, true, 1, 2)
                .claimStep(B, false, 2100, 2110)
                .claimStep(RESTARTED_A, true, 2800, 2810)
                .holdAtGate(RESTARTED_A, "second", 2820, 2820)
                .sendEffect(RESTARTED_A, "first", 2900)
                .completeWorkflow(2950)
                .assertReasons(CRASH_RECOVERY, RECOVERY_NOT_OBSERVED);
    }

    @Test
    void shouldCountADeliveredAndCompletedStepIfNoTakeoverIsDeclared() {
        Manifest manifest = Runs.createManifest(Guarantee.EXACTLY_ONCE, null);
        var script = scriptFault(History.create(manifest), PAUSE, Fault.Anchor.AFTER_CLAIM)
                .holdAtGate(A, "first", 10, 30);
        script.assertReasons(PAUSE_RECOVERY, RECOVERY_NOT_OBSERVED);
        script.sendEffect(A, "first", 3010).assertReasons(PAUSE_RECOVERY);
        script.history.removeEvents(WorkflowCompleted.class, _ -> true);
        script.assertReasons(PAUSE_RECOVERY, RECOVERY_NOT_OBSERVED);
    }

    @Test
    void shouldCountAnAtMostOnceStepThatWasAbandonedOrCompletedWithoutItsOwner() {
        scriptCrash(History.create(Guarantee.AT_MOST_ONCE)).abandonStep(4000).assertReasons(CRASH_RECOVERY);
        scriptCrash(History.create(Guarantee.AT_MOST_ONCE))
                .completeWorkflow(2999)
                .assertReasons(CRASH_RECOVERY);
        scriptCrash(History.create(Guarantee.AT_MOST_ONCE))
                .completeWorkflow(3000)
                .assertReasons(CRASH_RECOVERY, RECOVERY_NOT_OBSERVED);
        scriptCrash(History.create(Guarantee.AT_MOST_ONCE))
                .completeWorkflow(15)
                .assertReasons(CRASH_RECOVERY, RECOVERY_NOT_OBSERVED);
        scriptFault(History.create(Guarantee.AT_MOST_ONCE), PARTITION, Fault.Anchor.EFFECT_STORED)
                .sendEffect(A, "first", 10)
                .completeWorkflow(2000)
                .assertReasons(PARTITION_RECOVERY, RECOVERY_NOT_OBSERVED);
    }

    @Test
    void shouldNotCountAFaultWhoseTargetWasNotProvablyRunningTheStep() {
        scriptFault(History.create(), CRASH, Fault.Anchor.AFTER_ACK)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "first", 2100)
                .assertReasons(CRASH_RECOVERY, TOO_FEW_FAULT_HITS);
        scriptFault(History.create(), CRASH, Fault.Anchor.EFFECT_STORED)
                .sendEffect(B, "first", 10, 2100)
                .sendEffect(A, "first", 30)
                .assertReasons(CRASH_RECOVERY, TOO_FEW_FAULT_HITS);
        scriptFault(History.create(), CRASH, Fault.Anchor.AFTER_CLAIM)
                .holdAtGate(B, "first", 10, 30)
                .sendEffect(B, "first", 40)
                .assertReasons(CRASH_RECOVERY, TOO_FEW_FAULT_HITS);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0"})
    void shouldCountALostReplyOfTheClaimantWithoutATakeover(int claimant, int hitCount) {
        var history = scriptFault(History.create(), LOST_REPLY, Fault.Anchor.CLAIM_ENTRY)
                .claimStep(new Sender(claimant, 1), true, 10, 30)
                .sendEffect(A, "first", 40)
                .history;
        history.replaceEvents(FaultLanded.class, landed -> new FaultLanded(landed.fault(), false));
        assertThat(history.judgeRun().coverage().faults())
                .contains(new Coverage.FaultCounts(LOST_REPLY, 14, 1, hitCount));
    }

    @Test
    void shouldNotBlameTheEngineForAPauseOfTheLoadThatNeededNoTakeover() {
        ObjectNode fields = Json.MAPPER.valueToTree(History.create().run);
        fields.withObject("/profile/faults").put("loadPauses", 8);
        History history = new History(Json.MAPPER.convertValue(fields, RunDescription.class));
        Fault pause = history.plan.getFaults().stream()
                .filter(planned -> planned.kind() == PAUSE && planned.holdMs() > 0 && planned.group() == 0)
                .filter(planned ->
                        planned.anchor() == Fault.Anchor.EFFECT_STORED || planned.anchor() == Fault.Anchor.AFTER_CLAIM)
                .findFirst()
                .orElseThrow();
        history.plan.getFaults().stream()
                .filter(planned -> planned.holdMs() > 0)
                .forEach(planned -> history.addEvents(
                        History.SETUP_MS,
                        planned.group(),
                        new FaultSkipped(planned.id(), SkipReason.ANCHOR_NOT_REACHED)));
        history.replaceEvents(FaultLanded.class, landed -> new FaultLanded(landed.fault(), false));

        new StepScript(history, pause.step())
                .holdAtGate(A, "first", 5, 5)
                .sendEffect(A, "first", 10)
                .injectFault(pause::equals, List.of(A), 20, 200)
                .assertReasons(PAUSE_RECOVERY, TOO_FEW_FAULT_HITS);
    }

    @Test
    void shouldCountAHitOnAStepWhoseOnlyRecordIsItsAttempt() {
        var script = scriptCrash(History.create(Guarantee.AT_MOST_ONCE)).abandonStep(4000);
        script.history.removeEvents(Dispatched.class, event -> event.step() == script.step);
        script.assertReasons(CRASH_RECOVERY);
    }

    @Test
    void shouldIgnoreAnUnrecoveredHitOnceTheMinimumIsReached() {
        var history = History.create();
        Fault fault = history.plan.getFaults().stream()
                .filter(planned -> planned.kind() == CRASH && planned.anchor() == Fault.Anchor.EFFECT_STORED)
                .findFirst()
                .orElseThrow();
        new StepScript(history, fault.step())
                .sendEffect(A, "first", 10)
                .injectFault(fault::equals, List.of(A), 20, 3000)
                .assertReasons(CRASH_RECOVERY);
    }
}
