package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.experiment.BatchPosition;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HostRenewalTest {
    private static final Experiment EXPERIMENT = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of());
    private static final Sender FIRST_PROCESS = new Sender(0, 1);
    private static final Sender RESTARTED_PROCESS = new Sender(0, 2);
    private static final BatchPosition BATCH_POSITION = new BatchPosition(List.of(EXPERIMENT), 0, null, Set.of());

    @Test
    void shouldRestartFirstProcessAfterAnyMissOutsideABatch() {
        assertThat(listMissCountsWithRestart(FIRST_PROCESS, null)).startsWith(1).hasSize(47);
    }

    @Test
    void shouldRestartLaterProcessAfterRepeatedMissesAndThenLetItAge() {
        assertThat(listMissCountsWithRestart(RESTARTED_PROCESS, null))
                .containsExactly(6, 8, 10, 12, 14, 16, 18, 20, 22, 24);
    }

    /** The restart would erase the faults of the siblings that landed in the same round. */
    @Test
    void shouldRestartNoProcessForMissesInBatches() {
        assertThat(listMissCountsWithRestart(FIRST_PROCESS, BATCH_POSITION)).isEmpty();
        assertThat(listMissCountsWithRestart(RESTARTED_PROCESS, BATCH_POSITION)).isEmpty();
    }

    @Test
    void shouldRestartFirstProcessIfAMissOfABatchRecursAlone() {
        assertThat(HostRenewal.chooseAfterMisses(List.of(createMiss(BATCH_POSITION), createMiss(null))))
                .isEqualTo(HostRenewal.FIRST_INCARNATIONS);
    }

    private static ExperimentAttempt createMiss(@Nullable BatchPosition position) {
        return new ExperimentAttempt(EXPERIMENT, ExperimentAttempt.Status.POINT_NOT_REACHED, "", List.of(), position);
    }

    private static List<Integer> listMissCountsWithRestart(Sender sender, @Nullable BatchPosition position) {
        ExperimentAttempt miss = createMiss(position);
        return IntStream.range(0, 48)
                .filter(missCount -> HostRenewal.chooseAfterMisses(Collections.nCopies(missCount, miss))
                        .includesSender(sender))
                .boxed()
                .toList();
    }
}
