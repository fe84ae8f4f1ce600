package dev.effectcert.experiment.workflow;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.supervisor.engine.HostCallException;
import java.time.Duration;

/** Records the status requests that take at least {@code threshold}, whether or not they succeed. Thread-safe. */
record StatusTimer(Recorder recorder, Duration threshold) {
    interface StatusRequest {
        WorkflowStatus sendRequest() throws HostCallException;
    }

    WorkflowStatus measureRequest(Sender host, StatusRequest request) throws HostCallException {
        long startNs = recorder.getTimeNs();
        try {
            return request.sendRequest();
        } finally {
            long durationNs = recorder.getTimeNs() - startNs;
            if (durationNs >= threshold.toNanos()) {
                recorder.recordEvent(new StatusDelayed(host, durationNs));
            }
        }
    }
}
