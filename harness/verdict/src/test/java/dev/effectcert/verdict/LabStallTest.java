package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Requirement.BOUNDED_REDELIVERY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.ReadingPaused;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskDelayed;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.SchedulingDelayed;
import dev.effectcert.evidence.event.RunEvent.StartFailed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stall of the lab's disk and a backlog in the gateway are the lab's noise. */
class LabStallTest {
    @Test
    void shouldChargeALateResendToTheDiskThatDelayedTheService() {
        var script = History.create()
                .scriptLoadStep()
                .sendEffect(A, "first", 0, 9000)
                .completeWorkflow(100)
                .delayService(A, "commit", 200, 8900, 8700);
        script.assertReasons(BOUNDED_REDELIVERY, Reason.HORIZON_EXCEEDED);
        script.addEvent(8900, new DiskStalled(MILLISECONDS.toNanos(8800)))
                .assertReasons(BOUNDED_REDELIVERY, Reason.HARNESS_STALLED);
    }

    @Test
    void shouldChargeALateResendToTheAgentWhoseStallMadeTheHostLookSilent() {
        History.create()
                .scriptLoadStep()
                .sendEffect(A, "first", 0, 9000)
                .completeWorkflow(100)
                .stallHost(A, 200, 8900)
                .stallAgent(200, 8900)
                .assertReasons(BOUNDED_REDELIVERY, Reason.HARNESS_STALLED);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 2000, REPEAT_DURING_LAB_NOISE",
        "true, 9000, UNDETERMINED_REPEAT",
        "false, 2000, UNJUSTIFIED_REPEAT"
    })
    void shouldChargeADoubtToASlowDiskOnlyIfItOverlapsTheWait(boolean hasWait, long delayEndMs, Reason expected) {
        var script = RepeatScripts.scriptRepeat(3000)
                .addEvent(delayEndMs, new DiskDelayed(MILLISECONDS.toNanos(1800), MILLISECONDS.toNanos(800)));
        if (hasWait) {
            script.delayService(A, "commit", 200, 2900, 900);
        }

        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "3000, , UNDETERMINED_REPEAT",
        "3000, 2000, REPEAT_DURING_LAB_NOISE",
        "11, , UNJUSTIFIED_REPEAT",
        "11, 2000, UNJUSTIFIED_REPEAT"
    })
    void shouldChargeADoubtToTheLabIfItStarvedTheHostButExcuseNothing(long repeatMs, Long starvedMs, Reason expected) {
        RepeatScripts.scriptRepeat(repeatMs)
                .addEvent(
                        2900,
                        new HostStalled(
                                A,
                                MILLISECONDS.toNanos(2880),
                                starvedMs == null ? null : MILLISECONDS.toNanos(starvedMs)))
                .assertRepeat(expected);
    }

    @Test
    void shouldBlameAHostThatHungWhileOnlyOthersWereStarved() {
        RepeatScripts.scriptRepeat(3000)
                .stallHost(A, 20, 2900)
                .addEvent(2900, new HostStalled(History.C, MILLISECONDS.toNanos(2880), MILLISECONDS.toNanos(2000)))
                .addEvent(2000, new SchedulingDelayed(MILLISECONDS.toNanos(2000), MILLISECONDS.toNanos(1900)))
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 2000, 1500, REPEAT_DURING_LAB_NOISE",
        "true, 2000, 300, UNDETERMINED_REPEAT",
        "true, 9000, 1500, UNDETERMINED_REPEAT",
        "false, 2000, 1500, UNJUSTIFIED_REPEAT"
    })
    void shouldChargeAWaitForAServiceToTheLabOnlyWhileItsProcessorsWereOverloaded(
            boolean hasWait, long delayEndMs, long delayMs, Reason expected) {
        var script = RepeatScripts.scriptRepeat(3000)
                .addEvent(delayEndMs, new SchedulingDelayed(MILLISECONDS.toNanos(2000), MILLISECONDS.toNanos(delayMs)));
        if (hasWait) {
            script.delayService(A, "commit", 200, 2900, 900);
        }

        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({", HORIZON_EXCEEDED", "8000000000, HARNESS_STALLED"})
    void shouldChargeALateResendToTheLabIfItStarvedTheHost(Long starvedNs, Reason expected) {
        History.create()
                .scriptLoadStep()
                .sendEffect(A, "first", 0, 9000)
                .completeWorkflow(100)
                .addEvent(8900, new HostStalled(A, MILLISECONDS.toNanos(8700), starvedNs))
                .assertReasons(BOUNDED_REDELIVERY, expected);
    }

    @Test
    void shouldNotFailARepeatAfterAStallOfTheDisk() {
        var script = RepeatScripts.scriptRepeat(3000);
        script.assertRepeat(Reason.UNJUSTIFIED_REPEAT);
        script.addEvent(2900, new DiskStalled(MILLISECONDS.toNanos(2880))).assertRepeat(Reason.REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldStillFailAConcurrentDuplicateDuringAStallOfTheDisk() {
        RepeatScripts.scriptRepeat(11)
                .addEvent(2900, new DiskStalled(MILLISECONDS.toNanos(2890)))
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldKeepASlowStoreAsAFactDuringAStallOfTheDisk() {
        RepeatScripts.scriptRepeat(3000)
                .profileRequests(List.of("renew"), List.of())
                .delayService(A, "renew", 20, 3100, 3080)
                .addEvent(3100, new DiskStalled(MILLISECONDS.toNanos(3080)))
                .assertRepeat(Reason.EXPLAINED_REPEAT);
    }

    @Test
    void shouldChargeAnUnfinishedWorkflowToALongStallOfTheDisk() {
        var script = History.create().scriptLoadStep().addEvent(30_000, new DiskStalled(MILLISECONDS.toNanos(30_000)));
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        script.history.removeEvents(WorkflowCompleted.class, event -> event.workflow() == workflow);

        assertThat(script.history.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    @ParameterizedTest
    @CsvSource({
        "1, false, 3000, HARNESS_STALLED",
        "1, false, 900, ENGINE_NOT_STARTED",
        "0, false, 3000, ENGINE_NOT_STARTED",
        "0, true, 3000, HARNESS_STALLED"
    })
    void shouldChargeAFailedStartToAShortStallThatOverlapsIt(int agent, boolean isDisk, int endMs, Reason expected) {
        long stallNs = MILLISECONDS.toNanos(600);
        History history = History.create()
                .addEvents(endMs, agent, isDisk ? new DiskStalled(stallNs) : new AgentStalled(stallNs))
                .addEvents(
                        7000,
                        1,
                        new StartFailed(MILLISECONDS.toNanos(6000)),
                        new PhaseAbandoned(Phase.HOSTS, "host-4 was not ready"));

        assertThat(history.judgeReasons()).containsEntry(Requirement.EVIDENCE_COMPLETE, expected);
    }

    @Test
    void shouldNotFailTheRerunOfAnAttemptThatWaitedUnreadOnItsConnection() {
        var script = RepeatScripts.scriptStep().sendEffect(A, "first", 1200).sendEffect(A, "second", 1300);
        script.addEvent(1199, new ReadingPaused(B, MILLISECONDS.toNanos(1190))).assertRepeat(Reason.UNJUSTIFIED_REPEAT);
        script.addEvent(1199, new ReadingPaused(A, MILLISECONDS.toNanos(1190)))
                .assertRepeat(Reason.REPEAT_DURING_LAB_NOISE);
    }
}
