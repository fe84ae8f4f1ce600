package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunCoverageTest {
    @Test
    void shouldRepeatAFinishedOptionalExperimentThatATraceMakesRequired() {
        Experiment experiment = Plan.create(
                        1,
                        Profiles.load(Profiles.QUICK),
                        Manifests.load(Path.of("../../engines/reference/engine.yaml")))
                .getScenarios()
                .getFirst()
                .experiment();
        List<WorkItem> items = WorkItems.fromBatches(List.of(
                List.of(new Job(experiment, false, false)),
                List.of(new Job(experiment, true, true)),
                List.of(new Job(experiment, false, true))));
        ScheduledRun run = new ScheduledRun(
                "run",
                "red",
                Instant.EPOCH,
                items.subList(0, 2),
                List.of(),
                ScheduledRun.LoadPolicy.EXCLUSIVE,
                Duration.ZERO);
        TaskRecord sealed = new TaskRecord(
                new TaskId("run", 0),
                List.of(new TaskMember("agent", 1)),
                TaskRecord.State.JUDGED,
                List.of(
                        new TaskRecord.Attempt(
                                items.get(0), new WorkReport(false, false, List.of()), WorkResult.PASSED),
                        new TaskRecord.Attempt(
                                items.get(1), new WorkReport(false, false, items.subList(2, 3)), WorkResult.PASSED)),
                List.of(new StreamSeal(new StreamId(0, 0, 0), 1, "", true)));

        assertThat(items.get(2).id()).isEqualTo(items.get(0).id());
        assertThat(RunCoverage.computeCoverage(run, List.of(sealed)).queuedItems())
                .containsExactly(items.get(2));
    }

    @ParameterizedTest
    @CsvSource({"5, true", "6, false"})
    void shouldAwaitNoMainWorkThatHasUsedAllItsAttempts(int attemptCount, boolean isAwaited) {
        WorkItem main = new WorkItem("main", 1);
        ScheduledRun run = new ScheduledRun(
                "run",
                "red",
                Instant.EPOCH,
                List.of(main),
                List.of(),
                ScheduledRun.LoadPolicy.EXCLUSIVE,
                Duration.ZERO);
        TaskRecord lost = new TaskRecord(
                new TaskId("run", 0),
                List.of(new TaskMember("agent", 1)),
                TaskRecord.State.JUDGED,
                List.of(new TaskRecord.Attempt(main, null, WorkResult.INCONCLUSIVE)),
                List.of());

        assertThat(RunCoverage.computeCoverage(run, Collections.nCopies(attemptCount, lost))
                        .awaitsMainWork())
                .isEqualTo(isAwaited);
    }

    @ParameterizedTest
    @CsvSource({"INCONCLUSIVE, true", "BLOCKED, false", ", false"})
    void shouldAbandonCellsUnlessTheAttemptWithFailedControlsIsDiscarded(WorkResult result, boolean expectsCell) {
        WorkItem main = new WorkItem("main", 1);
        WorkItem cell = new WorkItem("cell", 0);
        ScheduledRun run = new ScheduledRun(
                "run",
                "red",
                Instant.EPOCH,
                List.of(main, cell),
                List.of(),
                ScheduledRun.LoadPolicy.EXCLUSIVE,
                Duration.ZERO);
        TaskRecord task = new TaskRecord(
                new TaskId("run", 0),
                List.of(new TaskMember("agent", 1)),
                result == null ? TaskRecord.State.FENCED : TaskRecord.State.JUDGED,
                List.of(new TaskRecord.Attempt(main, new WorkReport(false, true, List.of(), true), result)),
                List.of(new StreamSeal(new StreamId(0, 0, 0), 1, "", true)));

        assertThat(RunCoverage.computeCoverage(run, List.of(task)).queuedItems().contains(cell))
                .isEqualTo(expectsCell);
    }
}
