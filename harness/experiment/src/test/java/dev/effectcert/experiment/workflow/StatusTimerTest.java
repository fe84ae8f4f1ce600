package dev.effectcert.experiment.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.supervisor.engine.HostCallException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTimerTest {
    private static final Sender HOST = new Sender(2, 1);

    private final FakeRecorder recorder = new FakeRecorder();
    private final StatusTimer timer = new StatusTimer(recorder, Duration.ofNanos(100));

    @Test
    void shouldRecordOnlyRequestsOfAtLeastTheThreshold() throws HostCallException {
        for (int endNs : List.of(99, 199)) {
            timer.measureRequest(HOST, () -> {
                recorder.timeNs = endNs;
                return new WorkflowStatus(true, List.of());
            });
        }

        assertThat(recorder.events).containsExactly(new StatusDelayed(HOST, 100));
    }

    @Test
    void shouldRecordASlowRequestThatFails() {
        assertThatIllegalStateException()
                .isThrownBy(() -> timer.measureRequest(HOST, () -> {
                    recorder.timeNs = 500;
                    throw new IllegalStateException();
                }));

        assertThat(recorder.events).containsExactly(new StatusDelayed(HOST, 500));
    }
}
