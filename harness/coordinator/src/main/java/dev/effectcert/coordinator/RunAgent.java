package dev.effectcert.coordinator;

import dev.effectcert.agent.api.TaskClient;
import dev.effectcert.agent.api.TaskEndpoints;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.NoResponseException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent that has had a task of the run {@code runId}. */
record RunAgent(TaskCoordinator coordinator, Address address, String runId) implements LogCollector.LogSource {
    private static final Logger LOG = LoggerFactory.getLogger(RunAgent.class);
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    @Override
    public String getName() {
        return address.toString();
    }

    /** An agent that has been silent for a whole lease is not awaited a second time. */
    @Override
    public boolean awaitResponse() throws InterruptedException {
        Duration timeout = Collections.max(List.of(MIN_TIMEOUT, coordinator.measureRemainingLease(address)));
        return !ParallelCalls.callTargets(
                        List.of(coordinator.createClient(address)), timeout, RunAgent::callUntilAnswered)
                .getFirst()
                .isCancelled();
    }

    @Override
    public void downloadLogs(Path directory) {
        coordinator.createClient(address).downloadLogs(runId, directory);
    }

    /** A failure leaves the run's files to the lab's monitor, or to the end of a local lab. */
    boolean releaseRun() {
        try {
            coordinator.createClient(address).releaseRun(runId);
            return true;
        } catch (NoResponseException | HttpStatusException e) {
            LOG.warn("Agent {} did not release run {}: {}", address, runId, e.getMessage());
            return false;
        }
    }

    boolean isSilent() {
        return coordinator.measureRemainingLease(address).isNegative();
    }

    private static TaskEndpoints.Position callUntilAnswered(TaskClient client) throws InterruptedException {
        while (true) {
            try {
                return client.getPosition();
            } catch (NoResponseException _) {
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
