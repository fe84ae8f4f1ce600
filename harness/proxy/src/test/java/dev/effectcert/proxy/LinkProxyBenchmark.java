package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import io.netty.util.NetUtil;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 200 hosts, each with one 64-byte request in flight to an echo service. It runs only when named with {@code -Dtest}. */
class LinkProxyBenchmark {
    private static final int HOST_COUNT = 200;
    static final Duration DURATION = Duration.ofSeconds(2);

    @Test
    void measureThroughput() throws Exception {
        Vertx vertx = VertxRuntime.createVertx(8);
        try (LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
                PortReservation service = PortReservation.reserve()) {
            vertx.deployVerticle(
                            () -> _ -> vertx.createNetServer()
                                    .connectHandler(socket -> socket.handler(socket::write))
                                    .listen(service.getPort(), "127.0.0.1"),
                            new DeploymentOptions().setInstances(8))
                    .await();
            fixture.routes.put(LinkFixture.STORE, new Route.Local(service.getPort()));
            int[] ports = IntStream.range(0, HOST_COUNT)
                    .map(host -> {
                        HostLinks links = fixture.proxy.openLinks(host);
                        fixture.monitorLinks(links, new Sender(host, 0));
                        return Integer.parseInt(links.getEnvironment().get(LinkFixture.SERVICE_PORT));
                    })
                    .toArray();
            measureMessageRate(host -> ports[host]);
            for (int repetition = 0; repetition < 3; repetition++) {
                long directRate = measureMessageRate(_ -> service.getPort());
                long cpuStartNs = measureCpuNs("link-proxy");
                long proxiedRate = measureMessageRate(host -> ports[host]);
                System.out.printf(
                        "messages/s: direct %d, proxied %d; proxy CPU ns/message: %d%n",
                        directRate,
                        proxiedRate,
                        (measureCpuNs("link-proxy") - cpuStartNs) / (proxiedRate * DURATION.toSeconds()));
            }
        } finally {
            vertx.close().await();
        }
    }

    /** On a shared machine, this varies less than the message rate. */
    static long measureCpuNs(String threadNamePrefix) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(threadNamePrefix))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    static long measureMessageRate(IntUnaryOperator portByHost) throws InterruptedException {
        long deadlineNs = System.nanoTime() + DURATION.toNanos();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Callable<Long>> hosts = IntStream.range(0, HOST_COUNT)
                    .<Callable<Long>>mapToObj(host -> () -> countMessages(portByHost.applyAsInt(host), deadlineNs))
                    .toList();
            return executor.invokeAll(hosts).stream()
                            .mapToLong(Future::resultNow)
                            .sum()
                    / DURATION.toSeconds();
        }
    }

    private static long countMessages(int port, long deadlineNs) throws IOException {
        try (Socket socket = new Socket(NetUtil.LOCALHOST4, port)) {
            long messageCount = 0;
            for (; System.nanoTime() < deadlineNs; messageCount += 2) {
                byte[] request = ByteBuffer.allocate(64).putLong(messageCount).array();
                socket.getOutputStream().write(request);
                assertThat(socket.getInputStream().readNBytes(request.length)).isEqualTo(request);
            }
            return messageCount;
        }
    }
}
