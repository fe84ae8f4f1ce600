package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.TaskScript.startSingle;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.task.JudgedTask;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Task 1 is a cell that is lost at each of its records in turn. Task 2 repeats its work. */
class TruncatedTaskTest {
    private static final int LOST_TASK = 1;

    private TaskScript run;

    @Test
    void shouldNotPassAStoredDuplicateWhicheverOtherRecordIsMissing() {
        startSingle(startRun(Guarantee.EXACTLY_ONCE)).sendEffect(B, "second").endExperiment();
        run.addPassingCell();

        for (EvidenceRecord missing : listCellRecords()) {
            boolean isEffect = missing.event() instanceof InCell(int _, Attempt attempt) && attempt.step() == 0;
            assertThat(judgeStored(id -> !id.equals(missing.id())) == Outcome.PASS)
                    .as("passes without %s", missing)
                    .isEqualTo(isEffect);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNotFailAnExplainedRepeatWhicheverRecordsAreMissing(boolean isCrash) {
        CellScript cell = startRun(Guarantee.EFFECTIVELY_ONCE);
        if (isCrash) {
            cell.startExperiment(CellScript.createExperiment(ActionKind.CRASH_HOST))
                    .sendEffect(A, "first")
                    .crashOwner()
                    .restartOwner()
                    .sendEffect(B, "second");
        } else {
            cell.startExperiment(CellScript.createExperiment(ActionKind.DELAY_MESSAGE))
                    .sendEffect(A, "first")
                    .applyAction(0, new MessageHoldStarted(A, "renew", true, false))
                    .advanceTime(2500)
                    .sendEffect(B, "second")
                    .advanceTime(1500)
                    .addEvents(new MessageHeld(A, "renew", true, false, 1, false, MILLISECONDS.toNanos(4020), null));
        }
        cell.endExperiment();
        run.addPassingCell();

        assertThat(judgeStored(_ -> true)).isEqualTo(Outcome.PASS);
        for (EvidenceRecord record : listCellRecords()) {
            assertThat(judgeStored(id -> id.compareTo(record.id()) < 0))
                    .as("up to %s", record)
                    .isEqualTo(Outcome.PASS);
            assertThat(judgeStored(id -> !id.equals(record.id())))
                    .as("without %s", record)
                    .isIn(Outcome.PASS, Outcome.RUNNER_BLOCKED);
        }
    }

    private CellScript startRun(Guarantee guarantee) {
        run = new TaskScript(guarantee);
        run.addMain();
        return run.addCell();
    }

    private List<EvidenceRecord> listCellRecords() {
        List<EvidenceRecord> records = run.getTask(LOST_TASK).listRecords().stream()
                .filter(record -> record.event() instanceof InCell)
                .toList();
        assertThat(records).isNotEmpty();
        return records;
    }

    /** Also checks that the coordinator, which judges each task as it ends, reaches the same verdict. */
    private Outcome judgeStored(Predicate<RecordId> isStored) {
        run.loseTask(LOST_TASK, record -> isStored.test(record.id()));
        List<JudgedTask> judged = IntStream.range(0, run.listTasks().size())
                .mapToObj(run::judgeTask)
                .toList();
        Verdict verdict = run.judgeRun();
        assertThat(Judge.combineTasks(
                                run,
                                task -> Optional.of(judged.get(task.getRun().findTaskNumber())))
                        .verdict())
                .isEqualTo(verdict);
        return verdict.outcome();
    }
}
