package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShapesTest {
    @Test
    void shouldComputeTheSameShapeBeyondTheLimitsOfTheCache() {
        assertThat(IntStream.range(0, 3000).mapToObj(index -> "SELECT '" + "x".repeat(10 * index) + "'"))
                .map(Shapes::computeSqlShape)
                .containsOnly("SELECT ?");
    }
}
