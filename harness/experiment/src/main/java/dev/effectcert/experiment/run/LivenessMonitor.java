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
 * Probes a deployment after the quiet window, because an engine whose service hangs is as silent as a correct one. Traffic alone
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
        probes.clear();
        for (Service service : deployment.getServices()) {
            if (service.answersEmptyConnection(timeout.dividedBy(2))) {
                // The first attempt discards the activity that precedes it.
                probes.add(new LivenessProbe(
                        "connection to service " + service.getName(),
                        attemptIndex -> (proxy.pollServerActivity(service.getPort()) && attemptIndex > 0)
                                || service.answersEmptyConnection(timeout)));
            }
        }
        List<Host> hosts = List.copyOf(deployment.getHosts());
        int expectedCode = hosts.isEmpty() ? NO_RESPONSE : requestStatusCode(hosts.getFirst());
        if (expectedCode != NO_RESPONSE) {
            long calibrationNs = context.gateway().getRecorder().getTimeNs();
            probes.add(new LivenessProbe("status request", attemptIndex -> {
                if (hosts.stream().noneMatch(host -> host.getMonitor().hasWaitedSince(calibrationNs))) {
                    return true;
                }
                int code = requestStatusCode(hosts.get(attemptIndex % hosts.size()));
                return code == HttpURLConnection.HTTP_NOT_FOUND || code == expectedCode;
            }));
        }
    }

    /** The future completes once every probe is answered, or the deployment is stopped. */
    public CompletableFuture<?> startProbes(Duration timeout) {
        TaskScope tasks = context.tasks();
        return tasks.forkCall(() -> {
                    tasks.runInParallel(
                            probes, probe -> probe.awaitAnswer(context.gateway().getRecorder(), tasks, timeout));
                    return true;
                })
                .exceptionally(_ -> false);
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
