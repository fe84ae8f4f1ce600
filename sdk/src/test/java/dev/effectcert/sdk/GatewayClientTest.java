package dev.effectcert.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.GateEntry;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.Step;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(GatewayClient.Transport.class)
class GatewayClientTest {
    private static final Effect EFFECT = new Effect("token", "logical", "delivery", "execution", "payload");
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

    private final List<String> requests = new CopyOnWriteArrayList<>();
    private final Queue<Integer> statusCodes = new ConcurrentLinkedDeque<>();
    private final Set<String> requestsToFailOnce = ConcurrentHashMap.newKeySet();
    private volatile Duration responseDelay = Duration.ZERO;
    private HttpServer server;

    @Parameter
    GatewayClient.Transport transport;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            String request = exchange.getRequestHeaders().getFirst("Authorization")
                    + exchange.getRequestURI()
                    + Json.decode(exchange.getRequestBody().readAllBytes(), TreeMap.class);
            requests.add(request);
            Threads.sleep(responseDelay);
            exchange.sendResponseHeaders(
                    Objects.requireNonNullElse(statusCodes.poll(), requestsToFailOnce.remove(request) ? 503 : 204), -1);
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void shouldKeepIdsAcrossBoundedRetries() {
        statusCodes.addAll(Collections.nCopies(100, 503));
        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            assertThatThrownBy(() -> client.deliverEffect(EFFECT))
                    .isInstanceOf(GatewayException.class)
                    .hasMessageContaining("503");
        }
        assertThat(requests).hasSize(GatewayClient.MAX_ATTEMPTS).containsOnly(formatRequest(Routes.EFFECTS, EFFECT));
    }

    @Test
    void shouldRetryAfterTooManyRequests() {
        statusCodes.add(429);
        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            client.deliverEffect(EFFECT);
        }
        assertThat(requests).hasSize(2).containsOnly(formatRequest(Routes.EFFECTS, EFFECT));
    }

    @Test
    void shouldExposeRetryableStatus() {
        statusCodes.add(429);

        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            assertThatThrownBy(() -> client.attemptDelivery(EFFECT, LONG_TIMEOUT))
                    .isInstanceOfSatisfying(
                            RetryableStatusException.class,
                            e -> assertThat(e.getStatusCode()).isEqualTo(429));
        }
    }

    @Test
    void shouldFailBodyWhenGateAnswersConflict() {
        statusCodes.add(409);

        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            assertThatThrownBy(() -> client.runStepBody(new Step("token", "", List.of(), true)))
                    .isInstanceOf(StepFailureException.class);
        }
        assertThat(requests).hasSize(1);
    }

    @Test
    void shouldNotRetryRefusal() {
        statusCodes.add(410);
        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            assertThatThrownBy(() -> client.deliverEffect(EFFECT))
                    .isInstanceOf(GatewayException.class)
                    .hasMessageContaining("410");
        }
        assertThat(requests).hasSize(1);
    }

    @Test
    void shouldDeliverWhenEveryAckIsSlowerThanAckTimeout() {
        responseDelay = Duration.ofMillis(1500);
        try (GatewayClient client = createClient(Duration.ofMillis(100))) {
            client.deliverEffect(EFFECT);
        }
        assertThat(requests).hasSize(3).containsOnly(formatRequest(Routes.EFFECTS, EFFECT));
    }

    @Test
    void shouldResendOnlyFailedRequestsAmongConcurrentOnes() {
        List<Effect> effects = IntStream.range(0, 40)
                .mapToObj(index -> new Effect("token", "logical", "delivery-" + index, "execution", "payload"))
                .toList();
        List<String> expectedRequests = new ArrayList<>();
        effects.forEach(effect -> expectedRequests.add(formatRequest(Routes.EFFECTS, effect)));
        requestsToFailOnce.addAll(List.of(expectedRequests.get(7), expectedRequests.get(31)));
        expectedRequests.addAll(requestsToFailOnce);
        try (GatewayClient client = createClient(LONG_TIMEOUT);
                ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            effects.forEach(effect -> senders.execute(() -> client.deliverEffect(effect)));
        }
        assertThat(requests).containsExactlyInAnyOrderElementsOf(expectedRequests);
    }

    @Test
    void shouldClaimBetweenEntryAndResult() {
        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            assertThat(client.probeClaim("dispatch", "logical", () -> Optional.of(requests.size())))
                    .contains(1);
        }
        assertThat(requests)
                .containsExactly(
                        formatRequest(Routes.CLAIM_ENTRIES, new ClaimEntry("dispatch", "logical")),
                        formatRequest(Routes.CLAIM_RESULTS, new ClaimResult("dispatch", true)));
    }

    @Test
    void shouldWaitWithoutTimeoutOnlyAtGatedStep() {
        responseDelay = Duration.ofMillis(200);
        try (GatewayClient client = createClient(Duration.ofMillis(10))) {
            String ungatedId = client.runStepBody(new Step("token", "", List.of(), false));
            String gatedId = client.runStepBody(new Step("token", "", List.of(), true));
            assertThat(gatedId).isNotEqualTo(ungatedId);
            assertThat(requests).containsExactly(formatRequest(Routes.GATE_ENTRIES, new GateEntry("token", gatedId)));
        }
    }

    @Test
    void shouldApplyTimeoutBelowOneMillisecond() {
        responseDelay = Duration.ofSeconds(5);

        try (GatewayClient client = createClient(LONG_TIMEOUT)) {
            assertThatThrownBy(() -> client.attemptDelivery(EFFECT, Duration.ofNanos(500_000)))
                    .isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void shouldFailCallsToClosedPipeline() {
        EffectPipeline pipeline = new EffectPipeline(server.getAddress(), Map.of(), LONG_TIMEOUT);
        pipeline.close();

        assertThatThrownBy(() -> pipeline.postEffect(EFFECT)).isInstanceOf(IOException.class);
    }

    private GatewayClient createClient(Duration ackTimeout) {
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        return new GatewayClient(
                new HostEnvironment(
                        Map.of(EnvironmentVariables.GATEWAY_URL, url, EnvironmentVariables.GATEWAY_TOKEN, "test")),
                ackTimeout,
                transport);
    }

    private static String formatRequest(String path, Object body) {
        return "Bearer test" + path + Json.decode(Json.encode(body), TreeMap.class);
    }
}
