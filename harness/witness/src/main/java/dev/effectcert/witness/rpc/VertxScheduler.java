package dev.effectcert.witness.rpc;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** The production scheduler: one Vert.x event loop context. */
public final class VertxScheduler implements Scheduler {
    private final Context context;
    private volatile boolean timersCancelled;

    public VertxScheduler(Context context) {
        this.context = context;
    }

    /** Drops every delayed task, present and future, which ends the periodic work on this scheduler. */
    public void cancelTimers() {
        timersCancelled = true;
    }

    Vertx getVertx() {
        return context.owner();
    }

    boolean isOnEventLoop() {
        return context.equals(Vertx.currentContext()) && Context.isOnEventLoopThread();
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        context.runOnContext(_ -> task.run());
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
        // A timer fires on the context that set it.
        execute(() -> context.owner().setTimer(delay.toMillis(), _ -> {
            if (!timersCancelled) {
                task.run();
            }
        }));
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) throws InterruptedIOException {
        CountDownLatch completed = new CountDownLatch(1);
        Futures.addCallbacks(future, _ -> completed.countDown(), _ -> completed.countDown());
        try {
            completed.await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the witness");
        }
    }
}
