package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The engine has 12 workers and a {@code stepTimeout} of 3 s. The expiry time is 4.25 s, and the hold lasts 10 s. */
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
        assertThat(cell.calls).doesNotContain(TESTED_SUBMISSION);

        enterGates(1 + WORKER_COUNT);

        assertThat(cell.calls).contains(TESTED_SUBMISSION);
        assertThat(cell.workflows).hasSize(1 + (2 + 4) * WORKER_COUNT);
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
