package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunDemandTest {
    private static final Experiment CRASH = createExperiment(Precondition.NONE, ActionKind.CRASH_HOST);

    @ParameterizedTest
    @CsvSource({"1000, 2, true", "1000, 3, false", "0, 11, true", "0, 12, false"})
    void shouldAddSpecialCellsSoThatTheyEndWithTheOrdinaryOnes(
            int ordinaryItemCount, int specialCellCount, boolean isAllowed) {
        WorkItem special = createItem(CRASH.withPowerLoss());
        RunDemand demand = new RunDemand(
                createRun(List.of()),
                Stream.concat(
                                Collections.nCopies(24, special).stream(),
                                Collections.nCopies(ordinaryItemCount, createItem(CRASH)).stream())
                        .toList());
        demand.openCellCountsByKind.put(Job.ORDINARY_CELL_KIND, 100);
        demand.openCellCountsByKind.put(special.cellKind(), specialCellCount);

        assertThat(demand.allowsNewCell(special, /* hasRoom= */ true)).isEqualTo(isAllowed);
    }

    @Test
    void shouldQueueABatchWithASurvivedFaultAfterEveryCrash() {
        WorkItem pauses = createItem(
                createExperiment(Precondition.SETTLED_STEP, ActionKind.PAUSE_HOST),
                createExperiment(Precondition.NONE, ActionKind.PAUSE_HOST));
        WorkItem crash = createItem(CRASH);

        assertThat(RunCoverage.computeCoverage(createRun(List.of(pauses, crash)), List.of())
                        .queuedItems())
                .containsExactly(crash, pauses);
    }

    @Test
    void shouldQueueABatchBeforeASingleExperimentOfItsLength() {
        WorkItem crash = createItem(CRASH);
        WorkItem crashes = createItem(CRASH, createExperiment(Precondition.SETTLED_STEP, ActionKind.CRASH_HOST));

        assertThat(RunCoverage.computeCoverage(createRun(List.of(crash, crashes)), List.of())
                        .queuedItems())
                .containsExactly(crashes, crash);
    }

    private static ScheduledRun createRun(List<WorkItem> items) {
        return new ScheduledRun(
                "run", "red", Instant.EPOCH, items, List.of(), ScheduledRun.LoadPolicy.EXCLUSIVE, Duration.ZERO);
    }

    private static WorkItem createItem(Experiment... experiments) {
        List<Job> jobs = Stream.of(experiments)
                .map(experiment -> new Job(experiment, /* traced= */ false, /* required= */ true))
                .toList();
        return WorkItems.fromBatches(List.of(jobs)).getFirst();
    }

    private static Experiment createExperiment(Precondition precondition, ActionKind action) {
        return new Experiment(
                WorkflowShape.TWO_STEPS,
                precondition,
                List.of(new Injection(Point.atStep(Point.Kind.GATE, 1), action, Release.SUCCESSOR_AT_GATE)));
    }
}
