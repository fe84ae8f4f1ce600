package dev.effectcert.cli.common;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Turns SIGINT, SIGTERM and SIGHUP into an interrupt of the command's thread, and delays the JVM's exit until that
 * thread has released its resources. The exit code stays 128 plus the signal's number.
 */
public final class ShutdownSignal implements AutoCloseable {
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(15);
    private static volatile boolean isReceived;

    private final Thread commandThread = Thread.currentThread();
    private final CompletableFuture<Boolean> commandEnd = new CompletableFuture<>();

    private ShutdownSignal() {}

    public static ShutdownSignal installHook() {
        ShutdownSignal signal = new ShutdownSignal();
        Runtime.getRuntime().addShutdownHook(new Thread(signal::interruptCommand, "shutdown"));
        return signal;
    }

    public static boolean isReceived() {
        return isReceived;
    }

    @Override
    public void close() {
        commandEnd.complete(true);
    }

    private void interruptCommand() {
        if (!commandEnd.isDone()) {
            isReceived = true;
            commandThread.interrupt();
            commandEnd
                    .completeOnTimeout(false, CLEANUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }
}
