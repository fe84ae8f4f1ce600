package dev.effectcert.experiment.race;

import dev.effectcert.gateway.PendingResponse;
import java.util.concurrent.CompletableFuture;

/** Completes {@code outcome} with "sent", "closed" or the cause of a refusal. */
public final class FakeResponse implements PendingResponse {
    final CompletableFuture<String> outcome = new CompletableFuture<>();

    @Override
    public boolean isConnectionOpen() {
        return !outcome.isDone();
    }

    @Override
    public void sendResponse() {
        outcome.complete("sent");
    }

    @Override
    public void closeConnection() {
        outcome.complete("closed");
    }

    @Override
    public void refuseRequest(String problem) {
        outcome.complete(problem);
    }
}
