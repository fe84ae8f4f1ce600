package dev.effectcert.experiment.run;

import dev.effectcert.plan.Plan;
import dev.effectcert.proxy.monitor.WorkflowIds;
import dev.effectcert.supervisor.engine.HostClient;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;

/** Requests the status of an unknown workflow. Another host could start it at any time, so no cache can answer. Thread-safe. */
final class StatusProbe implements LivenessProbe {
    /** The first request to a host can fail on a stale pooled connection. */
    private static final int CALIBRATION_ATTEMPTS_PER_HOST = 2;

    private final List<HostClient> clients;
    private final LongPredicate hasWaitedSince;
    private final AtomicInteger nextClientIndex = new AtomicInteger();
    private volatile boolean hasResponded;
    private volatile boolean hasReturnedNotFound;

    StatusProbe(List<HostClient> clients, LongPredicate hasWaitedSince) {
        this.clients = clients;
        this.hasWaitedSince = hasWaitedSince;
    }

    @Override
    public String getName() {
        return "status request for an unknown workflow";
    }

    @Override
    public void calibrateProbe(Plan plan, int maxAttemptCount) {
        for (int index = 0; index < maxAttemptCount && !hasReturnedNotFound; index++) {
            sendRequest(
                    index / CALIBRATION_ATTEMPTS_PER_HOST,
                    plan.getProfile().windows().barrierTimeout());
        }
    }

    @Override
    public boolean isCalibrated() {
        return hasResponded;
    }

    @Override
    public boolean pollTraffic(long waitsSinceNs) {
        return !hasWaitedSince.test(waitsSinceNs);
    }

    /** Uses the host that answered last, or the next one if that has since failed or is still being asked. */
    @Override
    public boolean sendProbe(Plan plan) {
        int index = nextClientIndex.getAndIncrement();
        boolean isAnswered = sendRequest(index, plan.getDrainDeadline());
        if (isAnswered) {
            nextClientIndex.set(index);
        }
        return isAnswered;
    }

    /** An error status is an answer only from an engine that has never returned 404. */
    private boolean sendRequest(int clientIndex, Duration timeout) {
        OptionalInt code = clients.get(clientIndex % clients.size()).requestStatusCode(WorkflowIds.UNUSED_ID, timeout);
        if (code.isEmpty()) {
            return false;
        }
        hasResponded = true;
        if (code.getAsInt() == HttpURLConnection.HTTP_NOT_FOUND) {
            hasReturnedNotFound = true;
            return true;
        }
        return !hasReturnedNotFound;
    }
}
