package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two required experiments begin at one message, which all traces had. The second misses it. */
class IntermittentMessageTest {
    private static final Point MESSAGE = new Point(Point.Kind.REPLY, 0, "scan ?", Point.Filter.NAMES_WORKFLOW);
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);
    private static final Experiment REACHED = createExperiment(ActionKind.SUBMIT_AGAIN);
    private static final Experiment MISSED = createExperiment(ActionKind.SUBMIT_TO_OTHER_HOST);

    private final History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
    private final CellScript cell = new CellScript(history, 0).requireExperiments(SINGLE, MISSED);

    @Test
    void shouldPassOnceTheMessageHasComeAgain() {
        landExperiments(SINGLE, REACHED);
        missPoint(47);
        landExperiments(MISSED);

        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void limitMessageThatNeverComesAgainBlocksTheRun() {
        landExperiments(SINGLE, REACHED);
        missPoint(48);

        assertThat(history.judgeRun().getResult(Requirement.SINGLE_EFFECT).reason())
                .isEqualTo(Reason.EXPERIMENT_NOT_LANDED);
    }

    private static Experiment createExperiment(ActionKind action) {
        return SINGLE.withInjections(List.of(new Injection(MESSAGE, action, Release.AT_ONCE)));
    }

    private void landExperiments(Experiment... experiments) {
        for (Experiment experiment : experiments) {
            cell.startExperiment(experiment)
                    .submitAgain(0)
                    .sendEffect(A, "first")
                    .endExperiment();
        }
    }

    private void missPoint(int attemptCount) {
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            cell.startExperiment(MISSED).sendEffect(A, "first").endExperiment();
        }
    }
}
