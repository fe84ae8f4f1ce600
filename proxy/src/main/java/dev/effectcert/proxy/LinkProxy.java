package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.StallMonitor;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TCP proxy between one run's hosts on this agent and their services and peers. Thread-safe. */
public final class LinkProxy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LinkProxy.class);
    private static final Duration TUNNEL_TIMEOUT = Duration.ofSeconds(10);

    private final Plan plan;
    private final Manifest manifest;
    private final boolean hasClaimLink;
    private final String runId;
    private final LinkRoutes routes;
    private final JsonClient tunnelClient;
    private final Recorder recorder;
    private final EventLoopGroup eventLoops = EventLoops.createGroup("link-proxy");
    private final Map<Integer, HostLinks> linksByHost = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> incomingPortsByHost = new ConcurrentHashMap<>();
    private final Set<Address> monitoredAgents = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean hasTunnelFailed = new AtomicBoolean();

    public LinkProxy(Plan plan, String runId, LinkRoutes routes, JsonClient tunnelClient, Recorder recorder) {
        this.plan = plan;
        manifest = plan.getManifest();
        hasClaimLink = manifest.services().stream().anyMatch(ServiceSpec::claimLink);
        this.runId = runId;
        this.routes = routes;
        this.tunnelClient = tunnelClient;
        this.recorder = recorder;
        eventLoops.forEach(eventLoop ->
                new StallMonitor(plan.getStallThreshold(), recorder::recordEvent).monitorEventLoop(eventLoop));
    }

    /** Opens the listening ports of {@code host}, which stay open across its restarts. Blocks. */
    public HostLinks openLinks(int host) {
        EventLoop eventLoop = eventLoops.next();
        HostLinks links = new HostLinks(eventLoop, hasClaimLink, plan, recorder);
        for (ServiceSpec service : manifest.services()) {
            LinkTarget target = new LinkTarget.Service(service.name());
            monitorRoute(target);
            Consumer<Connection> connector = connection -> connectTarget(eventLoop, target, connection);
            links.openLink(EnvironmentVariables.getServicePortName(service.name()), LinkKind.SERVICE, connector);
            if (service.claimLink()) {
                links.openLink(EnvironmentVariables.getClaimPortName(service.name()), LinkKind.CLAIM, connector);
            }
        }
        if (manifest.capabilities().contains(Capability.PEER_LINKS)) {
            openPeerLinks(host, eventLoop, links);
        }
        linksByHost.put(host, links);
        return links;
    }

    /**
     * Opens one link to the harness's own service at {@code port}, for a control racer. It is a claim link if the
     * engine's hosts have one, so that the control passes through the same rules.
     */
    public HostLinks openControlLink(String portVariable, int port) {
        EventLoop eventLoop = eventLoops.next();
        HostLinks links = new HostLinks(eventLoop, hasClaimLink, plan, recorder);
        links.openLink(
                portVariable,
                hasClaimLink ? LinkKind.CLAIM : LinkKind.SERVICE,
                connection -> EventLoops.connectServer(eventLoop, port, connection));
        return links;
    }

    public HostLinks getLinks(int host) {
        return Objects.requireNonNull(linksByHost.get(host), () -> "the links of host " + host + " are not open");
    }

    @Override
    public void close() {
        EventLoops.closeGroup(eventLoops);
    }

    String getRunId() {
        return runId;
    }

    /** Resolves a local host to its incoming link, so that its partitions also apply to connections from its peers. */
    @Nullable
    Route findRoute(LinkTarget target) {
        Route route = routes.findRoute(target);
        if (route instanceof Route.Local && target instanceof LinkTarget.Host(int host)) {
            Integer port = incomingPortsByHost.get(host);
            return port == null ? null : new Route.Local(port);
        }
        return route;
    }

    /** Joins {@code socket}, from another agent, to the local {@code port}. */
    void acceptTunnel(NetSocket socket, int port) {
        EventLoop eventLoop = eventLoops.next();
        TunnelSocket.wrapSocket(
                socket.pause(),
                /* isInitiator= */ false,
                eventLoop,
                this::recordBrokenTunnel,
                client -> {
                    Connection connection = new Connection(new Connection.Policy() {}, Framer.NONE);
                    connection.attachClient(client);
                    EventLoops.connectServer(eventLoop, port, connection);
                });
    }

    /** Blocks until every event loop has run a task. */
    void awaitEventLoops() {
        eventLoops.forEach(eventLoop -> {
            var _ = eventLoop.submit(() -> {}).syncUninterruptibly();
        });
    }

    private void recordBrokenTunnel() {
        recordTunnelFailure("a connection between two agents broke while it carried an engine link");
    }

    /** The engine sees what it would in a service crash, so without this record its repeats would look unjustified. */
    private void recordTunnelFailure(String message) {
        // One record blocks the run, and an engine may reconnect without any delay.
        if (hasTunnelFailed.compareAndSet(false, true)) {
            recorder.recordEvent(new HarnessFailed(message));
            LOG.warn("Run {}: {}", runId, message);
        }
    }

    private void monitorRoute(LinkTarget target) {
        if (routes.findRoute(target) instanceof Route.Remote(Address address) && monitoredAgents.add(address)) {
            TunnelMonitor monitor = new TunnelMonitor(
                    plan.getStallThreshold(),
                    () -> tunnelClient.callEndpointAsync(address, TunnelServer.PROBE, runId, TUNNEL_TIMEOUT),
                    recorder::recordEvent,
                    recorder.getTimeNs());
            long periodNs = plan.getStallThreshold().toNanos() / TunnelMonitor.CHECKS_PER_THRESHOLD;
            var _ = eventLoops.scheduleWithFixedDelay(
                    () -> monitor.checkAgent(recorder.getTimeNs()), 0, periodNs, TimeUnit.NANOSECONDS);
        }
    }

    private void openPeerLinks(int host, EventLoop eventLoop, HostLinks links) {
        IntStream.range(0, plan.getProfile().hosts())
                .mapToObj(LinkTarget.Host::new)
                .forEach(this::monitorRoute);
        incomingPortsByHost.put(host, EventLoops.openListener(eventLoop, channel -> {
            LinkTarget target = new LinkTarget.Host(host);
            connectRoute(
                    eventLoop, target, routes.findRoute(target), links.addConnection(channel, LinkKind.INCOMING_PEER));
        }));
        links.openPort(EnvironmentVariables.PEER_PROXY_PORT, channel -> {
            channel.pipeline()
                    .addLast(new PeerHandshake(
                            target -> routes.findRoute(target) != null,
                            target -> connectTarget(
                                    eventLoop, target, links.addConnection(channel, LinkKind.OUTGOING_PEER))));
            channel.config().setAutoRead(true);
        });
    }

    private void connectTarget(EventLoop eventLoop, LinkTarget target, Connection connection) {
        connectRoute(eventLoop, target, findRoute(target), connection);
    }

    private void connectRoute(EventLoop eventLoop, LinkTarget target, @Nullable Route route, Connection connection) {
        switch (route) {
            case null -> connection.refuseClient();
            case Route.Local(int port) -> EventLoops.connectServer(eventLoop, port, connection);
            case Route.Remote(Address address) ->
                tunnelClient
                        .openSocket(address, TunnelServer.formatPath(runId, target), TUNNEL_TIMEOUT)
                        .onSuccess(socket -> TunnelSocket.wrapSocket(
                                socket,
                                /* isInitiator= */ true,
                                eventLoop,
                                this::recordBrokenTunnel,
                                connection::attachServer))
                        .onFailure(failure -> {
                            // A target that has not started yet is refused on its own agent too.
                            if (!(failure instanceof HttpStatusException refusal
                                    && refusal.getStatus() == TunnelServer.UNKNOWN_TARGET_STATUS)) {
                                recordTunnelFailure("cannot open a tunnel to " + target + ": " + failure.getMessage());
                            }
                            eventLoop.execute(connection::refuseClient);
                        });
        }
    }
}
