package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.transport.Network;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoopbackSocketsTest {
    private static final Network ENDED_NETWORK = new Network() {
        @Override
        public NioSocketChannel openNioChannel() {
            throw new ChannelException("the namespace has ended");
        }
    };

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterEach
    void stopEventLoops() {
        var _ = eventLoops.shutdownGracefully();
    }

    @Test
    void shouldRefuseAClientThatConnectsWhileItsCellIsClosed() {
        CompletableFuture<Connection> refusal = new CompletableFuture<>();
        Connection connection = new Connection(
                new Connection.Policy() {
                    @Override
                    public void onClosed(Connection closed) {
                        refusal.complete(closed);
                    }
                },
                Framer.NONE,
                ConnectionObserver.NONE);
        LoopbackSockets sockets = new LoopbackSockets(new ConnectionBudget(100).openAccount(1, _ -> {}));
        sockets.close();

        sockets.connectServer(
                eventLoops.next(),
                new LoopbackSockets.Destination(ENDED_NETWORK, new InetSocketAddress(NetUtil.LOCALHOST4, 0), null),
                connection);

        assertThat(refusal).succeedsWithin(Duration.ofSeconds(10)).isSameAs(connection);
    }
}
