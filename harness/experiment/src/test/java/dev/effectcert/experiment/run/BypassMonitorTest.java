package dev.effectcert.experiment.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BypassMonitorTest {
    @ParameterizedTest
    @CsvSource({"PT-1S, 1", "PT1H, 3"})
    void shouldSearchNoFurtherHostAfterTheTimeout(Duration timeout, int expectedHostCount) {
        Set<Integer> searchedHosts = new HashSet<>();

        Optional<String> bypass = BypassMonitor.searchSample(List.of(0, 1, 2), timeout, host -> {
            searchedHosts.add(host);
            return Optional.empty();
        });

        assertThat(bypass).isEmpty();
        assertThat(searchedHosts).hasSize(expectedHostCount);
    }
}
