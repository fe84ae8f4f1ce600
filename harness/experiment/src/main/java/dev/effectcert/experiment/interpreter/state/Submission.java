package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.experiment.cell.api.Cell;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** A request that is repeated on the next host until one accepts it, as a client would do. */
final class Submission {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final int hostCount;
    private final IntFunction<CompletableFuture<Boolean>> request;
    private final Stopwatch requestAge;
    private int host;
    private CompletableFuture<Boolean> response;

    Submission(Cell cell, int firstHost, IntFunction<CompletableFuture<Boolean>> request) {
        this.request = request;
        hostCount = cell.getHostCount();
        requestAge = new Stopwatch(cell.getRecorder());
        host = firstHost;
        response = request.apply(host);
    }

    boolean isAccepted() {
        return response.isDone() && response.join();
    }

    void retryIfFailed() {
        if (response.isDone() && !response.join()) {
            repeatAfter(RETRY_INTERVAL);
        }
    }

    /** Sends the request to the next host, if the last one is answered and was sent {@code interval} ago. */
    void repeatAfter(Duration interval) {
        if (response.isDone() && requestAge.hasReached(interval)) {
            host = (host + 1) % hostCount;
            requestAge.restart();
            response = request.apply(host);
        }
    }
}
