package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Partition;
import dev.effectcert.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The witness's HTTP endpoint for the hosts of one run on one agent. Methods are thread-safe and never block. */
public interface Gateway {
    /** Returns {@code http://127.0.0.1:PORT}. */
    String getUrl();

    /** Serves the same URL in the engine's {@code network} too. Call it before any other socket is bound there. */
    void listenInNetwork(Network network);

    Recorder getRecorder();

    /** Replaces the listener that gets each further record, in order. It runs under a lock, and must not block or record. */
    void setRecordListener(Consumer<EvidenceRecord> listener);

    /** Returns the bearer token of {@code sender}, which is the same on every call and valid for the whole run. */
    String issueCredential(Sender sender);

    GatewayCounters getCounters();

    /** Returns the cause in the first {@code HarnessFailed} record. */
    Optional<String> findHarnessFailure();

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

    /** Plants canaries from now until the seal, and completes once one has passed through every shard. Idempotent. */
    CompletableFuture<Void> startCanaries();

    /**
     * Returns the quiet that the judge will accept, derived from the recorded events: attempts, invalid requests,
     * canaries, hosts, faults and the drain deadline. It accrues from the start of the quiet phase.
     */
    Duration getAccruedQuiet();

    /**
     * Drains the sockets and stores every record. Idempotent.
     *
     * @return whether the whole quiet window has still accrued, and so the seal is prepared; true once sealed
     */
    CompletableFuture<Boolean> prepareSeal();

    /** Returns whether the seal is committed, or is prepared and nothing has restarted the quiet window since. */
    boolean isSealPrepared();

    /** Cancels a prepared seal. It has no effect on a committed one. */
    void abortSeal();

    /**
     * Calls {@link #forceSeal} if {@link #isSealPrepared}, atomically. Idempotent.
     *
     * @return empty if the seal was aborted, in which case the gateway keeps recording
     */
    CompletableFuture<Optional<List<StreamSeal>>> commitSeal();

    /**
     * Records {@code Sealed}, with or without quiet, and closes every stream. Later requests get 410. Idempotent. It
     * completes only when every shard has a majority, so the caller sets a timeout.
     */
    CompletableFuture<List<StreamSeal>> forceSeal();

    /** Releases the sockets and threads, sealed or not. */
    CompletableFuture<Void> close();
}
