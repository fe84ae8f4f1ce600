package dev.effectcert.proxy.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.framing.DetectingFramer;
import dev.effectcert.proxy.framing.Framer;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ServiceDelayMonitorTest {
    private static final Sender HOST = new Sender(2, 1);

    private final FakeRecorder recorder = new FakeRecorder();
    private final ServiceDelayMonitor monitor =
            new ServiceDelayMonitor(HOST, Duration.ofMillis(200), Duration.ofSeconds(1), recorder);

    @Test
    void shouldRecordOnlyWaitsOfAtLeastTheThreshold() {
        endWait(startWait("renew", 0), 199);
        endWait(startWait("renew", 199), 399);

        assertThat(recorder.events).containsExactly(createDelay("bytes renew", 200, 200));
    }

    @Test
    void shouldUniteOverlappingWaitsOfOneShape() {
        Framer first = startWait("renew", 0);
        Framer other = startWait("claim", 50);
        Framer second = startWait("renew", 100);
        endWait(first, 450);
        endWait(other, 460);
        endWait(second, 500);

        assertThat(recorder.events)
                .containsExactly(createDelay("bytes claim", 410, 410), createDelay("bytes renew", 500, 450));
    }

    @Test
    void shouldRecordAContinuingWaitInOverlappingParts() {
        Framer poll = startWait("poll", 10);
        for (int timeMs = 200; timeMs <= 2000; timeMs += 200) {
            recorder.timeNs = MILLISECONDS.toNanos(timeMs);
            monitor.recordDueWaits();
        }
        endWait(poll, 2010);

        assertThat(recorder.events)
                .containsExactly(
                        createDelay("bytes poll", 990, 990),
                        createDelay("bytes poll", 820, 1790),
                        createDelay("bytes poll", 230, 2000));
    }

    @Test
    void shouldEndTheWaitsOfAnExitedIncarnation() {
        Framer renewal = startWait("renew", 0);
        recorder.timeNs = MILLISECONDS.toNanos(300);
        monitor.stopMonitoring();
        endWait(renewal, 600);
        endWait(startWait("claim", 600), 900);

        assertThat(recorder.events).containsExactly(createDelay("bytes renew", 300, 300));
    }

    @Test
    void shouldLimitTheNumberOfShapes() {
        for (int index = 0; index < ServiceDelayMonitor.MAX_SHAPES + 10; index++) {
            startWait("lock " + (char) ('g' + index / 20) + (char) ('g' + index % 20), 0);
        }
        recorder.timeNs = MILLISECONDS.toNanos(300);
        monitor.recordOpenWaits();

        assertThat(recorder.events)
                .hasSize(ServiceDelayMonitor.MAX_SHAPES + 1)
                .contains(createDelay(ServiceDelayed.OVERFLOW_SHAPE, 300, 300));
    }

    private Framer startWait(String request, long timeMs) {
        recorder.timeNs = MILLISECONDS.toNanos(timeMs);
        Framer connection = new DetectingFramer(monitor);
        connection.readClientData(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
        return connection;
    }

    private void endWait(Framer connection, long timeMs) {
        recorder.timeNs = MILLISECONDS.toNanos(timeMs);
        connection.readServerData(Unpooled.copyInt(0));
    }

    private static ServiceDelayed createDelay(String shape, long durationMs, long longestWaitMs) {
        return new ServiceDelayed(HOST, shape, MILLISECONDS.toNanos(durationMs), MILLISECONDS.toNanos(longestWaitMs));
    }
}
