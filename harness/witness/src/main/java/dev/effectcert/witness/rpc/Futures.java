package dev.effectcert.witness.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Callbacks on futures. */
public final class Futures {
    private Futures() {}

    /** Runs one callback when {@code future} completes. Unlike a dependent stage, it does not hide what that throws. */
    public static <T> void addCallbacks(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        var _ = future.handle((result, failure) -> {
            runCallback(failure == null ? () -> onSuccess.accept(result) : () -> onFailure.accept(failure));
            return true;
        });
    }

    /** Passes what {@code callback} throws to the uncaught exception handler, so that the caller's state stays valid. */
    public static void runCallback(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }
}
