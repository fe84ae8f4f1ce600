package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundQueueTest {
    private static final List<Experiment> EXPERIMENTS = IntStream.range(0, 5)
            .mapToObj(index -> new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(), index))
            .toList();

    @Test
    void shouldFillTheNextRoundWithTheExperimentsThatMissed() {
        RoundQueue queue = new RoundQueue(EXPERIMENTS, _ -> "", 4);

        assertThat(queue.pollRound()).isEqualTo(select(0, 1, 2));
        queue.finishRound(select(0, 2), /* isDisturbed= */ false);

        assertThat(queue.pollRound()).isEqualTo(select(3, 4, 1));
    }

    @Test
    void shouldLeaveTheExperimentsOfARoundWithoutProgressToRunAlone() {
        RoundQueue queue = new RoundQueue(EXPERIMENTS, _ -> "", 8);
        queue.pollRound();

        queue.finishRound(List.of(), /* isDisturbed= */ false);

        assertThat(queue.pollRound()).isEmpty();
    }

    @Test
    void shouldRepeatADisturbedRoundTwice() {
        RoundQueue queue = new RoundQueue(EXPERIMENTS, _ -> "", 8);

        for (int count = 0; count < 3; count++) {
            assertThat(queue.pollRound()).isEqualTo(EXPERIMENTS);
            queue.finishRound(List.of(), /* isDisturbed= */ true);
        }

        assertThat(queue.pollRound()).isEmpty();
    }

    @Test
    void shouldKeepClassesApartAndFormNoRoundOfOne() {
        RoundQueue queue = new RoundQueue(EXPERIMENTS, Experiment::computeFirstHost, 8);

        assertThat(queue.pollRound()).isEqualTo(select(0, 3));
        queue.finishRound(select(0), /* isDisturbed= */ false);
        assertThat(queue.pollRound()).isEqualTo(select(1, 4));
        queue.finishRound(select(1, 4), /* isDisturbed= */ false);

        assertThat(queue.pollRound()).isEmpty();
        assertThat(new RoundQueue(EXPERIMENTS, _ -> "", 1).pollRound()).isEmpty();
    }

    private static List<Experiment> select(int... indexes) {
        return IntStream.of(indexes).mapToObj(EXPERIMENTS::get).toList();
    }
}
