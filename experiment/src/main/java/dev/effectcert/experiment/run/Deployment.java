package dev.effectcert.experiment.run;

import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.proxy.LinkRoutes;
import dev.effectcert.proxy.LinkTarget;
import dev.effectcert.proxy.Route;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.Network;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This agent's hosts and services in one run, and the routes of their links. Thread-safe. */
public final class Deployment implements LinkRoutes, AutoCloseable {
    // Starting more hosts at once finishes no sooner, and uses up each one's startTimeout.
    private static final int MAX_CONCURRENT_STARTS =
            Math.max(8, 2 * Runtime.getRuntime().availableProcessors());

    private final RunContext context;
    private final EngineLauncher launcher;
    private final List<Service> services = new CopyOnWriteArrayList<>();
    private final SortedMap<Integer, Host> hosts = new ConcurrentSkipListMap<>();

    public Deployment(RunContext context, RunDirectory directory, Sandbox sandbox) {
        this.context = context;
        launcher = new EngineLauncher(
                Path.of(context.assignment().buildDirectory()),
                directory,
                sandbox,
                context.plan().getProfile().hosts());
    }

    /** Starts the services in manifest order, if this agent runs them. */
    public void startServices() {
        if (!runsServices()) {
            return;
        }
        for (ServiceSpec spec : context.plan().getManifest().services()) {
            services.add(new Service(
                    spec, services, launcher, context.tasks(), context.gateway().getRecorder()));
            services.getLast().ensureRunning();
        }
    }

    public void startHosts(LinkProxy proxy) {
        List<Integer> indexes = context.listOwnGroups().stream()
                .flatMap(group -> IntStream.range(group.firstHost(), group.firstHost() + group.hostCount())
                        .boxed())
                .toList();
        context.recordEvent(new ServiceLatencyMonitored());
        startHosts(proxy, indexes);
    }

    public void startHosts(LinkProxy proxy, List<Integer> indexes) {
        Semaphore starts = new Semaphore(MAX_CONCURRENT_STARTS);
        context.tasks().runInParallel(indexes, index -> {
            Host host = new Host(index, context, launcher, proxy.openLinks(index));
            hosts.put(index, host);
            Waits.acquirePermit(starts);
            CompletableFuture<?> start = context.tasks().forkTask(host::ensureRunning);
            // A host may wait for its peers before it reports ready, so it cannot keep its permit until then.
            Waits.awaitCompletion(
                    start,
                    context.plan()
                            .getManifest()
                            .host()
                            .startTimeout()
                            .multipliedBy(MAX_CONCURRENT_STARTS)
                            .dividedBy(2L * indexes.size()));
            starts.release();
            Waits.awaitResult(start);
        });
    }

    public List<Service> getServices() {
        return List.copyOf(services);
    }

    public Collection<Host> getHosts() {
        return Collections.unmodifiableCollection(hosts.values());
    }

    public Host getHost(int index) {
        return Objects.requireNonNull(hosts.get(index), () -> "host " + index + " does not run on this agent");
    }

    /** Returns the host {@code preferredIndex} if it is available, or else the next available one of this agent. */
    public Optional<Host> findAvailableHost(int preferredIndex) {
        return Stream.concat(
                        hosts.tailMap(preferredIndex).values().stream(),
                        hosts.headMap(preferredIndex).values().stream())
                .filter(Host::isAvailable)
                .findFirst();
    }

    public int countReadyHosts() {
        return (int) hosts.values().stream().filter(Host::isReady).count();
    }

    @Override
    public @Nullable Route findRoute(LinkTarget target) {
        return switch (target) {
            case LinkTarget.Service(String name) -> findServiceRoute(name);
            case LinkTarget.Host(int index) -> findHostRoute(index);
        };
    }

    @Override
    public Network getNetwork() {
        return launcher.getNetwork();
    }

    @Override
    public void close() {
        launcher.close();
        hosts.values().forEach(Host::close);
        services.forEach(Service::close);
    }

    private boolean runsServices() {
        return context.assignment().agentIndex() == 0;
    }

    private @Nullable Route findServiceRoute(String name) {
        if (!runsServices()) {
            return new Route.Remote(context.assignment().agents().getFirst());
        }
        return services.stream()
                .filter(service -> service.getName().equals(name))
                .findFirst()
                .map(service -> new Route.Local(service.getPort()))
                .orElse(null);
    }

    private @Nullable Route findHostRoute(int index) {
        Host host = hosts.get(index);
        if (host != null) {
            return new Route.Local(host.getPort());
        }
        Assignment assignment = context.assignment();
        return context.plan().getGroups().stream()
                .filter(group -> group.containsHost(index) && !assignment.ownsGroup(group.index()))
                .findFirst()
                .map(group -> new Route.Remote(
                        assignment.agents().get(assignment.run().getAgentOfGroup(group.index()))))
                .orElse(null);
    }
}
