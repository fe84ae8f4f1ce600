package dev.effectcert.transport;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Creates Vert.x instances, and bridges their futures to blocking code. */
public final class VertxRuntime {
    private VertxRuntime() {}

    /**
     * Creates an instance on epoll with daemon threads, so that it never delays process exit.
     *
     * @param maxEventLoopCount the number of event loops, capped at the number of processors
     */
    public static Vertx createVertx(int maxEventLoopCount) {
        return Vertx.vertx(createOptions(maxEventLoopCount));
    }

    /** Like {@link #createVertx(int)}, but the instance's clients can connect to a {@link NetworkAlias}. */
    public static Vertx createVertxForAliases(int maxEventLoopCount) {
        return Vertx.builder()
                .with(createOptions(maxEventLoopCount))
                .withTransport(new NetworkTransport())
                .build();
    }

    private static VertxOptions createOptions(int maxEventLoopCount) {
        return new VertxOptions()
                .setPreferNativeTransport(true)
                .setUseDaemonThread(true)
                .setEventLoopPoolSize(
                        Math.min(maxEventLoopCount, Runtime.getRuntime().availableProcessors()))

                // By default /etc/hosts is read once, and a replaced machine may have another IP address.
                .setAddressResolverOptions(new AddressResolverOptions()
                        .setHostsRefreshPeriod(1)
                        .setHostsRefreshPeriodUnit(TimeUnit.SECONDS))
                .setWorkerPoolSize(4)
                .setInternalBlockingPoolSize(4)
                .setFileSystemOptions(new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false));
    }

    /**
     * Blocks until {@code future} completes; never call it on an event loop. An unchecked failure is rethrown, an
     * {@link IOException} becomes {@link UncheckedIOException}, and an interrupt becomes {@link CancellationException}.
     */
    public static <T> T awaitResult(Future<T> future) {
        try {
            return future.toCompletionStage().toCompletableFuture().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("thread was interrupted");
        } catch (ExecutionException e) {
            throw switch (e.getCause()) {
                case RuntimeException unchecked -> unchecked;
                case IOException io -> new UncheckedIOException(io.getMessage(), io);
                case null, default -> new IllegalStateException(e.getCause());
            };
        }
    }
}
