package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderLagTest {
    /** The leader has flushed index 10 at first. */
    @ParameterizedTest
    @CsvSource({
        "11, 5, 10, 1100, true",
        "11, 5, 10, 900, false",
        "12, 5, 11, 1100, false",
        "10, 5, 10, 60000, false",
        "11, 2000, 10, 3900, false",
        "11, 2000, 10, 4100, true"
    })
    void shouldResignOnlyIfBothFollowersAreMuchFaster(
            long matchIndex, long followerLatencyMs, long laterFlushIndex, long elapsedMs, boolean expected) {
        LeaderLag lag = new LeaderLag();
        lag.recordAppend(1, TimeUnit.MILLISECONDS.toNanos(followerLatencyMs));

        assertThat(lag.checkExceeded(10, matchIndex, 0)).isFalse();
        assertThat(lag.checkExceeded(laterFlushIndex, matchIndex, TimeUnit.MILLISECONDS.toNanos(elapsedMs)))
                .isEqualTo(expected);
    }
}
