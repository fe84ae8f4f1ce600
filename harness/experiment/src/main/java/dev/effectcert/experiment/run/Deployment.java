package dev.effectcert.experiment.run;

import dev.effectcert.evidence.PreviousBuild;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.proxy.LinkRoutes;
import dev.effectcert.proxy.LinkTarget;
import dev.effectcert.proxy.Route;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.IsolatedNode;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.task.Waits;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This agent's hosts and services of the main deployment or of one cell, and the routes of their links. Thread-safe. */
public final class Deployment implements LinkRoutes, AutoCloseable {
    private final DeploymentContext context;
    private final LinkRoutes remoteRoutes;
    private final EngineLauncher launcher;
    private final Topology topology;
    private final AtomicBoolean hasSocketFailure = new AtomicBoolean();
    private final List<Service> services = new CopyOnWriteArrayList<>();
    private final SortedMap<Integer, Host> hosts = new ConcurrentSkipListMap<>();
    private @Nullable Members members;
    private volatile @Nullable PreviousBuild previousBuild;

    /** The deployment owns {@code launcher}. {@code remoteRoutes} leads to its processes on other agents. */
    public Deployment(DeploymentContext context, EngineLauncher launcher, LinkRoutes remoteRoutes) {
        this.context = context;
        this.launcher = launcher;
        this.remoteRoutes = remoteRoutes;
        topology = new Topology(context.manifest(), launcher.getHostCount());
    }

    /** Starts the services in manifest order, and the members of each together. */
    public void startServices(LinkProxy proxy) {
        observeMembers(proxy);
        for (ServiceSpec spec : context.manifest().services()) {
            List<Service> members = IntStream.range(0, spec.countMembers())
                    .mapToObj(index -> createMember(proxy, spec, index))
                    .toList();
            services.addAll(members);
            context.tasks().runInParallel(members, Service::ensureRunning);
        }
    }

    /** Makes the hosts start as {@code build}. Must precede {@link #startHosts}. */
    public void setPreviousBuild(PreviousBuild build) {
        previousBuild = build;
    }

    /** Starts all of a few hosts at once. */
    public void startHosts(LinkProxy proxy, List<Integer> indexes) {
        startHosts(proxy, indexes, indexes.size());
    }

    public void startHosts(LinkProxy proxy, List<Integer> indexes, int maxConcurrentStarts) {
        observeMembers(proxy);
        Semaphore starts = new Semaphore(maxConcurrentStarts);
        context.tasks().runInParallel(indexes, index -> {
            Host host = createHost(proxy, index);
            hosts.put(index, host);
            Waits.acquirePermit(starts);
            CompletableFuture<?> start = context.tasks().forkTask(host::ensureRunning);
            // A host may wait for its peers before it reports ready, so it cannot keep its permit until then.
            Waits.awaitCompletion(
                    start,
                    context.manifest()
                            .host()
                            .startTimeout()
                            .multipliedBy(maxConcurrentStarts)
                            .dividedBy(2L * indexes.size()));
            starts.release();
            Waits.awaitResult(start);
        });
    }

    /** Returns every member of every service, in start order. */
    public List<Service> getServices() {
        return List.copyOf(services);
    }

    /** Follows the start of the services or the hosts. */
    public synchronized Members getMembers() {
        return Objects.requireNonNull(members);
    }

    public Service getMember(NodeId member) {
        return services.get(getMembers().ids().indexOf(member));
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
        Optional<? extends Supervisor> process = switch (target) {
            case LinkTarget.Service(String name, int _) ->
                services.stream()
                        .filter(service -> service.getName().equals(name))
                        .findFirst();
            case LinkTarget.Host(int index) -> Optional.ofNullable(hosts.get(index));
        };
        return process.isPresent() ? new Route.Local(process.get().getPort()) : remoteRoutes.findRoute(target);
    }

    @Override
    public void close() {
        stopObservingMembers();
        launcher.close();
        hosts.values().forEach(Host::close);
        services.forEach(Service::close);
    }

    private synchronized void observeMembers(LinkProxy proxy) {
        if (members == null) {
            members = Members.observeLinks(
                    context.manifest(),
                    proxy.getMemberLinks(),
                    context.gateway().getRecorder(),
                    context.serviceDelayThreshold());
        }
    }

    private synchronized void stopObservingMembers() {
        if (members != null) {
            members.monitor().stopMonitoring();
        }
    }

    private Service createMember(LinkProxy proxy, ServiceSpec spec, int index) {
        NodeId member = NodeId.ofMember(spec.name(), index);
        IsolatedNode node = isolateNode(member);
        if (node != null) {
            proxy.openMemberLinks(member, node.namespace().getNetwork());
        }
        Service service = new Service(
                context.namePrefix(),
                spec,
                services,
                launcher,
                context.tasks(),
                context.gateway().getRecorder(),
                node);
        recordPowerLosses(service, member);
        return service;
    }

    private Host createHost(LinkProxy proxy, int index) {
        IsolatedNode node = isolateNode(NodeId.ofHost(index));
        HostLinks links = node == null
                ? proxy.openLinks(index)
                : proxy.openLinks(index, node.namespace().getNetwork());
        Host host = new Host(index, context, launcher, links, services, topology, node, previousBuild);
        recordPowerLosses(host, NodeId.ofHost(index));
        return host;
    }

    private void recordPowerLosses(Supervisor process, NodeId node) {
        process.setPowerLossListener(loss -> context.gateway()
                .getRecorder()
                .recordEvent(new PowerLost(node, loss.droppedBytes(), loss.revertedFileCount())));
    }

    /** Returns null if the processes share one network. */
    private @Nullable IsolatedNode isolateNode(NodeId node) {
        if (context.sharesNetwork()) {
            return null;
        }
        List<Integer> ports = topology.listPorts(node);
        NamespaceSpec spec = new NamespaceSpec(
                topology.getAddress(node), Topology.RANGE_PREFIX_LENGTH, topology.getProxyPort(), ports);
        List<InetSocketAddress> addresses = ports.stream()
                .map(port -> new InetSocketAddress(InetAddress.ofLiteral(topology.getListenAddress(node, port)), port))
                .toList();
        return new IsolatedNode(
                node.index(),
                launcher.createNamespace(spec, this::recordSocketFailure),
                addresses,
                topology.createVariables(node));
    }

    /** The engine sees a refused connection, which no fault explains. One record blocks the run. */
    private void recordSocketFailure(RuntimeException failure) {
        if (hasSocketFailure.compareAndSet(false, true)) {
            context.gateway().getRecorder().recordEvent(new HarnessFailed(String.valueOf(failure.getMessage())));
        }
    }
}
