package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClockCellsTest {
    private final FakeMember ordinaryCell = new FakeMember();
    private final List<FakeMember> createdCells = new ArrayList<>();
    private final ClockCells clockCells = new ClockCells(_ -> {
        createdCells.add(new FakeMember());
        return Optional.of(createdCells.getLast());
    });
    private boolean isStartable = true;

    private final class FakeMember implements ExperimentCell {
        final List<ActionKind> actions = new ArrayList<>();

        @Override
        public boolean startCell() {
            return isStartable;
        }

        @Override
        public JobResult runJob(Job job) {
            actions.add(job.experiment().injections().getFirst().action());
            return new JobResult(job, ExperimentAttempt.Status.LANDED, null, Duration.ofSeconds(1));
        }

        @Override
        public JobResult restageJob(Job job) {
            throw new AssertionError("a clock cell restages no job");
        }

        @Override
        public boolean isReusable() {
            return actions.stream().noneMatch(ActionKind::isClockJump);
        }

        @Override
        public boolean isStopped() {
            return !isStartable;
        }

        @Override
        public void stopCell(String cause) {
            throw new AssertionError("a stopped cell would have no quiet window");
        }
    }

    @Test
    void shouldShareCellAmongClockFaultsUntilAJump() {
        runJobs(
                ActionKind.SKEW_CLOCK_AHEAD,
                ActionKind.CRASH_HOST,
                ActionKind.JUMP_WALL_CLOCKS,
                ActionKind.SKEW_CLOCK_BEHIND);

        assertThat(ordinaryCell.actions).containsExactly(ActionKind.CRASH_HOST);
        assertThat(createdCells)
                .map(cell -> cell.actions)
                .containsExactly(
                        List.of(ActionKind.SKEW_CLOCK_AHEAD, ActionKind.JUMP_WALL_CLOCKS),
                        List.of(ActionKind.SKEW_CLOCK_BEHIND));
    }

    @Test
    void shouldFallBackToOrdinaryCellAfterOneFailedStart() {
        isStartable = false;

        runJobs(ActionKind.SKEW_CLOCK_AHEAD, ActionKind.JUMP_WALL_CLOCKS);

        assertThat(ordinaryCell.actions).hasSize(2);
        assertThat(createdCells).hasSize(1);
    }

    private void runJobs(ActionKind... actions) {
        for (ActionKind action : actions) {
            List<Injection> injections = List.of(new Injection(Point.COMPLETION, action, Release.AT_ONCE));
            var _ = clockCells.runJob(
                    new Job(new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, injections), false),
                    ordinaryCell);
        }
    }
}
