package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.transport.TrafficLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficLimiterTest {
    private static final int BURST_SIZE = 5 * 1000 + 4 * 50;

    private final List<LimitExceeded> events = new ArrayList<>();
    private long nowNs = -1_000_000_000;
    private final TrafficLimiter limiter = new TrafficLimiter(new TrafficLimits(1000, 2), 50, () -> nowNs, events::add);

    @Test
    void shouldAllowTheBurstFollowedByTheSustainedRate() {
        sendRequests(BURST_SIZE, 0);
        sendRequests(100_000, 1_000_000);
        assertThat(events).isEmpty();

        sendRequests(2, 0);
        assertThat(events).extracting(LimitExceeded::limit).containsExactly("requestsPerSecond");
    }

    @Test
    void shouldNotAccumulateMoreThanTheBurstWhileIdle() {
        nowNs += Duration.ofHours(1).toNanos();
        sendRequests(BURST_SIZE + 1, 0);
        assertThat(events).hasSize(1);
    }

    @Test
    void shouldCountOnlyOpenConnections() {
        limiter.addConnection();
        limiter.addConnection();
        limiter.removeConnection();
        limiter.addConnection();
        assertThat(events).isEmpty();

        limiter.addConnection();
        assertThat(events).extracting(LimitExceeded::limit).containsExactly("connections");
    }

    private void sendRequests(int count, long intervalNs) {
        for (int index = 0; index < count; index++) {
            nowNs += intervalNs;
            limiter.countRequest();
        }
    }
}
