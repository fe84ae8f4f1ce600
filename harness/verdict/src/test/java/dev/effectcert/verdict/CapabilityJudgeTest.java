package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.BodyFailed;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapabilityJudgeTest {
    private static final Experiment FAILED_BODY = CellScript.createExperiment(ActionKind.FAIL_BODY);
    private static final Experiment RESUBMISSION = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);

    private History history;

    @Test
    void shouldPassRetriedBodyAndListOtherCapabilitiesAsInapplicable() {
        failFirstBody()
                .addEvents(new GateEntered(0, B, "retry0"))
                .sendEffect(B, "retry")
                .endExperiment();

        Verdict verdict = history.judgeRun();
        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
        assertThat(verdict.getResult(Requirement.STEP_RETRIES).reason()).isEqualTo(Reason.SATISFIED);
        assertThat(verdict.getResult(Requirement.TIMERS).reason()).isEqualTo(Reason.CAPABILITY_NOT_DECLARED);
    }

    @Test
    void shouldNotExcuseRepeatByFailedBody() {
        failFirstBody()
                .addEvents(new GateEntered(0, A, "retry0"))
                .sendEffect(A, "retry")
                .advanceTime(3000)
                .addEvents(new GateEntered(0, B, "rival0"))
                .sendEffect(B, "rival")
                .endExperiment();

        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(
                        Requirement.SINGLE_EFFECT,
                        Reason.UNJUSTIFIED_REPEAT,
                        Requirement.STEP_RETRIES,
                        Reason.UNJUSTIFIED_REPEAT));
    }

    @Test
    void shouldBlockAdapterWhoseFailedBodySendsItsEffect() {
        failFirstBody().sendEffect(A, "failed").endExperiment();

        assertThat(history.judgeReasons()).containsEntry(Requirement.DELIVERY_WORKS, Reason.GATE_NOT_AWAITED);
    }

    @Test
    void shouldNeedExperimentOnDeclaredCapabilityOnlyIfProfileSelectsAll() {
        openCell(RESUBMISSION, Capability.TIMERS)
                .submitWorkflow()
                .submitAgain(0)
                .sendEffect(A, "first")
                .endExperiment();
        Verdict quick = History.create(
                        Runs.createManifest(Guarantee.EXACTLY_ONCE, Runs.TAKEOVER_TIMEOUT, Capability.TIMERS))
                .judgeRun();

        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.TIMERS, Reason.EXPERIMENT_NOT_LANDED));
        assertThat(quick.getResult(Requirement.TIMERS).reason()).isEqualTo(Reason.CAPABILITY_NOT_TESTED);
    }

    @ParameterizedTest
    @CsvSource({
        "TICK, 100, PASS",
        "TICK, 5000, FAIL",
        "LONG_TIMER, 100, PASS",
        "LONG_TIMER, 5000, FAIL",
        "SIGNAL, 5000, FAIL",
        ", 5000, PASS"
    })
    void shouldSettleStepWhoseExecutorStaysHealthyInWait(WaitKind waitKind, int healthyMs, Outcome expected) {
        openCell(RESUBMISSION)
                .submitWorkflow(waitKind)
                .submitAgain(0)
                .sendEffect(A, "first")
                .advanceTime(healthyMs)
                .addEvents(new HostExited(A, 137, true), new HostReady(new Sender(A.host(), 2)))
                .advanceTime(3000)
                .sendEffect(B, "second")
                .endExperiment();

        assertThat(history.judgeRun().outcome())
                .as("%s", history.judgeReasons())
                .isEqualTo(expected);
    }

    @Test
    void shouldAllowSkippedTickUnlessScheduleStops() {
        CellScript cell = openCell(RESUBMISSION)
                .submitWorkflow(WaitKind.TICK)
                .submitAgain(0)
                .addEvents(new ExperimentEnded());
        assertThat(history.judgeReasons()).isEmpty();

        cell.addEvents(new WorkflowTimedOut(0, ""));
        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.NO_LOST_EFFECT, Reason.WORKFLOW_UNFINISHED));
    }

    private CellScript failFirstBody() {
        return openCell(FAILED_BODY, Capability.STEP_RETRIES)
                .submitWorkflow()
                .addEvents(new GateEntered(0, A, "failed0"))
                .applyAction(0, new BodyFailed(0, A, "failed0"));
    }

    private CellScript openCell(Experiment experiment, Capability... capabilities) {
        history = CellScript.createHistory(
                Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT, capabilities));
        var _ = new CellScript(history, 1);
        return new CellScript(history, 0).requireExperiments(experiment).addEvents(new ExperimentStarted(experiment));
    }
}
