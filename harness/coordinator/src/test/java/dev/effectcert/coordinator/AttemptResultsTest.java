package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.Job.Rerun.Kind;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.verdict.ItemResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptResultsTest {
    private static final Job RESET = createJob(ActionKind.RESET_CONNECTIONS);
    private static final Job CRASH = createJob(ActionKind.CRASH_HOST);

    @ParameterizedTest
    @CsvSource({
        "ERASED, RESTAGING, PASSED",
        "ERASED, CORRECTION, PASSED",
        "INCONCLUSIVE, CORRECTION, PASSED",
        "INCONCLUSIVE, RESTAGING, INCONCLUSIVE",
        "VIOLATED, CORRECTION, VIOLATED",
        "PROCESS_FAILED, CORRECTION, PROCESS_FAILED"
    })
    void shouldLetALaterReportReplaceOnlyWhatItsRerunMakesUpFor(ItemResult result, Kind kind, WorkResult expected) {
        assertThat(evaluateFirst(List.of(RESET), result, List.of(RESET.createRerun(kind))))
                .isEqualTo(expected);
        assertThat(evaluateFirst(List.of(RESET, CRASH), result, List.of(RESET.createRerun(kind))))
                .isEqualTo(expected);
    }

    @Test
    void shouldRepeatAnErasedFaultWithoutARequiredRestaging() {
        Job optional = new Job(RESET.experiment(), false, false).createRerun(Kind.RESTAGING);

        assertThat(evaluateFirst(List.of(RESET), ItemResult.ERASED, List.of(optional)))
                .isEqualTo(WorkResult.INCONCLUSIVE);
    }

    /** Its own cell has passed it on first, and then taken it. */
    @Test
    void shouldNotLetARestagingReplaceItself() {
        Job restaging = RESET.createRerun(Kind.RESTAGING);

        assertThat(evaluateFirst(List.of(restaging), ItemResult.ERASED, List.of(restaging)))
                .isEqualTo(WorkResult.INCONCLUSIVE);
        assertThat(evaluateFirst(
                        List.of(restaging),
                        ItemResult.INCONCLUSIVE,
                        List.of(restaging.createRerun(Kind.DEDICATED_RESTAGING))))
                .isEqualTo(WorkResult.PASSED);
    }

    /** Only the first job of {@code batch} has {@code result}, and the report of a second item has {@code reruns}. */
    private static WorkResult evaluateFirst(List<Job> batch, ItemResult result, List<Job> reruns) {
        TaskRecord task = new TaskRecord(
                new TaskId("run", 1),
                List.of(),
                TaskRecord.State.FENCED,
                List.of(createAttempt(batch, List.of()), createAttempt(List.of(CRASH), List.of(reruns))),
                List.of());
        return AttemptResults.evaluateAttempts(
                        task, id -> id.equals(batch.getFirst().computeResultId()) ? result : ItemResult.SETTLED)
                .getFirst();
    }

    private static TaskRecord.Attempt createAttempt(List<Job> batch, List<List<Job>> followUps) {
        return new TaskRecord.Attempt(
                WorkItems.fromBatches(List.of(batch)).getFirst(),
                new WorkReport(false, false, WorkItems.fromBatches(followUps)),
                null);
    }

    private static Job createJob(ActionKind action) {
        Injection injection = new Injection(Point.COMPLETION, action, Release.AT_ONCE);
        return new Job(new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(injection)), false, true);
    }
}
