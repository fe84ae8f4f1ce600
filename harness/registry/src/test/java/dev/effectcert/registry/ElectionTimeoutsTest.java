package dev.effectcert.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ElectionTimeoutsTest {
    private final List<Integer> factors = new ArrayList<>();
    private final ElectionTimeouts timeouts = new ElectionTimeouts(factors::add, 0);
    private long nowNs;

    @Test
    void shouldGrowUntilRepliesAreInTimeAndShrinkOnlyWhenTheyAreFast() {
        recordReplies(10, 1000, false);
        recordReplies(100, 1000, true);
        assertThat(factors).containsExactly(2, 4);

        recordReplies(1000, 50, true);
        assertThat(factors).containsExactly(2, 4, 2, 1);
    }

    @Test
    void shouldIgnoreOneSlowFollowerAndCountOnePauseOnce() {
        recordReplies(10, 4000, true);
        assertThat(factors).isEmpty();

        for (int call = 0; call < 3; call++) {
            timeouts.recordReply(nowNs, nowNs + TimeUnit.SECONDS.toNanos(4), false);
        }
        assertThat(factors).containsExactly(2);
    }

    private void recordReplies(int count, long latencyMs, boolean hasLeader) {
        for (int index = 0; index < count; index++) {
            long sentNs = nowNs;
            nowNs += TimeUnit.MILLISECONDS.toNanos(latencyMs);
            timeouts.recordReply(sentNs, nowNs, hasLeader);
        }
    }
}
