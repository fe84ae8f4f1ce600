package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.TaskScript.startSingle;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.timeline.CellTraits;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Task 1 is the first attempt at the main deployment. Its agents record clock markers from 0 to 20 s. */
class MainTaskTest {
    private static final int FIRST_TASK = 1;

    private TaskScript run;
    private History first;

    @Test
    void shouldNeverPassWithoutASealedMainTask() {
        run = new TaskScript(Guarantee.EXACTLY_ONCE);
        assertThat(run.judgeRun().outcome()).as("without any task").isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        run.addMain();
        run.loseTask(FIRST_TASK, History.SEAL_MS);
        assertThat(evaluateFirst()).isEqualTo(ItemResult.INCONCLUSIVE);
        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        assertVerdictWithSecondTask(Outcome.PASS, 0);
    }

    @Test
    void shouldKeepTheViolationOfACellIfTheMainTaskIsLost() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        run.loseTask(FIRST_TASK, 1000);
        startSingle(run.addCell()).sendEffect(B, "second").endExperiment();

        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.FAIL);
    }

    @Test
    void shouldKeepAViolationThatNoRecordCouldRefute() {
        startRun(Guarantee.EXACTLY_ONCE);
        first.scriptLoadStep().sendEffect(A, "first", 100).sendEffect(B, "second", 200);
        run.loseTask(FIRST_TASK, 200);

        assertThat(evaluateFirst()).isEqualTo(ItemResult.VIOLATED);
        assertThat(assertVerdictWithSecondTask(Outcome.FAIL, 0)
                        .getResult(Requirement.SINGLE_EFFECT)
                        .findings())
                .singleElement()
                .returns(FIRST_TASK, Finding::task);
    }

    /** A watermark trails its record by 1 s. No host sends anything after the repeat. */
    @ParameterizedTest
    @CsvSource({"2000, 2000, FAIL, 0", "1900, 10000, RUNNER_BLOCKED, 1", "10000, 500, RUNNER_BLOCKED, 1"})
    void shouldCountAnUnjustifiedRepeatOnlyIfEveryWatermarkHasPassedIt(
            long ownEndMs, long otherEndMs, Outcome expected, int expectedUndecidedCount) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        first.scriptLoadStep().sendEffect(A, "first", 100).sendEffect(B, "second", 200);
        loseFirst(ownEndMs, otherEndMs);

        assertThat(run.judgeRun().outcome()).isEqualTo(expected);
        assertThat(evaluateFirst()).isEqualTo(expected == Outcome.FAIL ? ItemResult.VIOLATED : ItemResult.BLOCKED);
        assertVerdictWithSecondTask(expected, expectedUndecidedCount);
    }

    @Test
    void shouldJudgeARepeatByTheEarliestRecordsThatProveIt() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        first.scriptLoadStep()
                .sendEffect(A, "first", 100)
                .sendEffect(B, "second", 200)
                .sendEffect(A, "third", 19_900);
        run.loseTask(FIRST_TASK, 20_000);

        assertThat(assertVerdictWithSecondTask(Outcome.FAIL, 0)
                        .getResult(Requirement.SINGLE_EFFECT)
                        .findings())
                .singleElement()
                .satisfies(finding -> assertThat(finding.message()).contains("2 distinct"));
    }

    @Test
    void shouldFailARedeliveryThatOutlastsItsTask() {
        startRun(Guarantee.EXACTLY_ONCE);
        first.scriptLoadStep()
                .completeWorkflow(100)
                .sendEffect(
                        A,
                        "first",
                        LongStream.rangeClosed(0, 40).map(index -> index * 500).toArray());
        run.loseTask(FIRST_TASK, 20_000);

        assertThat(assertVerdictWithSecondTask(Outcome.FAIL, 0)
                        .getResult(Requirement.BOUNDED_REDELIVERY)
                        .reason())
                .isEqualTo(Reason.ENDLESS_REDELIVERY);
    }

    /** The horizon is 5 s. A longer silence shows that the quiet window of the next attempt is too short. */
    @ParameterizedTest
    @CsvSource({"20000, BLOCKED", "9500, PASS"})
    void shouldKeepALateResendOnceItIsFinal(long lossMs, Outcome expected) {
        startRun(Guarantee.EXACTLY_ONCE);
        first.scriptLoadStep().completeWorkflow(100).sendEffect(A, "first", 10, 9000);
        run.loseTask(FIRST_TASK, lossMs);

        assertVerdictWithSecondTask(expected, 0);
    }

    /** The restarted host recovers its step at 17 s, after its deadline. */
    @ParameterizedTest
    @CsvSource({"20000, false, BLOCKED", "17500, false, INCONCLUSIVE", "20000, true, INCONCLUSIVE"})
    void shouldKeepAContradictionOfTheManifestOnceItIsFinal(long lossMs, boolean hasLongStall, ItemResult expected) {
        StepScript script = MistakeScripts.recoverCrashedStep(History.RESTARTED_A, 17_000);
        if (hasLongStall) {
            script.stallAgent(1000, 16_000);
        }
        FencedEvidence task = new FencedEvidence(
                script.history.addWatermarks().toEvidence(), record -> History.getTimeMs(record) <= lossMs);

        assertThat(Judge.judgeTask(task, CellTraits.NONE).evaluateItem(WorkIds.MAIN))
                .isEqualTo(expected);
    }

    /** An outbox has 13 s. */
    @ParameterizedTest
    @CsvSource({"LOSS, 10000, PASS", "LOSS, 20000, FAIL", "ABORT, 20000, FAIL", "LIMIT, 20000, FAIL"})
    void shouldKeepALostEffect(TaskEnding ending, long endMs, Outcome expected) {
        startRun(Guarantee.EXACTLY_ONCE);
        first.scriptLoadStep().completeWorkflow(100);
        run.replaceEvidence(
                FIRST_TASK,
                ending.endTask(
                        first.toEvidence(),
                        first.listRecords().stream()
                                .filter(record -> History.getTimeMs(record) <= endMs)
                                .toList()));

        assertVerdictWithSecondTask(expected, 0);
    }

    /** Agent 1 is lost at 1 s, and the hosts of agent 0 take its step over. */
    @ParameterizedTest
    @CsvSource({"60000, 1, PASS, 0", "60000, 2, RUNNER_BLOCKED, 1", "500, 1, RUNNER_BLOCKED, 1"})
    void shouldLetTheLossOfAnAgentExplainOneRepeatOfAnUnsettledStep(
            long completionMs, int repeatCount, Outcome expected, int expectedUndecidedCount) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        StepScript step = first.scriptLoadStep()
                .completeWorkflow(completionMs)
                .sendEffect(History.REMOTE, "first", 100)
                .sendEffect(A, "second", 3000);
        if (repeatCount > 1) {
            step.sendEffect(B, "third", 6000);
        }
        loseFirst(10_000, 1000);

        assertVerdictWithSecondTask(expected, expectedUndecidedCount);
    }

    /** Agent 0 may only have been cut off from the witnesses, while its services went on. */
    @Test
    void shouldNotLetTheLossOfTheServicesAgentExplainARepeatOnAnother() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        first.scriptLoadStep().sendEffect(History.REMOTE, "first", 3000).sendEffect(History.REMOTE, "second", 3100);
        loseFirst(1000, 10_000);

        assertVerdictWithSecondTask(Outcome.RUNNER_BLOCKED, 1);
    }

    /** The lease is 2 s. */
    @ParameterizedTest
    @CsvSource({"true, SETTLED, PASS", "false, BLOCKED, RUNNER_BLOCKED"})
    void shouldLetOnlyAFreezeOfTheWholeAgentExplainARepeat(
            boolean isFrozen, ItemResult expectedResult, Outcome expected) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        first.scriptLoadStep().sendEffect(A, "first", 100).stallAgent(110, 4200).sendEffect(B, "second", 4300);
        if (isFrozen) {
            first.removeEvents(
                    ClockMarker.class,
                    marker -> marker.agentNs() > History.readClockNs(0, 0)
                            && marker.agentNs() < History.readClockNs(0, 4200));
        }

        assertThat(evaluateFirst()).isEqualTo(expectedResult);
        assertThat(run.judgeRun().outcome()).isEqualTo(expected);
        assertVerdictWithSecondTask(expected, 0);
    }

    /** The first stall is too short for a pause. The second delays an ack, so the repeat's delivery is retried. */
    @Test
    void shouldKeepARepeatThatPrecededThePause() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        first.scriptLoadStep()
                .sendEffect(A, "first", 100)
                .stallAgent(110, 2000)
                .sendEffect(B, "second", 2100, 6500)
                .stallAgent(2200, 6400);
        first.removeEvents(
                ClockMarker.class,
                marker -> marker.agentNs() > History.readClockNs(0, 2200)
                        && marker.agentNs() < History.readClockNs(0, 6400));

        assertThat(evaluateFirst()).isEqualTo(ItemResult.BLOCKED);
        assertVerdictWithSecondTask(Outcome.RUNNER_BLOCKED, 0);
    }

    @ParameterizedTest
    @CsvSource({"true, INCONCLUSIVE, RUNNER_BLOCKED", "false, SETTLED, BLOCKED"})
    void shouldRepeatATaskThatBlocksOnlyIfTheHarnessStalled(
            boolean hasStall, ItemResult expectedResult, Outcome expected) {
        startRun(Guarantee.EXACTLY_ONCE);
        first.removeEvents(WorkflowCompleted.class, event -> event.workflow() == 0);
        // The stall of a lost cell changes nothing.
        run.addCell().advanceTo(30_000).addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(30_000)));
        run.loseTask(2, 40_000);
        if (hasStall) {
            first.addEvents(30_000, 0, new AgentStalled(MILLISECONDS.toNanos(30_000)));
        }

        assertThat(evaluateFirst()).isEqualTo(expectedResult);
        assertThat(run.judgeRun().outcome()).isEqualTo(expected);
    }

    @Test
    void shouldSayWhyEachMainTaskWasRepeated() {
        startRun(Guarantee.EXACTLY_ONCE);
        first.removeEvents(WorkflowCompleted.class, event -> event.workflow() == 0);
        first.addEvents(30_000, 0, new AgentStalled(MILLISECONDS.toNanos(30_000)));
        run.addMain();
        run.loseTask(2, 1000);
        run.addMain();

        assertThat(run.judgeTask(FIRST_TASK).findDiscardCause()).contains("Agent 0 stalled for at least 30000 ms.");
        assertThat(run.judgeTask(3).findDiscardCause()).isEmpty();
        assertThat(run.judgeRun().coverage().tasks().discardedTasks())
                .extracting(Coverage.DiscardedTask::formatDescription)
                .satisfiesExactly(
                        text -> assertThat(text)
                                .isEqualTo("Task 1 (the main deployment): Agent 0 stalled for at least 30000 ms."),
                        text -> assertThat(text)
                                .startsWith("Task 2 (the main deployment): Its records end without a seal"));
    }

    /** Agent 0 runs the services, without which no host starts. */
    @ParameterizedTest
    @CsvSource({"5000, BLOCKED, BLOCKED", "1000, INCONCLUSIVE, RUNNER_BLOCKED"})
    void shouldBlameTheEngineForAFailedStartOnlyIfEveryMemberOutlivedIt(
            long servicesEndMs, ItemResult expectedResult, Outcome expected) {
        startRun(Guarantee.EXACTLY_ONCE);
        first.addEvents(2500, 1, new PhaseAbandoned(Phase.HOSTS, "host-4 was not ready"));
        loseFirst(servicesEndMs, 2500);

        assertThat(evaluateFirst()).isEqualTo(expectedResult);
        assertThat(run.judgeTask(FIRST_TASK).hasEngineFailed()).isEqualTo(expected == Outcome.BLOCKED);
        assertThat(run.judgeRun().outcome()).isEqualTo(expected);
    }

    @Test
    void shouldNotPassIfAReplacedTaskMayLackAnAcknowledgedRecord() {
        startRun(Guarantee.EXACTLY_ONCE);
        first.removeStream(new StreamId(1, 0, 0));
        run.loseTask(FIRST_TASK, 1000);

        assertVerdictWithSecondTask(Outcome.RUNNER_BLOCKED, 0);
    }

    private void startRun(Guarantee guarantee) {
        run = new TaskScript(guarantee).addPassingCell();
        first = run.addMain();
    }

    private void loseFirst(long firstAgentEndMs, long secondAgentEndMs) {
        run.loseTask(
                FIRST_TASK,
                record -> History.getTimeMs(record) <= (record.id().agent() == 0 ? firstAgentEndMs : secondAgentEndMs));
    }

    private ItemResult evaluateFirst() {
        return run.judgeTask(FIRST_TASK).evaluateItem(WorkIds.MAIN);
    }

    private Verdict assertVerdictWithSecondTask(Outcome expected, int expectedUndecidedCount) {
        run.addMain();
        Verdict verdict = run.judgeRun();
        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(expected);
        assertThat(verdict.coverage().tasks().undecidedFindings()).hasSize(expectedUndecidedCount);
        return verdict;
    }
}
