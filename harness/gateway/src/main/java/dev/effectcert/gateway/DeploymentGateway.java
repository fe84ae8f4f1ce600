package dev.effectcert.gateway;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Partition;
import dev.effectcert.transport.Network;
import java.util.concurrent.CompletableFuture;

/**
 * The gateway as one deployment sees it: the main one, or a cell. Each has its own hosts, steps and records. Methods
 * are thread-safe, and never block unless they say so.
 */
public interface DeploymentGateway {
    /** Returns {@code http://127.0.0.1:PORT}. */
    String getUrl();

    /** Also listens on {@code port} at 127.0.0.1 in {@code network}, the namespace of one host. Blocks. */
    GatewayListener openListener(Network network, int port);

    Recorder getRecorder();

    /** Replaces the receiver of the valid requests. */
    void setHooks(GatewayHooks hooks);

    /** Returns the bearer token of {@code sender}, which is the same on every call and valid for the whole run. */
    String issueCredential(Sender sender);

    /**
     * Partitions every incarnation of {@code host} from the witness, with effect before this method returns. An attempt
     * from the host is read, but recorded only when the partition heals, even if its connection has closed by then. An
     * ack to the host is held until then. Claims and gates are the harness's own probes, and are not held.
     *
     * @param onHeld runs on an event loop for each attempt or ack that is held, and must not block
     */
    void partitionHost(int host, Partition.Direction direction, Runnable onHeld);

    /** Completes once the held requests of {@code host} are recorded and its held responses are sent. */
    CompletableFuture<Void> healHost(int host);
}
