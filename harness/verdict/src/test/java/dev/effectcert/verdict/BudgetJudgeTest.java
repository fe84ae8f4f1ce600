package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.EarlierFindings;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.TypicalTraces;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cells of these runs plan and land one experiment, and so leave out nearly all that the budget selects. */
class BudgetJudgeTest {
    private static final Experiment LANDED = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);
    private static final Experiment NOT_RUN = CellScript.createExperiment(ActionKind.RESET_CONNECTIONS);

    @Test
    void shouldNotPassWithoutTheSelectedExperimentsThatNoCellPlanned() {
        History history = createHistory();
        BudgetedSelection selection =
                history.run.selectWithinBudget(history.plan.getScenarios()).orElseThrow();
        Trace trace = TypicalTraces.createTrace(CellScript.BASE);
        addCells(history).addEvents(new WorkflowTraced(trace));
        List<Experiment> followUps = selection.selectFollowUps(trace).required();

        assertThat(followUps).isNotEmpty();
        assertThat(ExperimentJudge.judgeCells(history.toEvidence()).experiments().values().stream()
                        .filter(ExperimentResult::isRequired)
                        .map(ExperimentResult::experiment))
                .containsAll(Stream.concat(selection.getInitialExperiments().required().stream(), followUps.stream())
                        .toList());
        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE));
    }

    @Test
    void shouldStateWhatTheBudgetLeftOut() {
        History history = createHistory();
        addCells(history);

        Verdict verdict = history.judgeRun();

        Coverage.Budget budget = Objects.requireNonNull(
                Objects.requireNonNull(verdict.coverage().experiments()).budget());
        assertThat(budget.seconds()).isEqualTo(300);
        assertThat(budget.selected()).isPositive();
        assertThat(budget.omitted()).isPositive();
        assertThat(budget.earlierFindings()).isEqualTo(2);
        assertThat(budget.earlierFindingsNotLanded()).containsExactly(NOT_RUN.computeId());
        assertThat(Verdict.decodeJson(verdict.encodeJson())).isEqualTo(verdict);
    }

    private static History createHistory() {
        ObjectNode run = Json.MAPPER.valueToTree(History.create(Guarantee.EXACTLY_ONCE).run);
        run.withObject("profile")
                .putPOJO(
                        "experiments",
                        EarlierFindings.replaceExperiments(
                                        Profiles.load(Profiles.PULL_REQUEST), List.of(LANDED, NOT_RUN))
                                .experiments());
        return new History(Json.decode(Json.encode(run), RunDescription.class));
    }

    private static CellScript addCells(History history) {
        new CellScript(history, 0)
                .requireExperiments(LANDED)
                .startExperiment(LANDED)
                .submitAgain(0)
                .sendEffect(History.A, "first")
                .endExperiment();
        return new CellScript(history, 1);
    }
}
