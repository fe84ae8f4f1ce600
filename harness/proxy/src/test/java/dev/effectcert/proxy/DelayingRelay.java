package dev.effectcert.proxy;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** Adds a round trip of at least 4 ms to each connection to one address, and counts its reads. */
final class DelayingRelay implements AutoCloseable {
    private static final int DELAY_MS = 2;

    final AtomicInteger readCount = new AtomicInteger();
    private final Vertx vertx = VertxRuntime.createVertx(1);
    private final int port;

    DelayingRelay(Address target) {
        NetClient connector = vertx.createNetClient();
        port = vertx.createNetServer()
                .connectHandler(initiator -> {
                    initiator.pause();
                    connector.connect(target.port(), "127.0.0.1").onSuccess(acceptor -> {
                        forwardData(acceptor, initiator);
                        forwardData(initiator, acceptor);
                    });
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }

    Route getRoute() {
        return new Route.Remote(Address.ofLoopback(port));
    }

    long measureCpuNs() {
        return Future.<Long>future(result -> vertx.runOnContext(
                        _ -> result.complete(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime())))
                .await();
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private void forwardData(NetSocket source, NetSocket target) {
        source.handler(data -> {
                    readCount.incrementAndGet();
                    vertx.setTimer(DELAY_MS, _ -> target.write(data));
                })
                .endHandler(_ -> vertx.setTimer(DELAY_MS, _ -> target.close()))
                .resume();
    }
}
