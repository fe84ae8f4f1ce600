package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallBackoffTest {
    private int nowSeconds;
    private final StallBackoff backoff =
            new StallBackoff(5, () -> Duration.ofSeconds(nowSeconds).toNanos());

    @Test
    void shouldNotLimitUntilAStallMeetsAWorkingCell() {
        backoff.noteStall(0);

        assertThat(backoff.computeLimit()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void shouldDecreaseOnceForEachBurstAndThenRecover() {
        backoff.noteStall(40);
        nowSeconds = 2;
        backoff.noteStall(35);
        assertThat(backoff.computeLimit()).isEqualTo(30);

        nowSeconds = 3;
        backoff.noteStall(35);
        assertThat(backoff.computeLimit()).isEqualTo(22);

        nowSeconds = 26;
        assertThat(backoff.computeLimit()).isEqualTo(32);
    }
}
