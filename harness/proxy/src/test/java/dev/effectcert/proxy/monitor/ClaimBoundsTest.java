package dev.effectcert.proxy.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClaimBoundsTest {
    private final FakeRecorder recorder = new FakeRecorder();
    private final ClaimBounds bounds = new ClaimBounds(new Sender(0, 1), recorder, Duration.ofNanos(500));

    @Test
    void shouldRecordALimitedNumberOfSlowRepliesThatEndNoSilence() {
        Sender sender = new Sender(0, 1);
        FakeRecorder pollRecorder = new FakeRecorder();
        ClaimBounds pollBounds = new ClaimBounds(sender, pollRecorder, Duration.ofSeconds(1));
        pollBounds.noteMessage(7, 0);
        pollRecorder.events.clear();

        for (int poll = 0; poll < 2 * WorkflowNamed.MAX_SLOW_REPLIES; poll++) {
            long requestNs = pollRecorder.timeNs;
            pollRecorder.timeNs = requestNs + SECONDS.toNanos(2);
            pollBounds.noteMessage(7, requestNs);
        }

        assertThat(pollRecorder.events)
                .hasSize(WorkflowNamed.MAX_SLOW_REPLIES)
                .containsOnly(new WorkflowNamed(7, sender, SECONDS.toNanos(2)));
    }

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
