package dev.effectcert.gateway;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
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
    // An agent has hundreds of cells, and each canary costs a sync on three witness nodes.
    private static final int CELL_CANARIES_PER_LAPSE = 4;
    // A delivery, its retry, and a duplicate.
    private static final List<String> DELIVERIES = List.of("first", "first", "second");
    private static final Pattern ACK = Pattern.compile("^HTTP/1\\.1 204 ", Pattern.MULTILINE);

    private final Vertx vertx;
    private final GatewayConfig config;
    private final Recorder recorder;
    private final NetClient client;
    private final URI url;
    private final String commonHead;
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
        client = vertx.createNetClient(new NetClientOptions().setConnectTimeout(Math.toIntExact(lapseMs)));
        url = URI.create(gatewayUrl);
        commonHead = "POST %s HTTP/1.1\r\nhost: %s\r\nauthorization: Bearer %s\r\n"
                .formatted(Routes.EFFECTS, url.getAuthority(), credential);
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
        // A reused connection would not show that the gateway still accepts new ones.
        return client.connect(url.getPort(), url.getHost())
                .compose(socket -> exchangeMessages(socket, encodeAttempts(step)))
                .expecting(responses -> ACK.matcher(responses).results().count() == DELIVERIES.size())
                .map(_ -> {
                    declareCanary(step);
                    return true;
                })
                .onFailure(cause -> LOG.info("canary step {} was not acked: {}", step, cause.getMessage()))
                .otherwise(false);
    }

    /** Returns all that the gateway has sent when it closes {@code socket}. */
    private Future<String> exchangeMessages(NetSocket socket, Buffer requests) {
        Promise<String> result = Promise.promise();
        Buffer responses = Buffer.buffer();
        long timer = vertx.setTimer(lapseMs, _ -> result.tryFail("no response within " + lapseMs + " ms"));
        socket.handler(responses::appendBuffer);
        socket.exceptionHandler(result::tryFail);
        socket.closeHandler(_ -> result.tryComplete(responses.toString()));
        socket.write(requests).onFailure(result::tryFail);
        return result.future().andThen(_ -> {
            vertx.cancelTimer(timer);
            socket.close();
        });
    }

    /** The requests are pipelined in one write, so that the witness stores them in one batch. */
    private Buffer encodeAttempts(int step) {
        String logicalId = "canary-" + step;
        String stepToken = config.stepTokens().mintToken(step);
        Buffer requests = Buffer.buffer();
        for (int index = 0; index < DELIVERIES.size(); index++) {
            String deliveryId = logicalId + "-" + DELIVERIES.get(index);
            byte[] body = Json.encode(new Effect(stepToken, logicalId, deliveryId, deliveryId, "canary"));
            requests.appendString(commonHead)
                    .appendString(index == DELIVERIES.size() - 1 ? "connection: close\r\n" : "")
                    .appendString("content-length: " + body.length + "\r\n\r\n")
                    .appendBytes(body);
        }
        return requests;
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
