package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.interpreter.FakeCell.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerProbeTest {
    @Test
    void shouldTakeACountForTheLimitOnlyOnceTwoProbesHaveFoundIt() {
        SharedObservations observations = new SharedObservations();
        observations.addProbe(2, 8);
        observations.addProbe(5, 8);
        observations.addProbe(3, 8);
        assertThat(observations.needsProbe(5)).isFalse();
        assertThat(observations.needsProbe(8)).isTrue();

        observations.addProbe(5, 8);

        assertThat(observations.needsProbe(8)).isFalse();
        assertThat(observations.getWorkerCount()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "15, 5", "1000, 8"})
    void shouldReturnAThirdOfTheStepsThatRunAtOnceAndOpenTheirGates(int totalWorkerCount, int expectedCount) {
        FakeCell cell = new FakeCell();
        WorkerProbe probe = new WorkerProbe(cell, 8, Duration.ofMillis(500));
        List<Response> gates = new ArrayList<>();

        OptionalInt workerCount = probe.advanceProbe();
        while (workerCount.isEmpty()) {
            cell.workflows.stream()
                    .skip(1L + gates.size())
                    .limit((long) totalWorkerCount - gates.size())
                    .forEach(workflow -> {
                        gates.add(new Response());
                        probe.onGateEntry(
                                cell.getSender(workflow.index() % 3),
                                workflow.firstStep(),
                                "execution",
                                gates.getLast());
                    });
            cell.advanceClock(100);
            workerCount = probe.advanceProbe();
        }

        assertThat(workerCount).hasValue(expectedCount);
        assertThat(gates).isNotEmpty().allMatch(gate -> gate.state.equals("sent"));
    }
}
