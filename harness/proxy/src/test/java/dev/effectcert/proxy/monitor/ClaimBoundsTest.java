package dev.effectcert.proxy.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Sender;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClaimBoundsTest {
    private final FakeRecorder recorder = new FakeRecorder();
    private final ClaimBounds bounds = new ClaimBounds(new Sender(0, 1), recorder, Duration.ofNanos(500));

    private void nameWorkflow(long timeNs) {
        recorder.timeNs = timeNs;
        bounds.noteMessage(7, timeNs);
    }

    @Test
    void shouldRecordAMessageAgainOnlyAfterASilence() {
        LongStream.of(10, 400, 800, 1200).forEach(this::nameWorkflow);
        assertThat(recorder.events).hasSize(1);

        nameWorkflow(1700);
        assertThat(recorder.events).hasSize(2);
    }

    @Test
    void shouldLimitTheRecordsOfAPeriodicScan() {
        LongStream.range(0, 100).forEach(scan -> nameWorkflow(1000 * scan));

        assertThat(recorder.events).hasSize(9);
    }
}
