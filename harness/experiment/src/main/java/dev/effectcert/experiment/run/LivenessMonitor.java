package dev.effectcert.experiment.run;

import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.proxy.monitor.WorkflowIds;
import dev.effectcert.supervisor.engine.HostCallException;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.TaskScope;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Probes a deployment in the quiet phase, because an engine whose service hangs is as silent as a correct one. Traffic alone
 * cannot tell a hang from a long poll. Thread-safe.
 */
public final class LivenessMonitor {
    private static final int NO_RESPONSE = 0;

    private final DeploymentContext context;
    private final Deployment deployment;
    private final List<LivenessProbe> probes = new CopyOnWriteArrayList<>();

    LivenessMonitor(DeploymentContext context, Deployment deployment) {
        this.context = context;
        this.deployment = deployment;
    }

    /** Keeps the probes that the deployment answers now. It must be under no fault. */
    public void calibrateProbes(LinkProxy proxy, Duration timeout) {
        for (Service service : deployment.getServices()) {
            if (service.answersEmptyConnection(timeout.dividedBy(2))) {
                probes.add(new LivenessProbe(
                        "connection to service " + service.getName(),
                        timeout,
                        _ -> !proxy.pollServerActivity(service.getPort()),
                        _ -> proxy.pollServerActivity(service.getPort()) || service.answersEmptyConnection(timeout)));
            }
        }
        List<Host> hosts = List.copyOf(deployment.getHosts());
        if (!hosts.isEmpty() && requestStatusCode(hosts.getFirst()) != NO_RESPONSE) {
            probes.add(createStatusProbe(hosts, timeout));
        }
    }

    /** It directly follows another status request, and so measures a whole long poll if the two share a connection. */
    private static LivenessProbe createStatusProbe(List<Host> hosts, Duration timeout) {
        long startNs = System.nanoTime();
        int expectedCode = requestStatusCode(hosts.getFirst());
        return new LivenessProbe(
                "status request",
                timeout.plusNanos(System.nanoTime() - startNs),
                sinceNs -> hosts.stream().anyMatch(host -> host.getMonitor().hasWaitedSince(sinceNs)),
                attemptIndex -> {
                    int code = requestStatusCode(hosts.get(attemptIndex % hosts.size()));
                    return code == HttpURLConnection.HTTP_NOT_FOUND || code == expectedCode;
                });
    }

    /** Probes in the background until {@code stopRequest} completes. */
    public void startProbes(CompletableFuture<?> stopRequest) {
        TaskScope tasks = context.tasks();
        probes.forEach(probe ->
                tasks.startTask(() -> probe.recordHangs(context.gateway().getRecorder(), tasks, stopRequest)));
    }

    /** Another host could start the workflow at any time, so no cache can answer. */
    private static int requestStatusCode(Host host) {
        try {
            var _ = host.getClient().getStatus(WorkflowIds.UNUSED_ID, 0);
            return HttpURLConnection.HTTP_OK;
        } catch (HostCallException e) {
            return e.getStatus();
        }
    }
}
