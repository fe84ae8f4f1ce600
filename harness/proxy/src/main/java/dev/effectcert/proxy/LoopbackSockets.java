package dev.effectcert.proxy;

import dev.effectcert.transport.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens the loopback sockets of one proxy, and closes them together. Thread-safe. */
final class LoopbackSockets implements AutoCloseable {
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
    private final ConnectionBudget.Account connections;

    /** A server in {@code network}. It sees {@code client} as the address of its client, unless that is null. */
    record Destination(
            Network network,
            InetSocketAddress server,
            @Nullable InetAddress client) {}

    LoopbackSockets(ConnectionBudget.Account connections) {
        this.connections = connections;
    }

    /** Blocks until every socket is closed. */
    @Override
    public void close() {
        var _ = channels.close().awaitUninterruptibly();
    }

    void startClosing() {
        var _ = channels.close();
    }

    /** Listens on a free port and returns it. An accepted channel is not read until {@code acceptor} says so. */
    int openListener(EventLoop eventLoop, Consumer<SocketChannel> acceptor) {
        return openListener(Network.MACHINE, 0, eventLoop, acceptor);
    }

    /** Listens on {@code port} of {@code listenerNetwork}, or on a free one for 0. */
    int openListener(Network listenerNetwork, int port, EventLoop eventLoop, Consumer<SocketChannel> acceptor) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<NioServerSocketChannel>) listenerNetwork::openNioListener)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, createReadAllocator())
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        channels.add(channel);
                        countConnection(channel);
                        acceptor.accept(channel);
                    }
                })
                .bind(NetUtil.LOCALHOST4, port);
        channels.add(binding.channel());
        return ((InetSocketAddress) binding.syncUninterruptibly().channel().localAddress()).getPort();
    }

    /** Connects to {@code port} as the server of {@code connection}. */
    void connectServer(EventLoop eventLoop, int port, Connection connection) {
        connectServer(eventLoop, locatePort(port), connection);
    }

    void connectServer(EventLoop eventLoop, Destination destination, Connection connection) {
        var _ = openServerChannel(eventLoop, destination, connection);
    }

    /** Like {@link #connectServer}, for a client on another agent, whose connection no listener has counted. */
    void connectTunnel(EventLoop eventLoop, Destination destination, Connection connection) {
        countConnection(openServerChannel(eventLoop, destination, connection));
    }

    Destination locatePort(int port) {
        return new Destination(Network.MACHINE, new InetSocketAddress(NetUtil.LOCALHOST4, port), null);
    }

    private void countConnection(Channel channel) {
        connections.addConnection();
        var _ = channel.closeFuture().addListener(_ -> connections.removeConnection());
    }

    private Channel openServerChannel(EventLoop eventLoop, Destination destination, Connection connection) {
        ChannelFuture connecting = new Bootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<NioSocketChannel>) destination.network()::openNioChannel)
                .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .option(ChannelOption.AUTO_READ, false)
                .option(ChannelOption.RECVBUF_ALLOCATOR, createReadAllocator())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(
                        destination.server(),
                        destination.client() == null ? null : new InetSocketAddress(destination.client(), 0));
        // If the network has ended, no socket was opened, and a closed group would throw on its placeholder.
        if (connecting.channel().isOpen()) {
            channels.add(connecting.channel());
        }
        var _ = connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                SocketChannel channel = (SocketChannel) connecting.channel();
                connection.attachServer(new ChannelSocket(channel));
            } else {
                connection.refuseClient();
            }
        });
        return connecting.channel();
    }

    /** Netty's default shrinks to 64 bytes after small polls. One read delimits an unframed message, which that would split. */
    private static AdaptiveRecvByteBufAllocator createReadAllocator() {
        return new AdaptiveRecvByteBufAllocator(/* minimum= */ 2048, /* initial= */ 2048, /* maximum= */ 65_536);
    }
}
