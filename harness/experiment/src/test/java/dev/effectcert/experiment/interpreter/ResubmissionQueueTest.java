package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.cell.api.CellWorkflow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResubmissionQueueTest {
    @Test
    void shouldReturnEverOlderWorkflows() {
        ResubmissionQueue queue = new ResubmissionQueue();
        List<Integer> ages = new ArrayList<>();

        for (int index = 0; index < 12; index++) {
            CellWorkflow latest = new CellWorkflow(index, "workflow-" + index, index, 1);
            queue.pollDueWorkflow().ifPresent(workflow -> ages.add(latest.index() - workflow.index()));
            queue.addCompletedWorkflow(latest);
        }

        assertThat(ages).containsExactly(3, 6, 9);
    }
}
