package dev.effectcert.proxy;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Network;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The TCP proxy between one deployment's hosts on this agent and their services and peers. Thread-safe. */
public abstract sealed class LinkProxy implements AutoCloseable permits RunProxy, CellProxy {
    private static final int CORES_PER_TRUNK = 4;

    private final LinkSettings settings;
    private final LinkRoutes routes;
    private final Tunnels tunnels;
    private final EventLoopGroup eventLoops;
    private final LoopbackSockets sockets;
    /** Control racers and their service are part of the agent. */
    private final LoopbackSockets controlSockets;
    /** Those of the run's main proxy and of its cells. */
    private final List<LoopbackSockets> runSockets;

    private final NodeLinks nodeLinks;
    private final Map<Integer, HostLinks> linksByHost = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> incomingPortsByHost = new ConcurrentHashMap<>();

    LinkProxy(LinkSettings settings, LinkRoutes routes, ProxyResources resources, EventLoopGroup eventLoops) {
        this.settings = settings;
        this.routes = routes;
        this.eventLoops = eventLoops;
        tunnels = resources.tunnels();
        runSockets = resources.runSockets();
        sockets = new LoopbackSockets(resources.connections());
        controlSockets = new LoopbackSockets(resources.connections());
        runSockets.add(sockets);
        nodeLinks = new NodeLinks(settings, routes, sockets, tunnels, eventLoops);
    }

    /** Opens the links of {@code host}, which has the network namespace {@code network}. Blocks. */
    public HostLinks openLinks(int host, Network network) {
        EventLoop eventLoop = selectEventLoop(host);
        HostLinks links = createHostLinks(host, eventLoop);
        nodeLinks.openHostLinks(host, network, eventLoop, links);
        linksByHost.put(host, links);
        return links;
    }

    /** Opens the links of {@code member}, which has the network namespace {@code network}. Blocks. */
    public void openMemberLinks(NodeId member, Network network) {
        nodeLinks.openMemberLinks(member, network);
    }

    public MemberLinks getMemberLinks() {
        return nodeLinks.getMemberLinks();
    }

    /** {@code listener} runs on an event loop for each connection that a node opens from a namespace of its own. */
    public void setLinkListener(Consumer<Link> listener) {
        nodeLinks.setListener(listener);
    }

    /** Opens the listening ports of {@code host}, which stay open across its restarts. Blocks. */
    public HostLinks openLinks(int host) {
        EventLoop eventLoop = selectEventLoop(host);
        HostLinks links = createHostLinks(host, eventLoop);
        for (ServiceSpec service : settings.manifest().services()) {
            LinkTarget target = new LinkTarget.Service(service.name());
            monitorRoute(target);
            Function<LinkKind, Consumer<SocketChannel>> acceptors =
                    kind -> channel -> connectTarget(eventLoop, target, links.addConnection(channel, kind, target));
            links.openPort(EnvironmentVariables.getServicePortName(service.name()), acceptors.apply(LinkKind.SERVICE));
            if (service.claimLink()) {
                links.openPort(EnvironmentVariables.getClaimPortName(service.name()), acceptors.apply(LinkKind.CLAIM));
            }
        }
        if (settings.manifest().capabilities().contains(Capability.PEER_LINKS)) {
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
        HostLinks links = new HostLinks(eventLoop, settings, controlSockets, null);
        LinkKind kind = settings.hasClaimLink() ? LinkKind.CLAIM : LinkKind.SERVICE;
        LinkTarget target = new LinkTarget.Service(portVariable);
        links.openPort(
                portVariable,
                channel -> controlSockets.connectServer(eventLoop, port, links.addConnection(channel, kind, target)));
        return links;
    }

    public HostLinks getLinks(int host) {
        return Objects.requireNonNull(linksByHost.get(host), () -> "the links of host " + host + " are not open");
    }

    @Override
    public void close() {
        if (eventLoops.isShuttingDown()) {
            return;
        }
        linksByHost.values().forEach(HostLinks::stopObserving);
        sockets.close();
        controlSockets.close();
        runSockets.remove(sockets);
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

    abstract HostLinks createHostLinks(int host, EventLoop eventLoop);

    LinkSettings getSettings() {
        return settings;
    }

    LoopbackSockets getSockets() {
        return sockets;
    }

    NodeLinks getNodeLinks() {
        return nodeLinks;
    }

    /** Each event loop has a trunk of its own, so hosts whose services are on another agent use few, and share their packets. */
    private EventLoop selectEventLoop(int host) {
        boolean hasRemoteService = settings.manifest().services().stream()
                .anyMatch(service -> routes.findRoute(new LinkTarget.Service(service.name())) instanceof Route.Remote);
        if (!hasRemoteService) {
            return eventLoops.next();
        }
        List<EventExecutor> trunkLoops = StreamSupport.stream(eventLoops.spliterator(), false)
                .limit(Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_TRUNK))
                .toList();
        return (EventLoop) trunkLoops.get(host % trunkLoops.size());
    }

    private void monitorRoute(LinkTarget target) {
        if (routes.findRoute(target) instanceof Route.Remote(Address address)) {
            tunnels.monitorAgent(address, eventLoops);
        }
    }

    private void openPeerLinks(int host, EventLoop eventLoop, HostLinks links) {
        IntStream.range(0, settings.hostCount()).mapToObj(LinkTarget.Host::new).forEach(this::monitorRoute);
        incomingPortsByHost.put(host, sockets.openListener(eventLoop, channel -> {
            LinkTarget target = new LinkTarget.Host(host);
            connectRoute(
                    eventLoop,
                    target,
                    routes.findRoute(target),
                    links.addConnection(channel, LinkKind.INCOMING_PEER, target));
        }));
        links.openPort(
                EnvironmentVariables.PEER_PROXY_PORT,
                channel -> PeerHandshake.readRequest(
                        channel,
                        routes,
                        target -> connectTarget(
                                eventLoop, target, links.addConnection(channel, LinkKind.OUTGOING_PEER, target))));
    }

    private void connectTarget(EventLoop eventLoop, LinkTarget target, Connection connection) {
        connectRoute(eventLoop, target, findRoute(target), connection);
    }

    private void connectRoute(EventLoop eventLoop, LinkTarget target, @Nullable Route route, Connection connection) {
        switch (route) {
            case null -> connection.refuseClient();
            case Route.Local(int port) -> sockets.connectServer(eventLoop, port, connection);
            case Route.Remote(Address address) ->
                tunnels.connectServer(eventLoop, address, TunnelServer.formatTarget(target), connection);
        }
    }
}
