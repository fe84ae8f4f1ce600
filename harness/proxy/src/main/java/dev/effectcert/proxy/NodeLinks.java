package dev.effectcert.proxy;

import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Network;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * The links of a deployment whose nodes each have a network namespace. A connection is accepted in the namespace of its
 * source, which identifies that, and continued in the namespace of its target. Thread-safe.
 */
final class NodeLinks {
    private final Topology topology;
    private final boolean hasPeerLinks;
    private final LinkRoutes routes;
    private final LoopbackSockets sockets;
    private final Tunnels tunnels;
    private final EventLoopGroup eventLoops;
    private final Map<NodeId, Network> networks = new ConcurrentHashMap<>();
    private final MemberLinks memberLinks = new MemberLinks();
    private volatile Consumer<Link> listener = _ -> {};

    NodeLinks(
            LinkSettings settings,
            LinkRoutes routes,
            LoopbackSockets sockets,
            Tunnels tunnels,
            EventLoopGroup eventLoops) {
        topology = new Topology(settings.manifest(), settings.hostCount());
        hasPeerLinks = settings.manifest().capabilities().contains(Capability.PEER_LINKS);
        this.routes = routes;
        this.sockets = sockets;
        this.tunnels = tunnels;
        this.eventLoops = eventLoops;
    }

    void setListener(Consumer<Link> listener) {
        this.listener = listener;
    }

    MemberLinks getMemberLinks() {
        return memberLinks;
    }

    void openMemberLinks(NodeId member, Network network) {
        new Source(member, network, eventLoops.next(), memberLinks::addConnection).openListeners();
    }

    /** {@code eventLoop} is the one that owns {@code links}. */
    void openHostLinks(int host, Network network, EventLoop eventLoop, HostLinks links) {
        NodeId node = NodeId.ofHost(host);
        Source source = new Source(node, network, eventLoop, (channel, link) -> {
            Connection connection = addConnection(links, node, channel, link);
            connection.setDataObserver(memberLinks.createObserver(link));
            return connection;
        });
        source.openListeners();
        if (hasPeerLinks) {
            links.setPort(EnvironmentVariables.PEER_PROXY_PORT, source.openListener(0, source::acceptPeerRequest));
        }
    }

    /** Returns where a tunnel from {@code source} to {@code port} of {@code target} leads, if that runs on this agent. */
    Optional<LoopbackSockets.Destination> findDestination(String source, String target, int port) {
        return topology.findNode(source)
                .flatMap(node -> topology.findLink(node, target, port))
                .filter(link -> networks.containsKey(link.target()))
                .map(this::locateEntry);
    }

    private void connectLink(EventLoop eventLoop, Link link, Connection connection) {
        if (networks.containsKey(link.target())) {
            sockets.connectServer(eventLoop, locateEntry(link), connection);
        } else if (routes.findRoute(createTarget(link.target())) instanceof Route.Remote(Address agent)) {
            tunnels.monitorAgent(agent, eventLoops);
            String target = TunnelServer.formatLink(
                    topology.getAddress(link.source()), topology.getAddress(link.target()), link.port());
            tunnels.connectServer(eventLoop, agent, target, connection);
        } else {
            connection.refuseClient();
        }
    }

    /** A connection to a host passes through that host's links too, so that its partitions apply. */
    private LoopbackSockets.Destination locateEntry(Link link) {
        return locateDestination(
                link,
                link.target().namesHost()
                        ? Topology.INBOUND_ADDRESS
                        : topology.getListenAddress(link.target(), link.port()));
    }

    private LoopbackSockets.Destination locateDestination(Link link, String serverAddress) {
        return new LoopbackSockets.Destination(
                Objects.requireNonNull(networks.get(link.target())),
                new InetSocketAddress(InetAddress.ofLiteral(serverAddress), link.port()),
                InetAddress.ofLiteral(topology.getClientAddress(link)));
    }

    private static Connection addConnection(HostLinks links, NodeId host, SocketChannel channel, Link link) {
        if (!link.source().equals(host)) {
            LinkKind kind = link.source().namesHost() ? LinkKind.INCOMING_PEER : LinkKind.INCOMING_SERVICE;
            return links.addConnection(channel, kind, createTarget(link.source().namesHost() ? host : link.source()));
        }
        LinkKind serviceKind = link.carriesClaims() ? LinkKind.CLAIM : LinkKind.SERVICE;
        return links.addConnection(
                channel, link.target().namesHost() ? LinkKind.OUTGOING_PEER : serviceKind, createTarget(link.target()));
    }

    private static Connection createPlainConnection(SocketChannel channel) {
        Connection connection = new Connection(new Connection.Policy() {}, Framer.NONE, ConnectionObserver.NONE);
        connection.attachClient(new ChannelSocket(channel));
        return connection;
    }

    private static LinkTarget createTarget(NodeId node) {
        String service = node.service();
        return service == null ? new LinkTarget.Host(node.index()) : new LinkTarget.Service(service, node.index());
    }

    /** The listeners in the namespace of one node. */
    private final class Source {
        private final NodeId node;
        private final Network network;
        private final EventLoop eventLoop;
        private final BiFunction<SocketChannel, Link, Connection> connectionFactory;

        Source(
                NodeId node,
                Network network,
                EventLoop eventLoop,
                BiFunction<SocketChannel, Link, Connection> connectionFactory) {
            this.node = node;
            this.network = network;
            this.eventLoop = eventLoop;
            this.connectionFactory = connectionFactory;
        }

        void openListeners() {
            var _ = openListener(topology.getProxyPort(), this::acceptRedirected);
            topology.mapLocalhostLinks(node).forEach((port, link) -> {
                var _ = openListener(port, channel -> acceptOutgoing(channel, link));
            });
            networks.put(node, network);
        }

        int openListener(int port, Consumer<SocketChannel> acceptor) {
            return sockets.openListener(network, port, eventLoop, acceptor);
        }

        void acceptPeerRequest(SocketChannel channel) {
            PeerHandshake.readRequest(channel, routes, peer -> {
                NodeId target = NodeId.ofHost(peer.host());
                acceptOutgoing(
                        channel,
                        new Link(node, target, topology.listPorts(target).getFirst(), false));
            });
        }

        /** The local address of such a channel is the one that its client dialed. */
        private void acceptRedirected(SocketChannel channel) {
            String address = channel.localAddress().getAddress().getHostAddress();
            int port = channel.localAddress().getPort();
            if (address.equals(Topology.INBOUND_ADDRESS)) {
                topology.findNode(channel.remoteAddress().getAddress().getHostAddress())
                        .ifPresentOrElse(
                                source -> acceptIncoming(channel, new Link(source, node, port, false)),
                                () -> createPlainConnection(channel).refuseClient());
            } else {
                topology.findLink(node, address, port)
                        .ifPresentOrElse(
                                link -> acceptOutgoing(channel, link),
                                () -> createPlainConnection(channel).refuseClient());
            }
        }

        private void acceptOutgoing(SocketChannel channel, Link link) {
            listener.accept(link);
            if (topology.permitsLink(link)) {
                connectLink(eventLoop, link, connectionFactory.apply(channel, link));
            } else {
                createPlainConnection(channel).refuseClient();
            }
        }

        private void acceptIncoming(SocketChannel channel, Link link) {
            sockets.connectServer(
                    eventLoop,
                    locateDestination(link, topology.getListenAddress(node, link.port())),
                    connectionFactory.apply(channel, link));
        }
    }
}
