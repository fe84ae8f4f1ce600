package dev.effectcert.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorLoadTest {
    @ParameterizedTest
    @CsvSource({"false, 0.25", "true, 0.5"})
    void shouldCountOnlyAllowedProcessorsAndWorkThatWouldNotYield(boolean isNiced, double expected) {
        Iterator<List<String>> samples = List.of(
                        List.of("cpu1 500 0 0 0 0 0 0 0 0 0"),
                        List.of(
                                "cpu  999 0 0 0 0 0 0 0 0 0",
                                "cpu0 100 0 0 0 0 0 0 0 0 0",
                                "cpu1 530 50 10 0 0 0 5 5 0 0",
                                "cpu8 0 0 0 90 10 0 0 0 0 0",
                                "ctxt 7"))
                .iterator();
        ProcessorLoad load = new ProcessorLoad("1-2,8", isNiced, samples::next);

        assertThat(load.getAsDouble()).isOne();
        assertThat(load.getAsDouble()).isEqualTo(expected);
    }
}
