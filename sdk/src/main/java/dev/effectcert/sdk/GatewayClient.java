package dev.effectcert.sdk;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.Step;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A host's blocking client of the gateway. Any number of platform or virtual threads may share it. */
public class GatewayClient implements AutoCloseable {
    static final int MAX_ATTEMPTS = 8;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration SLOW_ACK_TIMEOUT = Duration.ofMinutes(1);

    private final InetSocketAddress address;
    private final Map<String, String> headers;
    private final Duration ackTimeout;
    private final Deque<JsonConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private final @Nullable EffectPipeline pipeline;

    /** How the effects of concurrent steps reach the gateway. */
    public enum Transport {
        /** Each has a connection to itself, so a late ack delays no other step. */
        POOLED,
        /** Attempts whose timeout is {@code ackTimeout} share one connection, which costs much less processor time. */
        PIPELINED
    }

    private interface Attempt {
        void sendRequest(int timeoutCount) throws IOException;
    }

    /** {@code ackTimeout} is the manifest's. Declare a {@code redeliveryHorizon} of more than twice that. */
    public GatewayClient(HostEnvironment environment, Duration ackTimeout) {
        this(environment, ackTimeout, Transport.POOLED);
    }

    public GatewayClient(HostEnvironment environment, Duration ackTimeout, Transport transport) {
        URI url = environment.getGatewayUrl();
        address = new InetSocketAddress(url.getHost(), url.getPort());
        headers = Map.of("Authorization", "Bearer " + environment.getGatewayToken());
        this.ackTimeout = ackTimeout;
        pipeline = transport == Transport.PIPELINED ? new EffectPipeline(address, headers, ackTimeout) : null;
    }

    /**
     * Runs the test step's body, which waits at the gate if {@code step} is gated, and returns its execution id.
     *
     * @throws StepFailureException if the gate tells the body to fail, which needs the step-retries capability
     */
    public String runStepBody(Step step) {
        String executionId = createExecutionId(step);
        if (step.gated()) {
            awaitRelease(Routes.GATE_ENTRIES, Map.of("stepToken", step.stepToken(), "executionId", executionId));
        }
        return executionId;
    }

    /** Calls {@code claim}, whose result is present if it won, between a claim entry and a claim result. */
    public <T> Optional<T> probeClaim(String dispatchId, String logicalId, Supplier<Optional<T>> claim) {
        enterClaim(dispatchId, logicalId);
        Optional<T> result = Optional.empty();
        try {
            result = claim.get();
            return result;
        } finally {
            reportClaim(dispatchId, result.isPresent());
        }
    }

    /** The first half of {@link #probeClaim}, for an engine that exposes its claim through callbacks. */
    public void enterClaim(String dispatchId, String logicalId) {
        awaitRelease(Routes.CLAIM_ENTRIES, Map.of("dispatchId", dispatchId, "logicalId", logicalId));
    }

    /** The second half of {@link #probeClaim}. */
    public void reportClaim(String dispatchId, boolean won) {
        awaitRelease(Routes.CLAIM_RESULTS, Map.of("dispatchId", dispatchId, "won", won));
    }

    /**
     * Sends {@code effect}, unchanged, until it is acknowledged. The timeout is {@code ackTimeout}, then twice that,
     * then a minute more: a fixed timeout would never see an ack from a witness that is always slower.
     *
     * @throws GatewayException if the gateway refuses it or every attempt fails
     */
    public void deliverEffect(Effect effect) {
        retryRequest(
                Routes.EFFECTS,
                timeoutCount -> attemptDelivery(
                        effect,
                        timeoutCount < 2
                                ? ackTimeout.multipliedBy(timeoutCount + 1L)
                                : ackTimeout.plus(SLOW_ACK_TIMEOUT)));
    }

    /**
     * Sends {@code effect} once, for an engine that has its own retry policy.
     *
     * @throws IOException if no ack arrived, so that the effect may or may not be stored
     * @throws GatewayException if the gateway refuses it
     */
    public void attemptDelivery(Effect effect, Duration timeout) throws IOException {
        if (pipeline != null && timeout.equals(ackTimeout)) {
            checkResponse(Routes.EFFECTS, pipeline.postEffect(effect));
        } else {
            postRequest(Routes.EFFECTS, ContractJson.encodeEffect(effect), timeout);
        }
    }

    @Override
    public void close() {
        idleConnections.forEach(JsonConnection::close);
        if (pipeline != null) {
            pipeline.close();
        }
    }

    protected String createExecutionId(Step step) {
        return UUID.randomUUID().toString();
    }

    private void awaitRelease(String path, Map<String, ?> fields) {
        byte[] body = ContractJson.encodeFields(fields);
        retryRequest(path, _ -> postRequest(path, body, Duration.ZERO));
    }

    private static void retryRequest(String path, Attempt attempt) {
        int timeoutCount = 0;
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                attempt.sendRequest(timeoutCount);
                return;
            } catch (IOException e) {
                if (attemptCount == MAX_ATTEMPTS) {
                    throw new GatewayException("POST " + path + " failed " + MAX_ATTEMPTS + " times: " + e, e);
                }
                if (e instanceof SocketTimeoutException) {
                    timeoutCount++;
                }
                Threads.sleep(RETRY_DELAY);
            }
        }
    }

    private void postRequest(String path, byte[] body, Duration timeout) throws IOException {
        JsonConnection idle = idleConnections.pollFirst();
        JsonConnection connection = idle == null ? new JsonConnection(new Socket(), address, timeout) : idle;
        JsonConnection.Response response;
        try {
            response = connection.postJson(path, headers, body, timeout);
        } catch (IOException e) {
            // The idle connections are older than this one, and stale ones would use up the retries.
            for (JsonConnection stale = connection; stale != null; stale = idleConnections.pollFirst()) {
                stale.close();
            }
            throw e;
        }
        idleConnections.addFirst(connection);
        checkResponse(path, response);
    }

    private static void checkResponse(String path, JsonConnection.Response response) throws IOException {
        if (!response.isSuccessful()) {
            String message = "POST " + path + " returned " + response.statusCode() + ": " + response.body();
            if (response.statusCode() >= 500 || response.statusCode() == 429) {
                throw new RetryableStatusException(message, response.statusCode());
            }
            if (response.statusCode() == 409) {
                throw new StepFailureException(message);
            }
            throw new GatewayException(message, null);
        }
    }
}
