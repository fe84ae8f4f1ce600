package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.verdict.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCoverageTest {
    private static final List<Job> JOBS =
            Enumerator.listUntracedExperiments(Manifests.load(Path.of("../../engines/reference/engine.yaml"))).stream()
                    .limit(3)
                    .map(experiment -> new Job(experiment, false, true))
                    .toList();
    private static final WorkItem BATCH = WorkItems.fromBatches(List.of(JOBS)).getFirst();
    private static final List<WorkItem> SINGLES = WorkItems.splitBatch(BATCH, null);
    private static final ScheduledRun RUN = new ScheduledRun(
            "run", "red", Instant.EPOCH, List.of(BATCH), List.of(), ScheduledRun.LoadPolicy.EXCLUSIVE, Duration.ZERO);

    private final List<TaskRecord> tasks = new ArrayList<>();

    @Test
    void shouldNeedTheJobsThatABatchHasPassedOn() {
        addSealedTask(BATCH, WorkResult.PASSED, SINGLES.getLast());

        assertThat(computeCoverage().queuedItems()).containsExactly(SINGLES.getLast());
        assertThat(computeCoverage().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(ItemCounts.countItems(RUN, tasks).experiments())
                .isEqualTo(new Progress.ExperimentCounts(0, 2, 3, 0, 1));

        addSealedTask(SINGLES.getLast(), WorkResult.PASSED);

        assertThat(computeCoverage().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldRepeatAnInconclusiveBatchOnceAndThenEachJobAlone() {
        addSealedTask(BATCH, WorkResult.INCONCLUSIVE);
        assertThat(computeCoverage().queuedItems()).containsExactly(BATCH);

        addSealedTask(BATCH, WorkResult.INCONCLUSIVE);
        assertThat(computeCoverage().queuedItems()).containsExactlyInAnyOrderElementsOf(SINGLES);

        SINGLES.forEach(single -> addSealedTask(single, WorkResult.PASSED));
        assertThat(computeCoverage().queuedItems()).isEmpty();
        assertThat(computeCoverage().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldRunEachJobAloneAfterAProcessHasFailedInItsBatch() {
        addSealedTask(BATCH, WorkResult.PROCESS_FAILED);

        assertThat(computeCoverage().queuedItems()).containsExactlyInAnyOrderElementsOf(SINGLES);
    }

    @Test
    void shouldKeepTheViolationOfABatch() {
        addSealedTask(BATCH, WorkResult.VIOLATED, SINGLES.getLast());
        addSealedTask(SINGLES.getLast(), WorkResult.PASSED);

        assertThat(computeCoverage().outcome()).isEqualTo(Outcome.FAIL);
    }

    @Test
    void shouldCountARestagingAsOpenWorkAndACorrectionAsARetry() {
        List<WorkItem> reruns = WorkItems.fromBatches(List.of(
                List.of(JOBS.getFirst().createRerun(Job.Rerun.Kind.RESTAGING)),
                List.of(JOBS.getLast().createRerun(Job.Rerun.Kind.CORRECTION))));
        addSealedTask(BATCH, WorkResult.PASSED, reruns.getFirst(), reruns.getLast());

        assertThat(computeCoverage().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(ItemCounts.countItems(RUN, tasks).experiments())
                .isEqualTo(new Progress.ExperimentCounts(0, 2, 4, 0, 1));

        reruns.forEach(rerun -> addSealedTask(rerun, WorkResult.PASSED));

        assertThat(computeCoverage().outcome()).isEqualTo(Outcome.PASS);
        assertThat(ItemCounts.countItems(RUN, tasks).experiments())
                .isEqualTo(new Progress.ExperimentCounts(0, 4, 4, 1, 3));
    }

    /** The repetition can run on a cell that is older than the lost one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldQueueOnlyTheNewJobsOfARepeatedTrace(boolean isRepeatedOnOlderCell) {
        WorkItem trace = new WorkItem("trace", 0, new Job(JOBS.getFirst().experiment(), true, true));
        ScheduledRun run = RUN.withItems(List.of(trace));
        WorkItem firstBatch = WorkItems.fromBatches(List.of(JOBS.subList(0, 2))).getFirst();
        addSealedTask(trace, WorkResult.INCONCLUSIVE, firstBatch);
        addSealedTask(firstBatch, WorkResult.PASSED);
        addSealedTask(trace, WorkResult.PASSED, BATCH);
        if (isRepeatedOnOlderCell) {
            Collections.reverse(tasks);
        }

        assertThat(RunCoverage.computeCoverage(run, tasks).queuedItems()).containsExactly(SINGLES.getLast());
        assertThat(RunCoverage.computeCoverage(run, tasks).outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        addSealedTask(SINGLES.getLast(), WorkResult.PASSED);

        assertThat(RunCoverage.computeCoverage(run, tasks).outcome()).isEqualTo(Outcome.PASS);
    }

    private RunCoverage computeCoverage() {
        return RunCoverage.computeCoverage(RUN, tasks);
    }

    private void addSealedTask(WorkItem item, WorkResult result, WorkItem... followUps) {
        tasks.add(new TaskRecord(
                new TaskId("run", tasks.size()),
                List.of(new TaskMember("agent", 1)),
                TaskRecord.State.JUDGED,
                List.of(new TaskRecord.Attempt(item, new WorkReport(false, false, List.of(followUps)), result)),
                List.of(new StreamSeal(new StreamId(0, 0, 0), 1, "", true))));
    }
}
