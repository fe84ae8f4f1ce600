package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurvivalCoverageTest {
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);
    private static final Experiment PAIR =
            CellScript.createExperiment(ActionKind.SUBMIT_AGAIN, ActionKind.SUBMIT_AGAIN);
    private static final Map<Requirement, Reason> OMISSION = Map.of(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE);

    private final History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
    private final CellScript cell = new CellScript(history, 0).requireExperiments(SINGLE);
    private final CellScript otherCell = new CellScript(history, 1);

    @Test
    void shouldNotPassIfARestartFollowedTheOnlyAttempt() {
        startSingle(cell).endExperiment();
        restartHost(/* isRequested= */ true);

        assertThat(history.judgeReasons()).isEqualTo(OMISSION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldPassIfAnyAttemptWasFollowedByNoRestart(boolean usesOtherCell) {
        startSingle(cell).endExperiment();
        restartHost(/* isRequested= */ true);
        startSingle(usesOtherCell ? otherCell : cell).endExperiment();

        assertThat(history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldBlockIfTheSurvivingAttemptDidNotLand() {
        startSingle(cell).endExperiment();
        restartHost(/* isRequested= */ true);
        cell.startExperiment(SINGLE).sendEffect(B, "first").endExperiment();

        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_NOT_LANDED));
    }

    @Test
    void shouldNotPassIfALaterExperimentMadeAHostExit() {
        startSingle(cell).endExperiment();
        startPair();
        restartHost(/* isRequested= */ false);
        cell.endExperiment();

        assertThat(history.judgeReasons()).isEqualTo(OMISSION);
    }

    @Test
    void shouldWaiveAFaultThatItsHostDoesNotSurvive() {
        startSingle(cell);
        restartHost(/* isRequested= */ false);
        cell.endExperiment();

        assertThat(history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldIgnoreAHostThatExitsByItselfAfterTheLastExperiment() {
        startSingle(cell).endExperiment();
        startPair().endExperiment();
        restartHost(/* isRequested= */ false);

        assertThat(history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldNotRequireAPairToSurvive() {
        cell.requireExperiments(PAIR);
        startPair().endExperiment();
        restartHost(/* isRequested= */ true);
        startSingle(cell).endExperiment();

        assertThat(history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldNeedTheDispatchOfATraceToSurviveOnlyIfItIsAlsoAPlannedExperiment() {
        cell.startExperiment(Trace.DISPATCHED_WORKFLOW)
                .applyAction(0, new Dispatched(cell.getStep(), 0, 1, -1))
                .sendEffect(B, "first")
                .endExperiment();
        restartHost(/* isRequested= */ true);
        startSingle(cell).endExperiment();
        assertThat(history.judgeReasons()).isEmpty();

        cell.requireExperiments(Trace.DISPATCHED_WORKFLOW);
        assertThat(history.judgeReasons()).isEqualTo(OMISSION);
    }

    private static CellScript startSingle(CellScript script) {
        return script.startExperiment(SINGLE).submitAgain(0).sendEffect(B, "first");
    }

    private CellScript startPair() {
        return cell.startExperiment(PAIR).submitAgain(0).submitAgain(1).sendEffect(B, "first");
    }

    private void restartHost(boolean isRequested) {
        cell.addEvents(new HostExited(A, 137, isRequested), new HostStarting(RESTARTED_A), new HostReady(RESTARTED_A));
    }
}
