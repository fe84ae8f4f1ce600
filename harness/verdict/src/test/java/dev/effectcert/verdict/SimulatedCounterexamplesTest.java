package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.LOST_REPLY;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Fault.Kind.STOP;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.plan.Partition.Target.WITNESS;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.History.SEAL_MS;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.Requirement.NO_LOST_EFFECT;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Minimal forms of the histories in which the lease simulator found a wrong verdict, each beside its broken twin. */
class SimulatedCounterexamplesTest {
    /** The long poll also waits through the quiet window, which identifies it. */
    static StepScript addLongPoll(StepScript script, Sender sender, long startMs, long endMs) {
        return script.delayService(sender, "poll", startMs, endMs, endMs - startMs)
                .delayService(C, "poll", SEAL_MS - 6001, SEAL_MS - 1, 6000);
    }

    private static StepScript scriptAtMostOnce() {
        return History.create(Runs.createManifest(Guarantee.AT_MOST_ONCE, Runs.TAKEOVER_TIMEOUT))
                .scriptLoadStep();
    }

    @ParameterizedTest
    @CsvSource({"2100, EXPLAINED_REPEAT", "100, UNJUSTIFIED_REPEAT"})
    void shouldExplainASecondClaimOfAPausedHostOnlyByAnOpenLongPoll(long pollEndMs, Reason expected) {
        addLongPoll(scriptRepeat(4200), A, -500, pollEndMs)
                .injectFault(PAUSE, A, 20, 9000)
                .completeWorkflow(4300)
                .sendEffect(A, "third", 9010)
                .sendNeighbor(1, B, 4210)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"4410, EXPLAINED_REPEAT", "7000, UNJUSTIFIED_REPEAT"})
    void shouldLetOnePauseEndASecondExecutionOfItsHostOnlyIfThatShowsAtOnce(long secondMs, Reason expected) {
        addLongPoll(scriptStep(), A, -500, 4400)
                .holdAtGate(A, "first", 10, 9000)
                .injectFault(PAUSE, A, 20, 4400)
                .holdAtGate(A, "second", secondMs, 13_000)
                .sendEffect(A, "first", 9010)
                .sendEffect(B, "third", 12_000)
                .sendEffect(A, "second", 13_010)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"50, UNDETERMINED_REPEAT", "-2000, UNJUSTIFIED_REPEAT"})
    void shouldSuspectAnAgedHostLeaseDuringAPauseOnlyByAnOpenLongPoll(long pollEndMs, Reason expected) {
        addLongPoll(scriptStep(), A, -3000, pollEndMs)
                .injectFault(PAUSE, A, -2500, 4000)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "second", 100)
                .sendEffect(A, "first", 4010)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2100, UNDETERMINED_REPEAT",
        "4900, UNDETERMINED_REPEAT",
        "5000, UNJUSTIFIED_REPEAT",
        "1000, UNJUSTIFIED_REPEAT"
    })
    void shouldNotRuleOutThatALongPollsGrantWasAnsweredLate(long successorMs, Reason expected) {
        addLongPoll(scriptStep(), A, -100, 3000)
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", 3010)
                .assertRepeat(expected);
    }

    /** The rival that took over crashes before its effect, so the successor on record comes much later. */
    @ParameterizedTest
    @CsvSource({
        "2100, UNDETERMINED_REPEAT",
        "4900, UNDETERMINED_REPEAT",
        "5000, UNJUSTIFIED_REPEAT",
        "1000, UNJUSTIFIED_REPEAT"
    })
    void shouldSuspectALateGrantOnlyIfAnUnsentExecutionCanHaveTakenOver(long unsentMs, Reason expected) {
        addLongPoll(scriptStep(), A, -100, 3000)
                .holdAtGate(A, "first", 3010, 12_000)
                .holdAtGate(C, "unsent", unsentMs, 9000)
                .injectFault(CRASH, C, 7000, 8000)
                .sendEffect(B, "second", 9100)
                .sendEffect(A, "first", 12_010)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "6290, false, UNDETERMINED_REPEAT",
        "15000, false, UNJUSTIFIED_REPEAT",
        "15000, true, UNDETERMINED_REPEAT"
    })
    void shouldLetALateGrantEndASecondExecutionOfItsHostOnlyIfThatShowsAtOnce(
            long secondMs, boolean isSilent, Reason expected) {
        StepScript script = addLongPoll(scriptStep(), A, 3260, 6280)
                .holdAtGate(A, "first", 50, 60)
                .sendEffect(A, "first", 70)
                .partitionHost(A, SERVICES, 75, 3250)
                .holdAtGate(B, "third", 6000, 6000)
                .sendEffect(B, "third", 6010)
                .holdAtGate(A, "second", secondMs, secondMs)
                .sendEffect(A, "second", secondMs + 10);
        if (isSilent) {
            script.stallHost(A, 4500, 5500);
        }
        script.assertRepeat(expected);
    }

    /** The records of BullMQ 6.7.16, which stops renewing its second execution of a job when the first one ends. */
    @ParameterizedTest
    @CsvSource({"false, UNJUSTIFIED_REPEAT", "true, EXPLAINED_REPEAT"})
    void shouldNotSuspectALateGrantOfAnOwnerThatSucceedsItself(boolean isPaused, Reason expected) {
        StepScript script = addLongPoll(scriptStep(), A, 4300, 6280)
                .delayService(A, "poll", 3260, 4290, 1030)
                .holdAtGate(A, "first", 50, 12_100)
                .partitionHost(A, SERVICES, 75, 3250)
                .holdAtGate(B, "unsent", 3240, 6290)
                .injectFault(CRASH, B, 3242, 6630)
                .holdAtGate(A, "second", 6290, 15_460)
                .sendEffect(A, "first", 12_107)
                .holdAtGate(A, "third", 15_344, 15_344)
                .sendEffect(A, "third", 15_346)
                .sendEffect(A, "second", 15_462);
        if (isPaused) {
            script.injectFault(PAUSE, A, 12_200, 15_300);
        }
        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 1400, UNDETERMINED_REPEAT",
        "false, 1400, UNDETERMINED_REPEAT",
        "true, 1000, UNDETERMINED_REPEAT",
        "true, 900, UNJUSTIFIED_REPEAT"
    })
    void shouldNotFailAWorkflowLeaseThatWasPartlyUsedWhenItsStepBegan(
            boolean ownerSentDependency, long repeatMs, Reason expected) {
        scriptRepeat(repeatMs)
                .sendNeighbor(-1, ownerSentDependency ? A : C, 0)
                .injectFault(PAUSE, A, 11, 5000)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"-1500, EXPLAINED_REPEAT", "-1000, UNDETERMINED_REPEAT", "-100, UNJUSTIFIED_REPEAT"})
    void shouldNotRuleOutAClaimDuringAPartitionOfReplies(long partitionMs, Reason expected) {
        scriptStep()
                .partitionHost(A, SERVICES, partitionMs, 5000)
                .sendNeighbor(-1, A, 0)
                .sendEffect(B, "second", 600)
                .sendEffect(A, "first", 5010)
                .assertRepeat(expected);
    }

    @Test
    void shouldBlockARepeatWhoseOnlyLossIsAnExitThatWasRecordedLongAfterIt() {
        scriptRepeat(50).addEvent(400, new HostExited(A, 1, false)).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldCountACrashAndTheConnectionThatItClosedAsOneLoss() {
        var script = scriptStep()
                .showOutbox()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 15, 3000)
                .delayAck(A, AckOutcome.CONNECTION_CLOSED, 10, 20)
                .sendEffect(RESTARTED_A, "second", 3010);
        script.assertRepeat(EXPLAINED_REPEAT);
        script.sendEffect(RESTARTED_A, "third", 3020).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotProveTwoLossesByAStopAndItsExit() {
        var script = scriptStep()
                .showOutbox()
                .sendEffect(A, "first", 10)
                .injectFault(STOP, A, 15, 3000)
                .addEvent(30, new HostExited(A, 0, true))
                .sendEffect(RESTARTED_A, "second", 3010);
        script.assertRepeat(EXPLAINED_REPEAT);
        script.sendEffect(RESTARTED_A, "third", 3020).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2, EXPLAINED_REPEAT", "1, UNJUSTIFIED_REPEAT"})
    void shouldExplainAReleasedStepOnlyIfItsDeliveryWaitedForTheNextIncarnation(int incarnation, Reason expected) {
        scriptScenario()
                .holdAtGate(A, "first", 10, 11)
                .injectFault(STOP, A, 20, 3000)
                .holdAtGate(B, "second", 50, 50)
                .sendEffect(B, "second", 60)
                .addEvent(900, new HostExited(A, 0, true))
                .sendEffect(new Sender(A.host(), incarnation), "first", incarnation == 1 ? 800 : 3010)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotTakeTheClosedServerOfADrainingHostForAProvenStall() {
        scriptScenario()
                .holdAtGate(A, "first", 10, 3000)
                .injectFault(STOP, A, 20, 9000)
                .holdAtGate(B, "second", 2100, 2100)
                .sendEffect(B, "second", 2110)
                .sendEffect(A, "first", 3010)
                .stallHost(A, -100, 3020)
                .addEvent(3020, new HostExited(A, 0, true))
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"3400, AVOIDABLE_REPEAT", "5000, UNDETERMINED_REPEAT"})
    void shouldNotTakeARerunLongAfterCompletionForADisplacedOwner(long rerunMs, Reason expected) {
        scriptStep()
                .crashServices(5, 3000)
                .sendEffect(A, "first", 3010)
                .completeWorkflow(3100)
                .sendEffect(B, "second", rerunMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"3500, EXPLAINED_REPEAT", "3501, UNDETERMINED_REPEAT"})
    void shouldExpectADisplacedOwnerWithinTheStallThresholdOfItsRelease(long sendMs, Reason expected) {
        scriptStep()
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(A, "first", sendMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldAssumeASlowOutboxOnlyIfTheRunShowsOne(boolean showsOutbox, Reason expected) {
        (showsOutbox ? scriptStep().showOutbox() : scriptStep())
                .sendNeighbor(-1, A, 0)
                .injectFault(CRASH, A, 20, 3000)
                .addEvent(2900, new HostStarting(RESTARTED_A))
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(RESTARTED_A, "first", 6000)
                .assertRepeat(expected);
    }

    /** A load moves a workflow from its planned host to a faster agent. */
    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldCreditAFirstStepAfterCompletionOnlyToTheHostThatGotTheSubmission(
            boolean gotSubmission, Reason expected) {
        StepScript second = scriptStep();
        History history = second.history;
        PlannedWorkflow workflow = history.plan.getWorkflowOfStep(second.step);
        Sender planned = new Sender(workflow.host(), 1);
        Sender restarted = new Sender(workflow.host(), 2);
        Sender other = planned.equals(B) ? C : B;
        history.removeEvents(WorkflowSubmitted.class, event -> event.workflow() == workflow.index());
        second.sendEffect(other, "first", 2150);
        new StepScript(history, workflow.firstStep())
                .addEvent(0, new WorkflowSubmitted(workflow.index(), (gotSubmission ? planned : other).host()))
                .showOutbox()
                .injectFault(CRASH, planned, 20, 3000)
                .addEvent(2900, new HostStarting(restarted))
                .sendEffect(other, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(restarted, "first", 6000)
                .assertRepeat(expected);
    }

    /** The links of these histories show no workflow ids. */
    @ParameterizedTest
    @CsvSource({"true, EXPLAINED_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldCreditAnEffectAfterCompletionOnlyToAProcessThatHadTheWorkflow(boolean sentDependency, Reason expected) {
        scriptStep()
                .showOutbox()
                .sendNeighbor(-1, sentDependency ? A : B, 0)
                .injectFault(CRASH, A, 20, 3000)
                .addEvent(2900, new HostStarting(RESTARTED_A))
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(RESTARTED_A, "first", 6000)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotAssumeASlowOutboxForAStoppedHostThatSentTheStep() {
        scriptStep()
                .showOutbox()
                .sendNeighbor(-1, A, 0)
                .injectFault(STOP, A, 5, 300)
                .sendEffect(A, "first", 10)
                .addEvent(100, new HostExited(A, 0, true))
                .addEvent(300, new HostReady(RESTARTED_A))
                .completeWorkflow(500)
                .sendEffect(RESTARTED_A, "second", 2100)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2900, REPEAT_DURING_LAB_NOISE", "3100, UNJUSTIFIED_REPEAT"})
    void shouldNotFailAnAttemptThatAPartitionAndThenAStallHeld(long stallStartMs, Reason expected) {
        scriptScenario()
                .partitionHost(A, WITNESS, 5, 3000)
                .holdAtGate(A, "first", 10, 10)
                .holdAtGate(A, "second", 1100, 1100)
                .addEvent(
                        7000,
                        new AgentStalled(Duration.ofMillis(7000 - stallStartMs).toNanos()))
                .sendEffect(A, "first", 7000)
                .sendEffect(A, "second", 7000)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotExcuseALateStartByTheGateHoldOfAnotherExecution() {
        scriptScenario(Duration.ofSeconds(2))
                .holdAtGate(A, "unsent", 10, 9000)
                .holdAtGate(B, "second", 2100, 2100)
                .sendEffect(B, "second", 2110)
                .completeWorkflow(2200)
                .holdAtGate(A, "third", 5000, 5000)
                .sendEffect(A, "third", 5010)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, EXPLAINED_REPEAT", "2400, UNDETERMINED_REPEAT"})
    void shouldTimeTheLeaseOfAJoinFromItsLastDependency(long lastDependencyMs, Reason expected) {
        var history = History.create(
                Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT, Capability.PARALLEL_BRANCHES));
        int join = history.plan.getWorkflows().stream()
                        .filter(workflow -> workflow.branched() && workflow.group() == 0)
                        .findFirst()
                        .orElseThrow()
                        .firstStep()
                + 3;
        new StepScript(history, join)
                .sendNeighbor(-1, C, lastDependencyMs)
                .sendEffect(A, "first", 2410)
                .partitionHost(A, SERVICES, 2420, 9000)
                .sendEffect(B, "second", 3500)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"-200, true", "-900, false"})
    void shouldCountTheRepliesThatALostReplyDiscardsAfterItsFirst(long landingMs, boolean isAllowed) {
        scriptAtMostOnce()
                .injectFault(LOST_REPLY, A, landingMs, 3000)
                .abandonStep(2500)
                .assertReasons(NO_LOST_EFFECT, isAllowed ? new Reason[0] : new Reason[] {LOST_EFFECT});
    }

    @ParameterizedTest
    @CsvSource({"-100, true", "1500, false"})
    void shouldAllowAClaimFromTheRestartOfTheServices(long restartMs, boolean isAllowed) {
        scriptAtMostOnce()
                .crashServices(-3000, 2000)
                .addEvent(restartMs, new ServiceStarting("store"))
                .addEvent(3000, new HostReady(RESTARTED_A))
                .holdAtGate(A, "first", 5, 6)
                .injectFault(CRASH, A, 10, 3000)
                .addEvent(20, new HostExited(A, 137, true))
                .abandonStep(2500)
                .assertReasons(NO_LOST_EFFECT, isAllowed ? new Reason[0] : new Reason[] {LOST_EFFECT});
    }

    @ParameterizedTest
    @CsvSource({"2600, UNDETERMINED_LOSS", "5, LOST_EFFECT"})
    void shouldNotTakeABodyThatBeganAfterTheAbandonmentForItsClaimant(long entryMs, Reason expected) {
        scriptAtMostOnce()
                .injectFault(CRASH, B, 10, 3000)
                .abandonStep(2500)
                .holdAtGate(A, "first", entryMs, entryMs + 1)
                .assertReasons(NO_LOST_EFFECT, expected);
    }
}
