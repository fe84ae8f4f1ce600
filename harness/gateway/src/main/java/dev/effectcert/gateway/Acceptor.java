package dev.effectcert.gateway;

import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.transport.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** Gives the connections of the listening socket to each loop in turn. Confined to the first loop. */
final class Acceptor extends ChannelInboundHandlerAdapter {
    private static final String HOST = "127.0.0.1";

    private final List<ConnectionLoop> loops;
    private final RequestRouter router;
    private int loopIndex;
    private boolean hasFailed;

    Acceptor(List<ConnectionLoop> loops, RequestRouter router) {
        this.loops = loops;
        this.router = router;
    }

    /** Blocks until the socket listens on {@code port}, or a free one for 0, and returns it. It closes with its event loop at the latest. */
    GatewayListener bindSocket(Network network, int port) {
        Channel listener = network.openEpollListener();
        listener.pipeline().addLast(this);
        var _ = loops.getFirst().getEventLoop().register(listener).syncUninterruptibly();
        // By default epoll accepts one connection per iteration, and the time in the backlog would go unrecorded.
        listener.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(NetUtil.SOMAXCONN));
        var _ = listener.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port))
                .syncUninterruptibly();
        return new GatewayListener(
                "http://" + HOST + ":" + ((InetSocketAddress) listener.localAddress()).getPort(), listener);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        EpollSocketChannel channel = (EpollSocketChannel) message;
        loopIndex = (loopIndex + 1) % loops.size();
        ConnectionLoop loop = loops.get(loopIndex);
        channel.pipeline().addLast(new RequestDecoder(), new Connection(channel, loop, router));
        var _ = loop.getEventLoop().register(channel);
    }

    /** An engine whose connection was not accepted may have given up an attempt, so the observation has a gap. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!hasFailed) {
            hasFailed = true;
            loops.getFirst().recordEvent(new HarnessFailed("the gateway failed to accept a connection: " + cause));
        }
    }
}
