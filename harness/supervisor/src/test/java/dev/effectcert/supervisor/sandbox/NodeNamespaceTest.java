package dev.effectcert.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.supervisor.namespace.NamespaceSpec;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.namespace.NodeNamespaces;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeNamespaceTest extends SandboxFixture {
    private static final InetAddress MEMBER = InetAddress.ofLiteral("127.100.100.1");
    private static final InetAddress PEER = InetAddress.ofLiteral("127.100.100.2");
    private static final InetAddress LOCALHOST = InetAddress.ofLiteral("127.0.0.1");
    private static final int PROXY_PORT = 21_002;
    private static final int PORT = 80;

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
    private final List<RuntimeException> failures = new CopyOnWriteArrayList<>();
    private final List<NodeNamespace> namespaces = new ArrayList<>();

    @AfterEach
    void closeNamespaces() {
        namespaces.forEach(NodeNamespace::close);
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDeliverAConnectionWithBothAddresses(boolean usesSandbox) throws Exception {
        if (usesSandbox) {
            openSandbox("enabled: true");
        }
        NodeNamespace namespace = createNamespace(MEMBER);
        openListener(namespace, new InetSocketAddress(LOCALHOST, PROXY_PORT));

        String output = runScript(
                namespace,
                "exec 3<>/dev/tcp/%s/%d; id -u; grep CapEff /proc/self/status".formatted(PEER.getHostAddress(), PORT));

        Channel channel = acceptedChannels.take();
        assertThat(channel.localAddress()).isEqualTo(new InetSocketAddress(PEER, PORT));
        assertThat(((InetSocketAddress) channel.remoteAddress()).getAddress()).isEqualTo(MEMBER);
        assertThat(output).isEqualTo(runScript(null, "id -u; grep CapEff /proc/self/status"));
    }

    @Test
    void shouldLetAServerListenOnTheWildcardAddressWhileItsNodeIsConnectedToThatPortOfAPeer() throws Exception {
        NodeNamespace namespace = createNamespace(MEMBER);
        openListener(namespace, new InetSocketAddress(LOCALHOST, PROXY_PORT));
        try (SocketChannel outgoing = namespace.getNetwork().openSocket();
                SocketChannel incoming = namespace.getNetwork().openSocket()) {
            outgoing.connect(new InetSocketAddress(PEER, PORT));
            Channel proxyListener = acceptedChannels.take().parent();

            Channel server = openListener(namespace, new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), PORT));
            incoming.bind(new InetSocketAddress(PEER, 0)).connect(new InetSocketAddress(MEMBER, PORT));

            Channel channel = acceptedChannels.take();
            assertThat(channel.parent()).isSameAs(server).isNotSameAs(proxyListener);
            assertThat(((InetSocketAddress) channel.remoteAddress()).getAddress())
                    .isEqualTo(PEER);
        }
    }

    @Test
    void shouldNotConnectTwoNamespacesWithoutTheProxy() throws Exception {
        NodeNamespace namespace = createNamespace(MEMBER);
        openListener(createNamespace(PEER), new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), PORT));

        for (InetAddress address : List.of(PEER, LOCALHOST)) {
            try (SocketChannel socket = namespace.getNetwork().openSocket()) {
                assertThatThrownBy(() -> socket.connect(new InetSocketAddress(address, PORT)))
                        .isInstanceOf(ConnectException.class);
            }
        }
    }

    @Test
    void shouldReportEachSocketThatTheBrokerCannotSupply() throws Exception {
        openSandbox("enabled: true");
        NodeNamespace namespace = createNamespace(MEMBER);
        sandbox.getNodeNamespaces().close();
        await().until(() -> !sandbox.getNodeNamespaces().isAlive());

        assertThatThrownBy(() -> namespace.getNetwork().openSocket()).isInstanceOf(IOException.class);
        assertThat(failures).singleElement().asString().contains("the namespace broker has exited");
    }

    @Test
    void shouldNameTheRequirementsIfTheBrokerCannotCreateANamespace() throws Exception {
        try (NodeNamespaces broker = new NodeNamespaces(List.of("/usr/bin/unshare", "--user", "--"), () -> 0)) {
            assertThatThrownBy(() -> broker.createNamespace(createSpec(MEMBER), failures::add))
                    .hasMessageContainingAll(
                            "cannot create a network namespace: unshare", "nft_tproxy", "CAP_NET_ADMIN");
        }
    }

    private NodeNamespace createNamespace(InetAddress node) throws IOException {
        namespaces.add(sandbox.getNodeNamespaces().createNamespace(createSpec(node), failures::add));
        return namespaces.getLast();
    }

    private static NamespaceSpec createSpec(InetAddress node) {
        return new NamespaceSpec(node.getHostAddress(), 16, PROXY_PORT, List.of(PORT));
    }

    private Channel openListener(NodeNamespace namespace, InetSocketAddress address) {
        return new ServerBootstrap()
                .group(eventLoops)
                .channelFactory((ChannelFactory<NioServerSocketChannel>) namespace.getNetwork()::openNioListener)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptedChannels.add(channel);
                    }
                })
                .bind(address)
                .syncUninterruptibly()
                .channel();
    }

    private String runScript(NodeNamespace namespace, String script) throws Exception {
        sandbox.awaitPreparation();
        Path output = Files.createTempFile(root, "output", "");
        NodeDirectories directories = new NodeDirectories(
                createDirectory("data/node"), createDirectory("logs/node"), root.resolve("data/.scratch"), List.of());
        ProcessSpec spec = new ProcessSpec(
                List.of("bash", "-ec", script), sandbox.createBaseEnvironment(null), Path.of("/"), output, 10_000);
        assertThat(ProcessGroup.start(sandbox.confineProcess(
                                spec, null, namespace == null ? null : new Sandbox.Node(namespace, directories)))
                        .onExit()
                        .get())
                .isZero();
        return Files.readString(output);
    }
}
