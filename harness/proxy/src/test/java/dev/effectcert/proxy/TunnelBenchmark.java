package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Profiles;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.TlsFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.IntUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The load of {@link LinkProxyBenchmark} through two agents in one process. It runs only when named with {@code -Dtest}. With
 * {@code -Dtunnel.certificate} and {@code -Dtunnel.key}, a self-signed pair for 127.0.0.1, the agents use mutual TLS.
 */
class TunnelBenchmark {
    private static final int HOST_COUNT = 200;
    private static final int CONNECTION_COUNT = 2000;
    private static final int ROUND_TRIP_COUNT = 5000;

    @Test
    void measureTunnels() throws Exception {
        Credentials credentials = createCredentials();
        try (LinkFixture local = createAgent(credentials);
                LinkFixture remote = createAgent(credentials);
                ServerSocket service = new ServerSocket(0, 1024, NetUtil.LOCALHOST4)) {
            Thread.startVirtualThread(new FutureTask<>(() -> serveEchoes(service)));
            remote.routes.put(LinkFixture.STORE, new Route.Local(service.getLocalPort()));
            local.routes.put(LinkFixture.STORE, remote.startTunnel());
            List<HostLinks> hosts = IntStream.range(0, HOST_COUNT)
                    .mapToObj(local.proxy::openLinks)
                    .toList();
            IntUnaryOperator portByHost =
                    host -> Integer.parseInt(hosts.get(host).getEnvironment().get(LinkFixture.SERVICE_PORT));

            // The first repetition includes the compilation.
            for (int repetition = 0; repetition < 3; repetition++) {
                long cpuStartNs = measureAgentCpuNs();
                long messageRate = LinkProxyBenchmark.measureMessageRate(portByHost);
                long messageCpuNs =
                        (measureAgentCpuNs() - cpuStartNs) / (messageRate * LinkProxyBenchmark.DURATION.toSeconds());
                cpuStartNs = measureAgentCpuNs();
                long connectionNs = measureExchangesNs(hosts.getFirst(), CONNECTION_COUNT, 1);
                long connectionCpuNs = (measureAgentCpuNs() - cpuStartNs) / CONNECTION_COUNT;
                System.out.printf(
                        "%d messages/s, %d CPU ns/message; %d ns and %d CPU ns/connection; %d ns/round trip%n",
                        messageRate,
                        messageCpuNs,
                        connectionNs,
                        connectionCpuNs,
                        measureExchangesNs(hosts.getFirst(), 1, ROUND_TRIP_COUNT));
            }
            assertThat(local.listEvents(HarnessFailed.class)).isEmpty();
        }
    }

    /** 50 hosts send 5,000 requests a second at random times, as a quarter of a load on a relational store does. */
    @Test
    void measureDistantAgent() throws Exception {
        Credentials credentials = createCredentials();
        try (LinkFixture local = createAgent(credentials);
                LinkFixture remote = createAgent(credentials);
                DelayingRelay relay = new DelayingRelay(remote.getTunnelAddress());
                ServerSocket service = new ServerSocket(0, 1024, NetUtil.LOCALHOST4)) {
            Thread.startVirtualThread(new FutureTask<>(() -> serveEchoes(service)));
            remote.routes.put(LinkFixture.STORE, new Route.Local(service.getLocalPort()));
            remote.startTunnel();
            local.routes.put(LinkFixture.STORE, relay.getRoute());
            List<HostLinks> hosts =
                    IntStream.range(0, 50).mapToObj(local.proxy::openLinks).toList();
            // The first repetition includes the compilation.
            for (int repetition = 0; repetition < 3; repetition++) {
                long cpuStartNs = measureAgentCpuNs() - relay.measureCpuNs();
                relay.readCount.set(0);
                LongSummaryStatistics latencies = IntStream.range(0, 250)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(250, index -> sendAtRandom(hosts.get(index % 50), index)))
                        .flatMapToLong(LongStream::of)
                        .summaryStatistics();
                System.out.printf(
                        "%.2f packets and %d CPU ns/round trip; mean latency %.0f ns%n",
                        (double) relay.readCount.get() / latencies.getCount(),
                        (measureAgentCpuNs() - relay.measureCpuNs() - cpuStartNs) / latencies.getCount(),
                        latencies.getAverage());
            }
        }
    }

    /** Sends 100 requests within 5 s, and returns the time from when each was due to its reply. */
    private static long[] sendAtRandom(HostLinks host, int seed) {
        long[] timesNs = new Random(seed)
                .longs(100, System.nanoTime(), System.nanoTime() + 5_000_000_000L)
                .sorted()
                .toArray();
        try (Socket socket = LinkFixture.connectLink(host, LinkFixture.SERVICE_PORT)) {
            for (int index = 0; index < timesNs.length; index++) {
                Thread.sleep(Duration.ofNanos(timesNs[index] - System.nanoTime()));
                socket.getOutputStream().write(new byte[200]);
                assertThat(socket.getInputStream().readNBytes(200)).hasSize(200);
                timesNs[index] = System.nanoTime() - timesNs[index];
            }
            return timesNs;
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Credentials createCredentials() {
        String certificate = System.getProperty("tunnel.certificate");
        return new Credentials(
                LinkFixture.CREDENTIALS.token(),
                certificate == null
                        ? null
                        : new TlsFiles(
                                Path.of(certificate), Path.of(System.getProperty("tunnel.key")), Path.of(certificate)));
    }

    private static LinkFixture createAgent(Credentials credentials) {
        return new LinkFixture(Profiles.load("quick"), false, credentials, ConnectionBudget.PROCESS, Duration.ZERO);
    }

    private static Void serveEchoes(ServerSocket service) throws IOException {
        while (true) {
            Socket socket = service.accept();
            Thread.startVirtualThread(new FutureTask<>(() -> {
                try (socket) {
                    return socket.getInputStream().transferTo(socket.getOutputStream());
                }
            }));
        }
    }

    /** Returns the mean time of one exchange, with its share of opening and closing the connection. */
    private static long measureExchangesNs(HostLinks host, int connectionCount, int exchangesPerConnection)
            throws IOException {
        long startNs = System.nanoTime();
        for (int connection = 0; connection < connectionCount; connection++) {
            try (Socket socket = LinkFixture.connectLink(host, LinkFixture.SERVICE_PORT)) {
                for (int exchange = 0; exchange < exchangesPerConnection; exchange++) {
                    socket.getOutputStream().write(7);
                    assertThat(socket.getInputStream().read()).isEqualTo(7);
                }
            }
        }
        return (System.nanoTime() - startNs) / ((long) connectionCount * exchangesPerConnection);
    }

    private static long measureAgentCpuNs() {
        return LinkProxyBenchmark.measureCpuNs("link-proxy") + LinkProxyBenchmark.measureCpuNs("vert.x-eventloop");
    }
}
