package dev.effectcert.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
    private static List<Event> recordGaps(long... gapsNs) {
        List<Event> events = new ArrayList<>();
        var clock = new AtomicLong();
        var monitor = new StallMonitor(Duration.ofNanos(500), events::add, clock::get);
        for (long gapNs : gapsNs) {
            clock.addAndGet(gapNs);
            monitor.recordStall();
        }
        return events;
    }

    @Test
    void shouldRecordASingleStallOnlyAboveTheThreshold() {
        assertThat(recordGaps(500)).isEmpty();
        assertThat(recordGaps(50, 501)).containsExactly(new AgentStalled(501));
    }

    @Test
    void shouldRecordConsecutiveShortStallsAsOne() {
        assertThat(recordGaps(400, 50, 50, 400)).containsExactly(new AgentStalled(900));
        assertThat(recordGaps(400, 150, 150, 400)).isEmpty();
    }
}
