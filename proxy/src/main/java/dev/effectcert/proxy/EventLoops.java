package dev.effectcert.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Creates the proxy's event loops, and the loopback sockets that run on them. */
final class EventLoops {
    private static final int MAX_EVENT_LOOPS = 8;

    private EventLoops() {}

    static EventLoopGroup createGroup(String name) {
        int eventLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOPS);
        return new MultiThreadIoEventLoopGroup(
                eventLoopCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    /** Closes every socket of {@code group}, and blocks until its threads have ended. */
    static void closeGroup(EventLoopGroup group) {
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Listens on a free port and returns it. An accepted channel is not read until {@code acceptor} says so. */
    static int openListener(EventLoop eventLoop, Consumer<SocketChannel> acceptor) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptor.accept(channel);
                    }
                })
                .bind(NetUtil.LOCALHOST4, 0);
        return ((InetSocketAddress) binding.syncUninterruptibly().channel().localAddress()).getPort();
    }

    /** Connects to {@code port} as the server of {@code connection}. */
    static void connectServer(EventLoop eventLoop, int port, Connection connection) {
        ChannelFuture connecting = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(NetUtil.LOCALHOST4, port);
        var _ = connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                connection.attachServer(new ChannelSocket((SocketChannel) connecting.channel()));
            } else {
                connection.refuseClient();
            }
        });
    }
}
