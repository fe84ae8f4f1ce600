package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.history.RunHistory;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new kind of fault must reach every checker. */
class DisturbancesTest {
    private static final Path SOURCES = Path.of("src/main/java/dev/effectcert/verdict");
    private static final List<String> FACT_ACCESSORS = Stream.of(RunHistory.class.getRecordComponents())
            .map(RecordComponent::getName)
            .filter(name -> name.endsWith("Facts"))
            .map(name -> name + "()")
            .toList();

    @Test
    void shouldListEverySourceOfFacts() {
        assertThat(FACT_ACCESSORS).isNotEmpty();
        assertThat(SOURCES.resolve("history/Disturbances.java")).content().contains(FACT_ACCESSORS);
    }

    @Test
    void shouldLetNoCheckerSelectItsOwnDisturbances() throws IOException {
        try (Stream<Path> files = Files.list(SOURCES.resolve("checker"))) {
            assertThat(files)
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(Files.readString(file)
                                    // The first two concern no host, and the last is the premise of a scenario.
                                    .replaceAll(
                                            "Facts\\(\\)\\s*\\.(streamOutages|streamCanaryLapses|hasConnectionEnd)\\(",
                                            ""))
                            .as(file.toString())
                            .doesNotContain(FACT_ACCESSORS));
        }
    }
}
