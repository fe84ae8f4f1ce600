package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.TaskScript.SINGLE;
import static dev.effectcert.verdict.TaskScript.startSingle;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.SchedulingDelayed;
import dev.effectcert.evidence.event.RunEvent.Watermark;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.experiment.JudgedCell;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.task.JudgedTask;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Task 1 is a cell that seals. */
class SealedCellTest {
    private static final CellStopped STOP = new CellStopped("host 0 was not ready within its startTimeout");

    private TaskScript run = new TaskScript(Guarantee.EFFECTIVELY_ONCE);

    @BeforeEach
    void addMain() {
        run.addMain();
    }

    @Test
    void shouldGiveTheSameVerdictFromTasksThatWereJudgedEarlier() {
        startSingle(run.addPassingCell().addCell()).sendEffect(B, "second").endExperiment();
        List<JudgedTask> judged = List.of(run.judgeTask(0), run.judgeTask(1), run.judgeTask(2));

        Verdict verdict = Judge.combineTasks(
                        run, task -> Optional.of(judged.get(task.getRun().findTaskNumber())))
                .verdict();

        assertThat(verdict).isEqualTo(run.judgeRun()).isEqualTo(Verdict.decodeJson(verdict.encodeJson()));
        assertThat(verdict.outcome()).isEqualTo(Outcome.FAIL);
        assertThat(List.of(run.evaluateSingle(1), run.evaluateSingle(2)))
                .containsExactly(ItemResult.SETTLED, ItemResult.VIOLATED);
    }

    @Test
    void shouldListASingleFailureOfAProcessAndBlockOnTheSecond() {
        startSingle(run.addCell()).addEvents(STOP);
        assertThat(run.evaluateSingle(1)).isEqualTo(ItemResult.PROCESS_FAILED);
        assertThat(run.judgeRun().outcome()).as("without a repetition").isEqualTo(Outcome.BLOCKED);

        Verdict verdict = run.addPassingCell().judgeRun();
        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
        assertThat(verdict.coverage().tasks().processFailures())
                .singleElement()
                .returns(SINGLE.computeId(), Finding::experiment);
        assertThat(verdict.coverage().tasks().discardedTasks())
                .singleElement()
                .matches(task -> task.formatDescription().matches("Task 1 \\(a cell\\): .*A process failed.*"));

        startSingle(run.addCell()).addEvents(STOP);
        assertThat(run.judgeRun().getResult(Requirement.BOUNDED_REDELIVERY).reason())
                .isEqualTo(Reason.PROCESS_FAILED);
    }

    @Test
    void shouldKeepTheViolationOfAStoppedCell() {
        startSingle(run.addCell()).sendEffect(B, "second").endExperiment().addEvents(STOP);

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(Outcome.FAIL);
    }

    /** A hold is recorded at its release, and a stopped cell releases none. */
    @ParameterizedTest
    @CsvSource({"true, BLOCKED, PASS", "false, FAIL, FAIL"})
    void shouldLetAHoldThatTheStopInterruptedExplainARepeat(
            boolean hasHold, Outcome expectedAlone, Outcome expectedAfterRepetition) {
        CellScript cell = startSingle(run.addCell());
        if (hasHold) {
            cell.addEvents(new MessageHoldStarted(A, "renew", true, false));
        }
        cell.advanceTime(2500).sendEffect(B, "second").addEvents(STOP);

        assertThat(run.judgeRun().outcome()).isEqualTo(expectedAlone);
        Verdict verdict = run.addPassingCell().judgeRun();
        assertThat(verdict.outcome()).isEqualTo(expectedAfterRepetition);
        assertThat(verdict.coverage().tasks().undecidedFindings()).isEmpty();
    }

    @Test
    void shouldKeepARepeatThatPrecededAnInterruptedHold() {
        startSingle(run.addCell())
                .sendEffect(B, "second")
                .addEvents(new MessageHoldStarted(A, "renew", true, false))
                .addEvents(STOP);

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(Outcome.FAIL);
    }

    /** The stop kills the processes one after another, and records no exit. */
    @ParameterizedTest
    @CsvSource({"EFFECTIVELY_ONCE, PASS", "EXACTLY_ONCE, FAIL"})
    void shouldCountARepeatAfterTheStopOnlyIfNoLossCouldExcuseIt(Guarantee guarantee, Outcome expected) {
        run = new TaskScript(guarantee);
        run.addMain();
        startSingle(run.addCell()).addEvents(STOP).sendEffect(B, "second");

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(expected);
    }

    /** An outbox has 13 s. */
    @ParameterizedTest
    @CsvSource({"1000, PASS", "14000, FAIL"})
    void shouldCountAMissingEffectOfAStoppedCellOnceAnOutboxWouldHaveSentIt(long ageMs, Outcome expected) {
        run.addCell()
                .startExperiment(SINGLE)
                .submitAgain(0)
                .endExperiment()
                .advanceTime(ageMs)
                .addEvents(STOP);

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(expected);
    }

    @Test
    void shouldRepeatTheEarlierExperimentsOfAStoppedCell() {
        Experiment later = CellScript.createExperiment(ActionKind.CRASH_HOST);
        startSingle(run.addCell()).endExperiment().startExperiment(later).addEvents(STOP);

        assertThat(run.evaluateSingle(1)).isEqualTo(ItemResult.INCONCLUSIVE);
        assertThat(run.judgeTask(1).evaluateItem(WorkIds.forExperiment(later))).isEqualTo(ItemResult.PROCESS_FAILED);
        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);
    }

    @ParameterizedTest
    @CsvSource({"2000, INCONCLUSIVE, RUNNER_BLOCKED, PASS", "100, BLOCKED, BLOCKED, BLOCKED"})
    void shouldRepeatALateRecoveryOnlyIfSchedulingDelaysCoverIt(
            long delayMs, ItemResult expectedResult, Outcome expectedAlone, Outcome expectedAfterRepetition) {
        startSingle(run.addCell())
                .advanceTime(15_500)
                .addAgentEvents(new SchedulingDelayed(4_000_000_000L, delayMs * 1_000_000))
                .sendEffect(B, "first")
                .endExperiment();

        assertThat(run.evaluateSingle(1)).isEqualTo(expectedResult);
        assertThat(judgeBeforeWindow(1).isDisturbedBeforeWindow()).isEqualTo(expectedResult == ItemResult.INCONCLUSIVE);
        assertThat(run.judgeRun().outcome()).isEqualTo(expectedAlone);
        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(expectedAfterRepetition);
    }

    @Test
    void shouldNotTakeTheMissingWindowOfARunningCellForADisturbance() {
        run.addPassingCell();

        assertThat(judgeBeforeWindow(1).isDisturbedBeforeWindow()).isFalse();
    }

    private JudgedCell judgeBeforeWindow(int task) {
        EvidenceSource source = run.listTasks().get(task);
        List<EvidenceRecord> records = CellEvidence.readCells(source).getFirst().getRecords().stream()
                .takeWhile(record -> !record.event().equals(new PhaseStarted(Phase.QUIET)))
                .toList();
        return JudgedCell.judgeRunningCell(
                CellEvidence.createForRunningCell(source.getRun(), source.getPlan(), records));
    }

    @Test
    void shouldRepeatAnAttemptThatAStallOfTheDiskTouched() {
        startSingle(run.addCell()).addAgentEvents(new DiskStalled(600_000_000)).endExperiment();

        assertThat(run.evaluateSingle(1)).isEqualTo(ItemResult.INCONCLUSIVE);
        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldRepeatACellWithoutAFullQuietWindow() {
        startSingle(run.addCell())
                .endExperiment()
                .advanceTo(run.getTask(1).getClosingMs() - 1000)
                .submitWorkflow()
                .sendEffect(A, "first")
                .completeWorkflow();
        run.getTask(1).removeEvents(InCell.class, envelope -> envelope.event() instanceof HostReady);
        assertThat(run.evaluateSingle(1)).isEqualTo(ItemResult.INCONCLUSIVE);
        assertThat(run.judgeRun().getResult(Requirement.BOUNDED_REDELIVERY).reason())
                .isEqualTo(Reason.QUIET_NOT_OBSERVED);

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldBlameTheEngineIfOnlyOneCellOverrunsItsDrainDeadline() {
        startSingle(run.addCell())
                .endExperiment()
                .advanceTime(History.QUIET_MS + 16_000)
                .submitWorkflow()
                .sendEffect(A, "first")
                .completeWorkflow();
        run.getTask(1).addEvents(History.QUIET_MS + 17_000, 0, new DrainDeadlinePassed());

        assertThat(run.addPassingCell()
                        .judgeRun()
                        .getResult(Requirement.BOUNDED_REDELIVERY)
                        .reason())
                .isEqualTo(Reason.NEVER_QUIET);
    }

    @Test
    void shouldLeaveTheRetryOfAMissToItsDeployment() {
        CellScript cell = run.addCell();
        for (int attempt = 0; attempt < 2; attempt++) {
            cell.startExperiment(SINGLE).sendEffect(A, "first").endExperiment();
        }
        assertThat(run.evaluateSingle(1)).isEqualTo(ItemResult.MISSED);
        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);

        startSingle(cell)
                .addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(900)))
                .endExperiment();
        assertThat(run.evaluateSingle(1)).isEqualTo(ItemResult.INCONCLUSIVE);
    }

    @Test
    void shouldCountAStallThatSeveralTasksRecordOnce() {
        run.addPassingCell().addPassingCell();
        for (int task = 0; task < 3; task++) {
            run.getTask(task).addEvents(30_000, 0, new AgentStalled(MILLISECONDS.toNanos(900)));
        }

        assertThat(run.judgeRun().labStalls()).isEqualTo(new Verdict.LabStalls(1, 900, 900));
    }

    @Test
    void shouldBlockEveryRowIfACellExceedsALimit() {
        startSingle(run.addCell()).addAgentEvents(new LimitExceeded("memory", "9 GiB"));
        run.loseTask(1, 5000);

        assertThat(run.judgeTask(1).hasEngineFailed()).isTrue();
        assertThat(run.judgeRun())
                .returns(Outcome.BLOCKED, Verdict::outcome)
                .returns(
                        Reason.LIMIT_EXCEEDED,
                        verdict -> verdict.getResult(Requirement.SINGLE_EFFECT).reason());
    }

    /** The lease is 2 s. An agent that recorded anything during its stall may have forwarded a renewal too. */
    @ParameterizedTest
    @CsvSource({"4100, false, PASS", "4100, true, RUNNER_BLOCKED", "1900, false, RUNNER_BLOCKED"})
    void shouldLetAFreezeOfItsAgentExplainARepeatIfItEndedTheLease(long stallMs, boolean hasRecords, Outcome expected) {
        CellScript cell = startSingle(addCellWithoutMarkers());
        for (int part = 0; part < 4; part++) {
            cell.advanceTime(stallMs / 4);
            if (hasRecords) {
                cell.addAgentEvents(new Watermark(0));
            }
        }
        cell.addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(stallMs)))
                .sendEffect(B, "second")
                .endExperiment();

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"EXACTLY_ONCE, 1, FAIL", "EFFECTIVELY_ONCE, 2, RUNNER_BLOCKED"})
    void shouldKeepRepeatsThatAPauseDoesNotPermit(Guarantee guarantee, int repeatCount, Outcome expected) {
        run = new TaskScript(guarantee);
        run.addMain();
        CellScript cell = startSingle(addCellWithoutMarkers())
                .advanceTime(4100)
                .addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(4100)));
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            cell.sendEffect(B, "repeat" + repeat);
        }
        cell.endExperiment();

        assertThat(run.addPassingCell().judgeRun().outcome()).isEqualTo(expected);
    }

    @Test
    void shouldNotLetAFreezeExplainARepeatOfACompleteWorkflow() {
        startSingle(addCellWithoutMarkers())
                .endExperiment()
                .advanceTime(4150)
                .addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(4100)))
                .sendEffect(B, "second");

        assertThat(run.judgeRun().getResult(Requirement.SINGLE_EFFECT).reason()).isEqualTo(Reason.UNJUSTIFIED_REPEAT);
    }

    /** The first stall is too short for a pause. */
    @Test
    void shouldKeepARepeatThatPrecededThePause() {
        startSingle(addCellWithoutMarkers())
                .advanceTime(1900)
                .addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(1900)))
                .sendEffect(B, "second")
                .advanceTime(4100)
                .addAgentEvents(new AgentStalled(MILLISECONDS.toNanos(4100)))
                .endExperiment();

        assertThat(run.addPassingCell()
                        .judgeRun()
                        .getResult(Requirement.SINGLE_EFFECT)
                        .reason())
                .isEqualTo(Reason.REPEAT_DURING_LAB_NOISE);
    }

    private CellScript addCellWithoutMarkers() {
        CellScript cell = run.addCell();
        run.getTask(1).removeEvents(ClockMarker.class, _ -> true);
        return cell;
    }
}
