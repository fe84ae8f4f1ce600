package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

    @Test
    void shouldKeepAKindOfWhichAnyCellHasStarted() {
        CellLosses losses = new CellLosses();

        losses.recordStart("WALL", false);
        losses.recordStart("POWER_LOSS", true);
        losses.recordStart("POWER_LOSS", false);

        assertThat(List.of("WALL", "POWER_LOSS", "UPGRADE"))
                .filteredOn(losses::isKindAvailable)
                .containsExactly("POWER_LOSS", "UPGRADE");
    }
}
