package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The engine starts 12 steps at a time, and has a {@code stepTimeout} of 3 s. The expiry time is 4.25 s, and the hold lasts 10 s. */
class OccupyWorkersTest {
    private static final int WORKER_COUNT = 12;
    private static final String TESTED_SUBMISSION = "submit 0 to 0";

    private final FakeCell cell = new FakeCell(
            "stepTimeout",
            Duration.ofSeconds(3),
            new Injection(Point.SUBMISSION, ActionKind.OCCUPY_WORKERS, Release.PAST_TIMEOUTS));

    @Test
    void shouldQueueABacklogForTheWholeHoldIfStepTimeoutFreesTheWorkers() {
        enterGates(1);
        cell.advanceClock(3000);
        enterGates(1 + WORKER_COUNT);
        cell.advanceClock(3000);
        enterGates(1 + 2 * WORKER_COUNT);
        assertThat(cell.calls).doesNotContain(TESTED_SUBMISSION);

        cell.advanceClock(1350);

        assertThat(cell.calls).contains(TESTED_SUBMISSION);
        assertThat(cell.workflows).hasSize(1 + (2 + 5) * WORKER_COUNT);
    }

    @Test
    void shouldAddFurtherWorkflowsIfTheEngineOnlyPollsRarely() {
        enterGates(1);
        cell.advanceClock(3000);
        enterGates(1 + WORKER_COUNT);
        cell.advanceClock(3000);

        for (int turn = 2; turn < 2 + 5; turn++) {
            enterGates(1 + turn * WORKER_COUNT);
        }
        cell.advanceClock(1350);

        assertThat(cell.calls).doesNotContain(TESTED_SUBMISSION);
        assertThat(cell.workflows).hasSize(1 + 8 * WORKER_COUNT);
    }

    @Test
    void shouldAddNoBacklogIfTheWorkersStayOccupied() {
        enterGates(1);

        cell.advanceClock(4350);

        assertThat(cell.calls).contains(TESTED_SUBMISSION);
        assertThat(cell.workflows).hasSize(1 + 2 * WORKER_COUNT);
    }

    private void enterGates(int firstWorkflow) {
        for (int index = firstWorkflow; index < firstWorkflow + WORKER_COUNT; index++) {
            cell.enterGate(index % 3, cell.workflows.get(index).firstStep());
        }
        cell.advanceClock(10);
    }
}
