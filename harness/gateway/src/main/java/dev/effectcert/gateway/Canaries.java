package dev.effectcert.gateway;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends known retries and duplicates through the listening socket, to each shard in turn. A canary is declared only
 * after all of its acks and no request is ever resent, so a failed canary claims nothing that the evidence could
 * contradict. Thread-safe.
 */
final class Canaries {
    private static final Logger LOG = LoggerFactory.getLogger(Canaries.class);
    private static final int CANARIES_PER_LAPSE = 8;
    // An agent has hundreds of cells, and each canary costs the witness two syncs.
    private static final int CELL_CANARIES_PER_LAPSE = 4;
    // A delivery, its retry, and a duplicate.
    private static final List<String> DELIVERIES = List.of("first", "first", "second");

    private final Vertx vertx;
    private final GatewayConfig config;
    private final Recorder recorder;
    private final HttpClient client;
    private final RequestOptions request;
    private final long lapseMs;
    private final AtomicInteger canaryCount = new AtomicInteger();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final Set<Integer> reachedShards = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> everyShardReached = new CompletableFuture<>();
    private volatile boolean isStopped;
    private volatile @Nullable Long startNs;

    Canaries(Vertx vertx, GatewayConfig config, Recorder recorder, String gatewayUrl, String credential) {
        this.vertx = vertx;
        this.config = config;
        this.recorder = recorder;
        lapseMs = config.plan().getProfile().windows().canaryLapse().toMillis();
        // A reused connection would not show that the gateway still accepts new ones.
        client = vertx.createHttpClient(
                new HttpClientOptions().setKeepAlive(false),
                new PoolOptions()
                        .setHttp1MaxSize(DELIVERIES.size()
                                * (CANARIES_PER_LAPSE + config.run().shardCount())));
        request = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setAbsoluteURI(gatewayUrl + Routes.EFFECTS)
                .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + credential)
                .setTimeout(lapseMs);
    }

    static int getShardOfStep(GatewayConfig config, int step) {
        int canaryNumber =
                (step - config.plan().getFirstCanaryStep()) / config.run().agentCount();
        return canaryNumber % config.run().shardCount();
    }

    CompletableFuture<Void> startPlanting() {
        if (isStarted.compareAndSet(false, true)) {
            startNs = System.nanoTime();
            for (int shard = 0; shard < config.run().shardCount(); shard++) {
                plantCanary();
            }
            int countPerLapse = config.run().hasMainDeployment() ? CANARIES_PER_LAPSE : CELL_CANARIES_PER_LAPSE;
            vertx.setPeriodic(Math.ceilDiv(lapseMs, countPerLapse), timer -> {
                if (isStopped) {
                    vertx.cancelTimer(timer);
                } else {
                    plantCanary();
                }
            });
        }
        return everyShardReached.copy();
    }

    /** Returns how long {@link #startPlanting} has been waiting. No lane reports that, because its other records avoid a shard that is down. */
    long getStartDelayNs() {
        Long start = startNs;
        return start == null || everyShardReached.isDone() ? 0 : System.nanoTime() - start;
    }

    void stopPlanting() {
        isStopped = true;
    }

    Future<Void> closeClient() {
        return client.close();
    }

    /** Returns whether every attempt of the next canary was acked. */
    Future<Boolean> plantCanary() {
        int step = config.plan().getFirstCanaryStep()
                + canaryCount.getAndIncrement() * config.run().agentCount()
                + config.agent();
        return Future.all(DELIVERIES.stream()
                        .map(delivery -> sendAttempt(step, delivery))
                        .toList())
                .map(_ -> {
                    declareCanary(step);
                    return true;
                })
                .onFailure(cause -> LOG.info("canary step {} was not acked: {}", step, cause.getMessage()))
                .otherwise(false);
    }

    private Future<?> sendAttempt(int step, String delivery) {
        String logicalId = "canary-" + step;
        String deliveryId = logicalId + "-" + delivery;
        Effect effect = new Effect(config.stepTokens().mintToken(step), logicalId, deliveryId, deliveryId, "canary");
        return client.request(request)
                .compose(call -> call.send(Buffer.buffer(Json.encode(effect))))
                .expecting(HttpResponseExpectation.SC_NO_CONTENT);
    }

    private void declareCanary(int step) {
        int shard = getShardOfStep(config, step);
        recorder.recordEvent(
                new CanaryPlanted(step, shard, Set.copyOf(DELIVERIES).size(), DELIVERIES.size()));
        reachedShards.add(shard);
        if (reachedShards.size() == config.run().shardCount()) {
            everyShardReached.complete(null);
        }
    }
}
