package dev.effectcert.experiment.run;

import dev.effectcert.plan.Plan;
import dev.effectcert.proxy.SocketTable;
import dev.effectcert.supervisor.engine.Service;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Sends a service an empty connection, which a process that hangs neither greets nor closes. Thread-safe. */
final class ConnectionProbe implements LivenessProbe {
    private final Service service;
    private final IntPredicate pollServerActivity;
    /** The sockets that the service had while it answered, and which therefore leave it a free worker. */
    private final Set<String> calibratedSockets = ConcurrentHashMap.newKeySet();

    private volatile Set<String> newClientSockets = Set.of();
    private volatile boolean isCalibrated;

    ConnectionProbe(Service service, IntPredicate pollServerActivity) {
        this.service = service;
        this.pollServerActivity = pollServerActivity;
    }

    @Override
    public String getName() {
        return "connection to service " + service.getName();
    }

    @Override
    public void calibrateProbe(Plan plan, int maxAttemptCount) {
        for (int index = 0; index == 0 || (index < maxAttemptCount && !isCalibrated); index++) {
            Set<String> sockets = listSockets();
            if (service.answersEmptyConnection(getTimeout(plan).dividedBy(2))) {
                calibratedSockets.addAll(sockets);
                isCalibrated = true;
            }
        }
    }

    @Override
    public boolean isCalibrated() {
        return isCalibrated;
    }

    @Override
    public boolean pollTraffic(long waitsSinceNs) {
        return pollServerActivity.test(service.getPort());
    }

    @Override
    public boolean sendProbe(Plan plan) {
        return service.answersEmptyConnection(getTimeout(plan))
                || (isCalibrated && !service.hasStoppedProcess() && mayBeAtCapacity());
    }

    private static Duration getTimeout(Plan plan) {
        return plan.getProfile().windows().canaryLapse();
    }

    /** A healthy service whose every worker has a client leaves a further connection in its backlog. */
    private boolean mayBeAtCapacity() {
        Set<String> sockets = listSockets();
        if (!Collections.disjoint(sockets, newClientSockets)) {
            return true;
        }
        // The descriptors of a service that has changed its user may be unreadable.
        if (!sockets.isEmpty() && calibratedSockets.containsAll(sockets)) {
            return false;
        }
        newClientSockets = findAcceptedSockets(service).stream()
                .filter(socket -> !calibratedSockets.contains(socket))
                .collect(Collectors.toSet());
        return !newClientSockets.isEmpty();
    }

    private Set<String> listSockets() {
        return Set.copyOf(SocketTable.listSockets(service.getIncarnation().listProcessDirectories())
                .values());
    }

    /** A read of the table can occupy a carrier thread for a second, so concurrent ones would stall the agent. */
    private static synchronized Set<String> findAcceptedSockets(Service service) {
        return ProxyBypasses.readSockets(List.of(service))
                .map(sockets -> sockets.findAcceptedSockets(service.getPort()))
                .orElse(Set.of());
    }
}
