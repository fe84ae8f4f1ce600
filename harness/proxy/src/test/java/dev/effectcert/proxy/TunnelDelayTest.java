package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Profiles;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.VertxRuntime;
import io.netty.util.NetUtil;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(90)
class TunnelDelayTest {
    /** More than all probes of a test, so the relay can tell which connection is the tunnel. */
    private static final int MARKER_BYTES = 1 << 20;

    private final AtomicInteger trunkCount = new AtomicInteger();

    private record RelayedTunnel(NetSocket initiator, NetSocket acceptor) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRecordADelayOfOneDirectionOfOneTunnel(boolean fromHost) throws Exception {
        Vertx vertx = VertxRuntime.createVertx(1);
        try (LinkFixture remote = new LinkFixture(Profiles.load("quick"), false);
                LinkFixture local = new LinkFixture(Profiles.load("quick"), false);
                ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            remote.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
            remote.startTunnel();
            CompletableFuture<RelayedTunnel> tunnel = new CompletableFuture<>();
            local.routes.put(LinkFixture.STORE, new Route.Remote(startRelay(vertx, remote.getTunnelAddress(), tunnel)));
            try (Socket client = LinkFixture.connectLink(local.proxy.openLinks(0), LinkFixture.SERVICE_PORT);
                    Socket server = listener.accept()) {
                Thread.startVirtualThread(new FutureTask<>(() -> {
                    client.getOutputStream().write(new byte[MARKER_BYTES]);
                    return true;
                }));
                assertThat(server.getInputStream().readNBytes(MARKER_BYTES)).hasSize(MARKER_BYTES);

                NetSocket delayed =
                        fromHost ? tunnel.get().initiator() : tunnel.get().acceptor();
                delayed.pause();
                (fromHost ? client : server).getOutputStream().write(7);
                long delayNs = local.plan.getStallThreshold().multipliedBy(3).toNanos();
                await().atMost(Duration.ofSeconds(30))
                        .untilAsserted(() -> assertThat(local.listEvents(AgentStalled.class))
                                .anyMatch(stall -> stall.durationNs() >= delayNs));

                delayed.resume();
                assertThat((fromHost ? server : client).getInputStream().read()).isEqualTo(7);
            }
        } finally {
            vertx.close().await();
        }
    }

    @Test
    void shouldCarryAllConnectionsOfAHostOnOneTrunk() throws Exception {
        Vertx vertx = VertxRuntime.createVertx(1);
        try (LinkFixture remote = new LinkFixture(Profiles.load("quick"), false);
                LinkFixture local = new LinkFixture(Profiles.load("quick"), false);
                ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            remote.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
            remote.startTunnel();
            local.routes.put(
                    LinkFixture.STORE,
                    new Route.Remote(startRelay(vertx, remote.getTunnelAddress(), new CompletableFuture<>())));
            HostLinks links = local.proxy.openLinks(0);

            for (int index = 0; index < 100; index++) {
                try (Socket client = LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT);
                        Socket server = listener.accept()) {
                    server.getOutputStream().write(index);
                    assertThat(client.getInputStream().read()).isEqualTo(index);
                }
            }

            assertThat(trunkCount).hasValue(1);
        } finally {
            vertx.close().await();
        }
    }

    /** The pings of a trunk show its round trip within a stall threshold, and both ends then space their writes. */
    @Test
    void shouldKeepTheOrderOfDataAndItsEndOnADistantTrunk() throws Exception {
        try (LinkFixture remote = new LinkFixture(Profiles.load("quick"), false);
                DelayingRelay relay = new DelayingRelay(remote.getTunnelAddress());
                LinkFixture local = new LinkFixture(Profiles.load("quick"), false);
                ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            remote.routes.put(LinkFixture.STORE, new Route.Local(listener.getLocalPort()));
            remote.startTunnel();
            local.routes.put(LinkFixture.STORE, relay.getRoute());
            try (Socket client = LinkFixture.connectLink(local.proxy.openLinks(0), LinkFixture.SERVICE_PORT);
                    Socket server = listener.accept()) {
                server.setTcpNoDelay(true);
                Thread.sleep(local.plan.getStallThreshold());
                byte[] expected = new byte[5000];
                new Random(1).nextBytes(expected);

                for (byte value : expected) {
                    client.getOutputStream().write(value);
                    server.getOutputStream().write(value);
                }
                client.shutdownOutput();
                server.shutdownOutput();

                assertThat(server.getInputStream().readAllBytes()).isEqualTo(expected);
                assertThat(client.getInputStream().readAllBytes()).isEqualTo(expected);
                assertThat(local.listEvents(HarnessFailed.class)).isEmpty();
            }
        }
    }

    @Test
    void shouldKeepTheShortestRoundTrip() {
        AtomicLong nowNs = new AtomicLong();
        TunnelPings pings = new TunnelPings(Duration.ofNanos(100), nowNs::get, _ -> {});
        assertThat(pings.getMinRoundTripNs()).isZero();

        for (long roundTripNs : List.of(50, 20, 70)) {
            assertThat(pings.checkTrunk()).isTrue();
            nowNs.addAndGet(roundTripNs);
            pings.endWait();
        }

        assertThat(pings.getMinRoundTripNs()).isEqualTo(20);
    }

    @Test
    void shouldReportOnlyAPingThatWaitsLongerThanTheThreshold() {
        AtomicLong nowNs = new AtomicLong();
        List<Long> stallStartsNs = new ArrayList<>();
        TunnelPings pings = new TunnelPings(Duration.ofNanos(100), nowNs::get, stallStartsNs::add);
        nowNs.set(1000);
        assertThat(pings.checkTrunk()).isTrue();
        nowNs.set(1100);
        assertThat(pings.checkTrunk()).isFalse();
        assertThat(stallStartsNs).isEmpty();

        nowNs.set(1101);
        pings.endWait();
        assertThat(stallStartsNs).containsExactly(975L);
        assertThat(pings.checkTrunk()).isTrue();
    }

    private Address startRelay(Vertx vertx, Address target, CompletableFuture<RelayedTunnel> tunnel) {
        NetClient connector = vertx.createNetClient();
        return Address.ofLoopback(vertx.createNetServer()
                .connectHandler(initiator -> {
                    initiator.pause();
                    AtomicInteger byteCount = new AtomicInteger();
                    connector.connect(target.port(), "127.0.0.1").onSuccess(acceptor -> {
                        acceptor.handler(initiator::write);
                        initiator
                                .handler(data -> {
                                    if (data.toString().startsWith("CONNECT ")) {
                                        trunkCount.incrementAndGet();
                                    }
                                    acceptor.write(data);
                                    if (byteCount.addAndGet(data.length()) >= MARKER_BYTES) {
                                        tunnel.complete(new RelayedTunnel(initiator, acceptor));
                                    }
                                })
                                .resume();
                    });
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort());
    }
}
