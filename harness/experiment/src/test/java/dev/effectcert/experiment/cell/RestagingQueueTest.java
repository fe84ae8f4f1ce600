package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.cell.RestagingQueue.Outcome;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestagingQueueTest {
    private static final Experiment RESET = createExperiment(ActionKind.RESET_CONNECTIONS);
    private static final Outcome ERASED_RESET = new Outcome(RESET, Status.LANDED, true);

    @Test
    void shouldRestageOnlySurvivedFaultsThatLandedBeforeARestart() {
        assertThat(listRestagings(List.of(
                        ERASED_RESET,
                        ERASED_RESET,
                        new Outcome(createExperiment(ActionKind.CRASH_HOST), Status.LANDED, true),
                        new Outcome(createExperiment(ActionKind.PAUSE_HOST), Status.LANDED, false),
                        new Outcome(createExperiment(ActionKind.DROP_ACK), Status.POINT_NOT_REACHED, true))))
                .containsExactly(RESET);
    }

    @ParameterizedTest
    @CsvSource({"LANDED, 1", "INAPPLICABLE, 2", "POINT_NOT_REACHED, 6", "LAB_NOISE, 6"})
    void shouldRestageUntilEnoughAttemptsHaveSurvived(Status status, int attemptCount) {
        List<Outcome> outcomes = new ArrayList<>(Collections.nCopies(10, ERASED_RESET));
        for (int index = 0; index < attemptCount; index++) {
            assertThat(listRestagings(outcomes)).containsExactly(RESET);
            outcomes.add(new Outcome(RESET, status, false));
        }

        assertThat(listRestagings(outcomes)).isEmpty();
    }

    static Experiment createExperiment(ActionKind action) {
        return new Experiment(
                WorkflowShape.TWO_STEPS,
                Precondition.NONE,
                List.of(new Injection(Point.atStep(Point.Kind.GATE, 0), action, Release.AT_ONCE)));
    }

    private static List<Experiment> listRestagings(List<Outcome> outcomes) {
        RestagingQueue queue = new RestagingQueue();
        queue.planJobs(outcomes);
        return queue.exchangeJobs(new JobSource.Request(0, 0, List.of(), 100)).jobs().stream()
                .map(Job::experiment)
                .toList();
    }
}
