package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.REMOTE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.provisional.ProvisionalJudge;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ProvisionalJudgeTest {
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);

    private final ProvisionalJudge judge = new ProvisionalJudge();

    @Test
    void shouldFindRepeatThroughAnotherAgentOnceItIsRecorded() {
        History history =
                History.create().scriptLoadStep().sendEffect(A, "first", 10).sendEffect(REMOTE, "second", 20).history;

        assertThat(findReason(history, record -> !isSecondEffect(record.event())))
                .isEmpty();
        assertThat(findReason(history, _ -> true)).contains(Reason.REPEATED_EFFECT);
    }

    @Test
    void shouldNotAccuseExcusedRepeatAtAnyLengthOfTheEvidence() {
        History history = createExcusedRepeat();
        assertThat(history.judgeRun().coverage().explainedRepeatCount()).isPositive();

        history.listRecords().stream()
                .filter(record -> record.event() instanceof FaultEvent || isSecondEffect(record.event()))
                .map(EvidenceRecord::id)
                .sorted()
                .forEach(end -> assertThat(
                                findReason(history, record -> record.id().compareTo(end) <= 0))
                        .isEmpty());
    }

    @Test
    void shouldNotAccuseRepeatWhoseExcuseIsInLaggingStream() {
        assertThat(findReason(createExcusedRepeat(), record -> !(record.event() instanceof FaultEvent)))
                .isEmpty();
    }

    @Test
    void shouldFindUnjustifiedRepeatInCellOnlyAfterItsExperiment() {
        History history = CellScript.createHistory(Guarantee.EFFECTIVELY_ONCE).addWatermarks();
        CellScript cell = new CellScript(history, 0)
                .startExperiment(SINGLE)
                .submitAgain(0)
                .sendEffect(A, "first")
                .sendEffect(B, "second");
        cell.endExperiment();

        assertThat(findReason(history, record -> !record.event().equals(new InCell(0, new ExperimentEnded()))))
                .isEmpty();
        assertThat(findReason(history, _ -> true)).contains(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFindSharedIdWithoutRepeat() {
        History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
        new CellScript(history, 0)
                .submitWorkflow()
                .sendEffect(A, "shared", "first")
                .submitWorkflow()
                .sendEffect(A, "shared", "first");

        assertThat(findReason(history, _ -> true)).contains(Reason.SHARED_LOGICAL_ID);
    }

    private static History createExcusedRepeat() {
        return History.create(Guarantee.EFFECTIVELY_ONCE)
                .addWatermarks()
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .injectFault(Fault.Kind.PAUSE, A, 11, 5000)
                .sendEffect(B, "second", 3000)
                .history;
    }

    private static boolean isSecondEffect(Event event) {
        return event instanceof Attempt attempt && attempt.executionId().startsWith("second");
    }

    private Optional<Reason> findReason(History history, Predicate<EvidenceRecord> isStored) {
        List<EvidenceRecord> records =
                history.listRecords().stream().filter(isStored).toList();
        records.forEach(judge::addRecord);
        return judge.findViolation(
                        MemoryEvidence.distributeRecords(history.run, records).withPlan(history.plan))
                .map(Finding::reason);
    }
}
