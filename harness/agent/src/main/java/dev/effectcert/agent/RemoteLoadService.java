package dev.effectcert.agent;

import dev.effectcert.experiment.workload.LoadService;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import java.time.Duration;
import java.util.List;

/** Calls the {@link LoadServer} at {@code address}, and repeats each call until it has failed for {@code outageTimeout}. Thread-safe. */
record RemoteLoadService(JsonClient client, Address address, String taskRunId, Duration outageTimeout)
        implements LoadService {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Override
    public List<Integer> takeBatch(int member, int requestIndex) {
        return callServer(LoadServer.TAKE_BATCH, new LoadServer.BatchRequest(taskRunId, member, requestIndex))
                .positions();
    }

    @Override
    public void signalAnchor(AnchorSignal signal) {
        var _ = callServer(LoadServer.SIGNAL_ANCHOR, new LoadServer.AnchorRequest(taskRunId, signal));
    }

    @Override
    public FaultState getFaultState() {
        return callServer(LoadServer.GET_FAULT_STATE, taskRunId);
    }

    @Override
    public void awaitFaultsFinished() {
        while (getFaultState() != FaultState.FINISHED) {
            Waits.sleepFor(POLL_INTERVAL);
        }
    }

    /** Also repeats a refused call. The coordinator then finds the failed member first, and this one gets no backoff. */
    private <Q, R> R callServer(Endpoint<Q, R> endpoint, Q request) {
        long outageNs = 0;
        while (true) {
            long startNs = System.nanoTime();
            try {
                return client.callEndpoint(address, endpoint, request, CALL_TIMEOUT);
            } catch (NoResponseException | HttpStatusException e) {
                Waits.sleepFor(POLL_INTERVAL);
                // A longer call shows a pause of this process.
                outageNs += Math.min(System.nanoTime() - startNs, CALL_TIMEOUT.toNanos());
                if (outageNs > outageTimeout.toNanos()) {
                    throw new IllegalStateException(
                            "agent %s did not serve the load within %s: %s"
                                    .formatted(address, Durations.format(outageTimeout), e.getMessage()),
                            e);
                }
            }
        }
    }
}
