package dev.effectcert.bench.direct;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Acknowledges each effect at once, and counts it in memory. Thread-safe. */
final class StubGateway {
    private static final int EVENT_LOOP_COUNT = 4;

    private final AtomicIntegerArray effectCountsByStep;
    private final AtomicInteger effectCount = new AtomicInteger();
    private final IntConsumer stepListener;
    private volatile int port;

    StubGateway(int stepCount, IntConsumer stepListener) {
        effectCountsByStep = new AtomicIntegerArray(stepCount);
        this.stepListener = stepListener;
    }

    /** The token has the length of a real one. */
    static String formatToken(int step) {
        return HexFormat.of().toHexDigits(step).repeat(4);
    }

    /** Returns the base URL. */
    String startServer(Vertx vertx) {
        // Servers with the same negative port share one free port.
        VertxRuntime.awaitResult(vertx.deployVerticle(
                () -> _ -> vertx.createHttpServer()
                        .requestHandler(this::handleRequest)
                        .listen(-1, "127.0.0.1")
                        .onSuccess(server -> port = server.actualPort()),
                new DeploymentOptions().setInstances(EVENT_LOOP_COUNT)));
        return "http://127.0.0.1:" + port;
    }

    int getEffectCount() {
        return effectCount.get();
    }

    boolean hasEffect(int step) {
        return effectCountsByStep.get(step) > 0;
    }

    long countRepeatedSteps() {
        return IntStream.range(0, effectCountsByStep.length())
                .filter(step -> effectCountsByStep.get(step) > 1)
                .count();
    }

    private void handleRequest(HttpServerRequest request) {
        request.bodyHandler(body -> {
            int step = HexFormat.fromHexDigits(
                    Json.decode(body.getBytes(), Effect.class).stepToken(), 0, 8);
            effectCountsByStep.incrementAndGet(step);
            effectCount.incrementAndGet();
            request.response().setStatusCode(204).end();
            stepListener.accept(step);
        });
    }
}
