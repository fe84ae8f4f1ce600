package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import dev.effectcert.proxy.monitor.LinkMonitor;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.netty.util.NetUtil;
import io.vertx.core.Vertx;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** A link proxy for an engine with one service, and the events that are recorded around it. */
public final class LinkFixture implements Recorder, AutoCloseable {
    public static final String SERVICE_PORT = EnvironmentVariables.getServicePortName("store");
    public static final String CLAIM_PORT = EnvironmentVariables.getClaimPortName("store");
    public static final LinkTarget STORE = new LinkTarget.Service("store");

    private static final Vertx VERTX = VertxRuntime.createVertx(2);
    static final Credentials CREDENTIALS = Credentials.generateRandom();

    public final Map<LinkTarget, Route> routes = new ConcurrentHashMap<>();
    public final Queue<Event> events = new ConcurrentLinkedQueue<>();
    public final Plan plan;
    public final RunProxy proxy;
    /** Added to the recorder's time. */
    final AtomicLong clockOffsetNs = new AtomicLong();

    private final PortReservation tunnelPort = PortReservation.reserve();
    private final JsonClient client;
    private final JsonServer server;

    public LinkFixture(Profile profile, boolean claimLink, Capability... capabilities) {
        this(profile, claimLink, CREDENTIALS, ConnectionBudget.PROCESS, Duration.ZERO, capabilities);
    }

    LinkFixture(
            Profile profile,
            boolean claimLink,
            Credentials credentials,
            ConnectionBudget budget,
            Duration outageTimeout,
            Capability... capabilities) {
        Duration timeout = Duration.ofSeconds(2);
        plan = Plan.create(
                1,
                profile,
                new Manifest(
                        "test",
                        null,
                        Guarantee.EXACTLY_ONCE,
                        List.of(),
                        List.of(capabilities),
                        new Timings(timeout, timeout.multipliedBy(2), timeout, timeout, null),
                        new HostSpec(List.of("host"), Map.of(), 4, timeout),
                        List.of(new ServiceSpec("store", List.of("store"), Map.of(), List.of(), claimLink, timeout))));
        client = new JsonClient(VERTX, credentials);
        server = new JsonServer(VERTX, credentials, getTunnelAddress());
        proxy = new RunProxy(
                new LinkSettings(plan.getManifest(), profile.hosts(), plan.getStallThreshold(), outageTimeout),
                "run-1",
                routes::get,
                client,
                this,
                budget);
    }

    public static Socket connectLink(HostLinks links, String portVariable) throws IOException {
        Socket socket = new Socket(
                NetUtil.LOCALHOST4, Integer.parseInt(links.getEnvironment().get(portVariable)));
        socket.setSoTimeout(20_000);
        socket.setTcpNoDelay(true);
        return socket;
    }

    /** A closing proxy resets the second end of a connection if it sees the first end close before it reaches the second. */
    static void assertClosedByProxy(Socket socket) throws IOException {
        socket.setSoTimeout(20_000);
        assertThatThrownBy(new DataInputStream(socket.getInputStream())::readByte)
                .isInstanceOfAny(EOFException.class, SocketException.class);
    }

    LinkMonitor monitorLinks(HostLinks links, Sender sender) {
        LinkMonitor monitor = new LinkMonitor(
                sender,
                this,
                plan.getServiceDelayThreshold(),
                plan.getStallThreshold(),
                /* hasConnectionOwnership= */ false,
                () -> {});
        links.setObserver(monitor);
        return monitor;
    }

    Address getTunnelAddress() {
        return Address.ofLoopback(tunnelPort.getPort());
    }

    Route startTunnel() {
        new TunnelServer(server).register(proxy);
        return new Route.Remote(server.start());
    }

    void breakTunnels() {
        server.close();
    }

    public <T> List<T> listEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public void recordEvent(Event event) {
        events.add(event);
    }

    @Override
    public CompletableFuture<Void> flushRecords() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long getTimeNs() {
        return System.nanoTime() + clockOffsetNs.get();
    }

    @Override
    public void close() {
        proxy.close();
        client.close();
        server.close();
        tunnelPort.close();
    }
}
