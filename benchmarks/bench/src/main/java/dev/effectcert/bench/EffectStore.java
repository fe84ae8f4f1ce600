package dev.effectcert.bench;

import dev.effectcert.protocol.Effect;
import io.vertx.core.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The system under test. Its methods block. */
public interface EffectStore {
    /** Sends one effect at a time, always from the same event loop. */
    interface Client {
        /** Completes, on any thread, once the store has acknowledged {@code effect} as durable. */
        CompletableFuture<?> sendEffect(Effect effect);
    }

    /** Opens a client on event loop number {@code loop}, that of {@code context}. Calls name each loop in turn. */
    Client openClient(Context context, int loop);

    /** Ends the writes, and passes every stored effect to {@code checker}. */
    void readEffects(EffectChecker checker) throws IOException;
}
