package dev.effectcert.system;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.util.concurrent.atomic.AtomicReference;

/** Holds the tunnels and tunnel probes to one agent until it is healed. The coordinator's calls pass. */
final class TunnelPartition {
    private final Promise<Void> healed = Promise.promise();

    void healPartition() {
        healed.tryComplete();
    }

    Address startRelay(Vertx vertx, Address agent) {
        NetClient client = vertx.createNetClient();
        return Address.ofLoopback(VertxRuntime.awaitResult(vertx.createNetServer()
                        .connectHandler(caller -> {
                            caller.pause();
                            client.connect(agent.port(), agent.host())
                                    .onComplete(callee -> relayBytes(caller, callee), _ -> caller.close());
                        })
                        .listen(0, agent.host()))
                .actualPort());
    }

    private void relayBytes(NetSocket caller, NetSocket callee) {
        callee.pipeTo(caller);
        AtomicReference<Future<Void>> lastWrite = new AtomicReference<>(Future.succeededFuture());
        caller.handler(bytes -> lastWrite.set(lastWrite
                        .get()
                        .compose(_ ->
                                bytes.toString().contains("/tunnels/") ? healed.future() : Future.succeededFuture())
                        .compose(_ -> callee.write(bytes))))
                .endHandler(_ -> lastWrite.get().onComplete(_ -> callee.close()))
                .resume();
    }
}
