package dev.effectcert.proxy.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClaimBoundsTest {
    private static final Sender HOST = new Sender(0, 1);

    @Test
    void shouldRecordALimitedNumberOfSlowRepliesThatEndNoSilence() {
        FakeRecorder recorder = new FakeRecorder();
        ClaimBounds bounds = new ClaimBounds(HOST, recorder, Duration.ofSeconds(1));
        bounds.noteMessage(7, 0);
        recorder.events.clear();

        for (int poll = 0; poll < 2 * WorkflowNamed.MAX_SLOW_REPLIES; poll++) {
            long requestNs = recorder.timeNs;
            recorder.timeNs = requestNs + SECONDS.toNanos(2);
            bounds.noteMessage(7, requestNs);
        }

        assertThat(recorder.events)
                .hasSize(WorkflowNamed.MAX_SLOW_REPLIES)
                .containsOnly(new WorkflowNamed(7, HOST, SECONDS.toNanos(2)));
    }
}
