package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.RunEvent.AgentDropped;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Agent 2 holds only cells, and its records end 5 s into its experiments. */
class DroppedAgentTest {
    private static final int LOST_AGENT = 2;
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);

    private History history;
    private CellScript lostCell;
    private List<CellScript> survivors;

    @Test
    void shouldPassOnlyOnceItsExperimentsHaveBeenRepeated() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).endExperiment().addAgentEvents(new HarnessFailed("the disk is full"));
        assertThat(judgeOutcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        survivors.forEach(DroppedAgentTest::recordDrop);
        assertThat(judgeOutcome()).as("without a repetition").isEqualTo(Outcome.RUNNER_BLOCKED);

        startSingle(survivors.getFirst()).endExperiment();
        assertThat(judgeOutcome()).isEqualTo(Outcome.PASS);

        history.removeStream(new StreamId(LOST_AGENT, 0, 0));
        assertThat(judgeOutcome()).as("with a missing stream").isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    @Test
    void shouldNotPassIfItsTraceNeverReachedTheScheduler() {
        startRun(Guarantee.EXACTLY_ONCE);
        Experiment base = new Experiment(WorkflowShape.TWO_STEPS, Precondition.SETTLED_STEP, List.of());
        survivors.getFirst().addEvents(new TracesPlanned(List.of(base)));
        lostCell.addEvents(new WorkflowTraced(new Trace(base, List.of(), true, false)));
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();

        assertThat(judgeOutcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    @ParameterizedTest
    @CsvSource({
        "EXACTLY_ONCE, true, FAIL",
        "EXACTLY_ONCE, false, FAIL",
        "EFFECTIVELY_ONCE, true, RUNNER_BLOCKED",
        "EFFECTIVELY_ONCE, false, PASS"
    })
    void shouldJudgeRepeatAmongIntactRecords(Guarantee guarantee, boolean hasEnded, Outcome expected) {
        startRun(guarantee);
        startSingle(lostCell).sendEffect(B, "second");
        if (hasEnded) {
            lostCell.endExperiment();
        }
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    @Test
    void shouldNotPassIfStoredDuplicateLacksItsDeclaration() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).sendEffect(B, "second").endExperiment();
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();
        MemoryEvidence evidence = history.toEvidence();
        long lossNs = History.readClockNs(LOST_AGENT, 5000);
        evidence.streams()
                .values()
                .forEach(records -> records.removeIf(record -> record.id().agent() == LOST_AGENT
                        && (record.timeNs() > lossNs
                                || (record.event() instanceof InCell envelope
                                        && envelope.event() instanceof WorkflowDeclared))));

        assertThat(Judge.judgeEvidence(evidence).outcome()).isNotEqualTo(Outcome.PASS);
    }

    @Test
    void shouldExplainRepeatByCrashOnClockOfItsAgent() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.CRASH_HOST))
                .sendEffect(A, "first")
                .crashOwner()
                .restartOwner()
                .sendEffect(B, "second")
                .endExperiment();
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();

        assertThat(judgeOutcome()).isEqualTo(Outcome.PASS);
    }

    private void startRun(Guarantee guarantee) {
        history = CellScript.createHistory(guarantee, 1);
        survivors = List.of(new CellScript(history, 0), new CellScript(history, 1));
        lostCell = new CellScript(history, LOST_AGENT).requireExperiments(SINGLE);
    }

    private static void recordDrop(CellScript cell) {
        cell.addAgentEvents(new AgentDropped(LOST_AGENT));
    }

    private static CellScript startSingle(CellScript cell) {
        return cell.startExperiment(SINGLE).submitAgain(0).sendEffect(A, "first");
    }

    private Outcome judgeOutcome() {
        MemoryEvidence evidence = history.toEvidence();
        long lossNs = History.readClockNs(LOST_AGENT, 5000);
        evidence.streams()
                .values()
                .forEach(records ->
                        records.removeIf(record -> record.id().agent() == LOST_AGENT && record.timeNs() > lossNs));
        return Judge.judgeEvidence(evidence).outcome();
    }
}
