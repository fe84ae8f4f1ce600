package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellLossesTest {
    @ParameterizedTest
    @CsvSource({"7, 0, false", "8, 0, true", "8, 7, true", "8, 8, false", "30, 1000, false"})
    void shouldGiveUpOnlyOnAnEngineThatLosesManyAndMostCells(int lossCount, int reuseCount, boolean expected) {
        CellLosses losses = new CellLosses();

        IntStream.range(0, lossCount + reuseCount).forEach(index -> losses.countJob(index < lossCount));

        assertThat(losses.findAbandonCause().isPresent()).isEqualTo(expected);
    }
}
