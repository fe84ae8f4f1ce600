package dev.effectcert.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.result.ExperimentResult;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReplaySelectionTest {
    private static final Finding FINDING = Finding.createForRun(Reason.LOST_EFFECT, "");

    private final SortedMap<String, ExperimentResult> results = new TreeMap<>();

    @Test
    void shouldOfferOtherActionsWithTheSameReasonMostFrequentFirst() {
        Experiment tried = addFailure(ActionKind.EXHAUST_RETRIES, FINDING);
        addFailure(ActionKind.EXHAUST_RETRIES, FINDING);
        addFailure(ActionKind.PAUSE_HOST, FINDING);
        addFailure(ActionKind.CRASH_HOST, FINDING);
        addFailure(ActionKind.CRASH_HOST, FINDING);
        addFailure(ActionKind.STOP_HOST, Finding.createForRun(Reason.REPEATED_EFFECT, ""));

        List<Experiment> alternatives = new ReplaySelection(List.of(tried), "")
                .listAlternatives(
                        FINDING,
                        new JudgedCells(
                                List.of(), results, List.of(), new TreeMap<>(), 0, null, JudgedCells.Discarded.NONE));

        assertThat(alternatives)
                .map(experiment -> experiment.injections().getFirst().action())
                .containsExactly(ActionKind.CRASH_HOST, ActionKind.PAUSE_HOST);
    }

    private Experiment addFailure(ActionKind action, Finding finding) {
        var injection = new Injection(Point.atStep(Point.Kind.ATTEMPT, results.size()), action, Release.AT_ONCE);
        var experiment = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injection));
        results.put(
                experiment.computeId(),
                new ExperimentResult(experiment.computeId(), experiment, true, List.of(), List.of(finding)));
        return experiment;
    }
}
