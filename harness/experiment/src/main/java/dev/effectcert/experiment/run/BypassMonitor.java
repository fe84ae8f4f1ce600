package dev.effectcert.experiment.run;

import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.proxy.SocketTable;
import dev.effectcert.supervisor.engine.Incarnation;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds a host whose direct connections to a service are short. The kernel lists each closed connection, but not its owner,
 * which may be a service. So after a connection that the proxy did not open, the services are paused briefly: a host's
 * next direct connection then stays open, and identifies the host. Thread-safe.
 */
public final class BypassMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(2);
    /** A large socket table is read less often, so that polling takes at most a tenth of a processor. */
    private static final int IDLE_TIME_PER_POLL_TIME = 9;

    private static final Duration PAUSE_DURATION = Duration.ofMillis(10);
    /** Searching every host of a large deployment would outlast its leases, so a pause covers a random sample. */
    private static final Duration SEARCH_TIMEOUT = Duration.ofMillis(250);

    private final Deployment deployment;
    private final LinkProxy proxy;
    private final Set<Integer> directClientPorts = new HashSet<>();
    private final Set<String> unixSockets = new HashSet<>();
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final PeerPortFilter peerPorts = new PeerPortFilter();
    private Set<Integer> serverPorts = Set.of();
    private List<Incarnation> readyServices = List.of();
    private UnixBypasses unixBypasses = new UnixBypasses(List.of());
    private boolean hasNewUnixSocket;

    private volatile CompletableFuture<Optional<String>> result = CompletableFuture.completedFuture(Optional.empty());

    public BypassMonitor(Deployment deployment, LinkProxy proxy) {
        this.deployment = deployment;
        this.proxy = proxy;
    }

    /** Disregards the connections that have ended so far, which include the readiness checks. */
    public void startMonitoring(TaskScope tasks) {
        if (deployment.hasNodeNamespaces()) {
            return;
        }
        var _ = pollDirectConnections();
        result = tasks.forkCall(this::awaitBypass);
    }

    /** Blocks until no service is paused. */
    public void stopMonitoring() {
        stopRequest.complete(true);
        Waits.awaitResult(result);
    }

    /** Describes a direct connection that is open now, or that was found earlier. */
    public Optional<String> findBypass() {
        return result.getNow(Optional.empty()).or(deployment::findProxyBypass);
    }

    private Optional<String> awaitBypass() {
        PauseBudget budget = new PauseBudget();
        while (!stopRequest.isDone()) {
            long pollStartNs = System.nanoTime();
            if (!budget.needsPause(pollDirectConnections()) || !areServicesReady()) {
                awaitUnixConnection(Deadline.fromTimeout(
                        POLL_INTERVAL.plusNanos((System.nanoTime() - pollStartNs) * IDLE_TIME_PER_POLL_TIME)));
                continue;
            }
            long pauseStartNs = System.nanoTime();
            Optional<String> bypass = findBypassDuringPause();
            if (bypass.isPresent()) {
                return bypass;
            }
            Duration pause = Duration.ofNanos(System.nanoTime() - pauseStartNs);
            Waits.awaitCompletion(stopRequest, budget.addPause(pause));
        }
        return Optional.empty();
    }

    /** The kernel lists no closed Unix connection, so this samples the open ones until a new one appears. */
    private void awaitUnixConnection(Deadline deadline) {
        while (!deadline.hasPassed() && !Waits.awaitCompletion(stopRequest, SAMPLE_INTERVAL) && !hasNewUnixSocket) {
            long startNs = System.nanoTime();
            hasNewUnixSocket = unixSockets.addAll(unixBypasses.listServiceSockets());
            Waits.sleepFor(Duration.ofNanos((System.nanoTime() - startNs) * IDLE_TIME_PER_POLL_TIME));
        }
    }

    /** A connection that ends with a reset is listed only while it is open. */
    private boolean pollDirectPorts(SocketTable sockets, List<Service> services) {
        serverPorts = ProxyBypasses.mapPortsToServiceNames(sockets, services).keySet();
        Set<Integer> ports =
                new HashSet<>(sockets.findOpenClientPorts(serverPorts, ProxyBypasses.listProcessDirectories(services)));
        if (!ports.stream().allMatch(proxy::hasUsedClientPort)) {
            // The proxy learns its own port only after it has connected.
            Waits.sleepFor(POLL_INTERVAL);
        }
        ports.addAll(sockets.findClosedClientPorts(serverPorts));
        ports.removeIf(proxy::hasUsedClientPort);
        return directClientPorts.addAll(ports);
    }

    /** Returns whether a connection to a service that the proxy did not open has appeared since the last call. */
    private boolean pollDirectConnections() {
        List<Service> services = deployment.getServices();
        boolean hasNewPort = ProxyBypasses.readSockets(services)
                .map(sockets -> pollDirectPorts(sockets, services))
                .orElse(false);
        unixBypasses = new UnixBypasses(services);
        boolean hasNewConnection =
                unixSockets.addAll(unixBypasses.listServiceSockets()) || hasNewUnixSocket || hasNewPort;
        hasNewUnixSocket = false;
        // A service that restarts gets readiness checks, which do not pass through the proxy.
        List<Incarnation> previousServices = readyServices;
        readyServices = services.stream()
                .map(Service::getIncarnation)
                .filter(Incarnation::isReady)
                .toList();
        return hasNewConnection && areServicesReady() && readyServices.equals(previousServices);
    }

    private boolean areServicesReady() {
        return readyServices.size() == deployment.getServices().size();
    }

    /** It takes no reservation, which would make a planned crash of the services skip them. */
    private Optional<String> findBypassDuringPause() {
        try {
            readyServices.forEach(Incarnation::pauseProcess);
            Waits.sleepFor(PAUSE_DURATION);
            return searchSample(deployment.getHosts(), SEARCH_TIMEOUT, this::findBypassOfHost);
        } finally {
            readyServices.forEach(Incarnation::resumeProcess);
        }
    }

    /** Searches {@code hosts} in a random order. After {@code timeout}, it starts no further one. */
    static <H> Optional<String> searchSample(
            Collection<H> hosts, Duration timeout, Function<H, Optional<String>> search) {
        List<H> shuffledHosts = new ArrayList<>(hosts);
        Collections.shuffle(shuffledHosts);
        Deadline deadline = Deadline.fromTimeout(timeout);
        for (H host : shuffledHosts) {
            Optional<String> bypass = search.apply(host);
            if (bypass.isPresent() || deadline.hasPassed()) {
                return bypass;
            }
        }
        return Optional.empty();
    }

    /** Reading the table of all sockets would prolong the pause, and so use up the few that the limit allows. */
    private Optional<String> findBypassOfHost(Host host) {
        return peerPorts.mayBeConnected(host.getIncarnation().listProcessDirectories(), serverPorts)
                ? ProxyBypasses.findBypass(List.of(host), deployment.getServices())
                : unixBypasses.findBypass(List.of(host));
    }
}
