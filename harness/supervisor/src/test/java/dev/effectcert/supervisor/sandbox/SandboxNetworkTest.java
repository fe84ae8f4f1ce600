package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.supervisor.engine.HostClient;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SandboxNetworkTest extends SandboxFixture {
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @BeforeEach
    void openDefaultSandbox() throws IOException {
        openSandbox("{}");
    }

    @AfterEach
    void stopEventLoop() {
        var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void shouldLetABuildReachOnlyTheListenersOfItsOwnNetwork() throws Exception {
        try (ServerSocket machineListener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            String script =
                    "true </dev/tcp/127.0.0.1/" + machineListener.getLocalPort() + " && echo connected || echo refused";
            assertThat(runScript(script)).isEqualTo("refused\n");

            openListener(machineListener.getLocalPort(), new CountDownLatch(0));
            assertThat(runScript(script)).isEqualTo("connected\n");
        }
    }

    @Test
    void shouldReachTheServerOfABuildOnlyThroughItsNetwork() throws Exception {
        Vertx vertx = VertxRuntime.createVertxForAliases(1);
        try (PortReservation port = PortReservation.reserve();
                HostClient client = new HostClient(
                        vertx, getNamespace(NODE).getNetwork(), port.getPort(), Duration.ofSeconds(20), text -> text)) {
            startCommand(null, "perl", "-MIO::Socket::INET", "-e", """
                    $server = IO::Socket::INET->new(LocalAddr => "127.0.0.1:$ARGV[0]", Listen => 8);
                    while ($client = $server->accept) {
                      sysread $client, $request, 4096;
                      print $client "HTTP/1.0 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n";
                    }
                    """, Integer.toString(port.getPort()));

            await().until(client::checkHealth, HostClient.Health.HEALTHY::equals);
            assertThatThrownBy(() -> new Socket(NetUtil.LOCALHOST4, port.getPort()).close())
                    .isInstanceOf(ConnectException.class);
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }

    @Test
    void shouldEndEachConnectionWhenTheAgentClosesIt() throws Exception {
        int connectionCount = 300;
        CountDownLatch closures = new CountDownLatch(connectionCount);
        SocketAddress address = openListener(0, closures);

        for (int index = 0; index < connectionCount; index++) {
            try (SocketChannel socket = getNamespace(NODE).getNetwork().openSocket()) {
                socket.connect(address);
            }
        }

        assertThat(closures.await(30, TimeUnit.SECONDS)).isTrue();
    }

    private SocketAddress openListener(int port, CountDownLatch closures) {
        return new ServerBootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<NioServerSocketChannel>)
                        getNamespace(NODE).getNetwork()::openNioListener)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var _ = channel.closeFuture().addListener(_ -> closures.countDown());
                    }
                })
                .bind(NetUtil.LOCALHOST4, port)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    }
}
