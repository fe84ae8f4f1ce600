package dev.effectcert.witness;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.transport.Credentials;
import dev.effectcert.witness.reader.ShardClient;
import dev.effectcert.witness.reader.ShardUnavailableException;
import dev.effectcert.witness.reader.StreamInspector;
import dev.effectcert.witness.rpc.RemoteReplica;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import dev.effectcert.witness.rpc.VertxScheduler;
import dev.effectcert.witness.writer.QuorumWriter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The witness as gateways and coordinators use it. It is thread-safe, and closes the connections that no call has used for 5 s. */
public final class WitnessClient {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

    /** Each running task is read every second, which must not cost a TLS handshake with every replica. */
    private final Deque<IdleConnections> idleConnections = new ConcurrentLinkedDeque<>();

    private final Vertx vertx;
    private final Credentials credentials;
    private final WitnessTopology topology;

    public WitnessClient(Vertx vertx, Credentials credentials, WitnessTopology topology) {
        this.vertx = vertx;
        this.credentials = credentials;
        this.topology = topology;
    }

    public int getShardCount() {
        return topology.getShardCount();
    }

    /** Opens the only writer that the lane may ever have, confined to the event loop of {@code context}. */
    public QuorumWriter openWriter(Context context, RunDescription run, int agent, int lane) {
        checkShardCount(run);
        Connections connections = new Connections(context);
        QuorumWriter.Identity identity = new QuorumWriter.Identity(run.runId(), agent, lane, RANDOM.nextLong() | 1);
        int preferredShard = (agent * run.laneCount() + lane) % run.shardCount();
        return QuorumWriter.start(
                identity,
                connections.shards.subList(0, run.shardCount()),
                preferredShard,
                connections.scheduler,
                connections::disconnect);
    }

    /**
     * Fences a stream whose writer is presumed dead, and returns its seal. Blocks.
     *
     * @throws ShardUnavailableException if the shard has no caught-up majority for {@code timeout}
     */
    public StreamSeal recoverStream(String runId, StreamId stream, Duration timeout) throws IOException {
        try (Connections connections = borrowConnections()) {
            return connections.createClient(stream.shard(), timeout).recoverStream(new StreamKey(runId, stream));
        }
    }

    /**
     * Copies the streams of a sealed run, without its schedule, into {@code evidenceDirectory}. Blocks. A stream without a seal, or with a batch that
     * all its replicas lack, is exported as far as possible, and the bundle reports it as defective.
     *
     * @throws ShardUnavailableException if a replica that may hold a missing batch does not supply it for {@code timeout}
     */
    public Bundle exportBundle(RunDescription run, List<StreamSeal> seals, Path evidenceDirectory, Duration timeout)
            throws IOException {
        return exportSealed(new BundleWriter(evidenceDirectory, run), seals, timeout);
    }

    /** Like {@link #exportBundle}, but copies only what {@code writer} has not written yet. */
    public Bundle exportSealed(BundleWriter writer, List<StreamSeal> seals, Duration timeout) throws IOException {
        RunDescription run = writer.getRun();
        Queue<StreamId> unavailableStreams = new ConcurrentLinkedQueue<>();
        try (Connections connections = borrowConnections()) {
            Bundle bundle = writer.writeSealed(
                    seals, createSupplier(connections, run, timeout, Map.of(), unavailableStreams::add));
            Map<StreamId, Long> writerIds = findSealedWriters(connections, bundle, seals, timeout);
            if (!writerIds.isEmpty()) {
                writerIds.keySet().forEach(writer::discardStream);
                unavailableStreams.clear();
                bundle = writer.writeSealed(
                        seals, createSupplier(connections, run, timeout, writerIds, unavailableStreams::add));
            }
            if (!unavailableStreams.isEmpty()) {
                throw new ShardUnavailableException("cannot read stream %s of %s within %d ms"
                        .formatted(unavailableStreams.peek(), run.runId(), timeout.toMillis()));
            }
            return bundle;
        }
    }

    /** Like {@link #exportSealed}, but waits for no replica. The bundle reports a stream that is unavailable as defective. */
    public Bundle exportAvailable(BundleWriter writer, List<StreamSeal> seals) throws IOException {
        try (Connections connections = borrowConnections()) {
            return writer.writeSealed(
                    seals, createSupplier(connections, writer.getRun(), Duration.ZERO, Map.of(), _ -> {}));
        }
    }

    /** Copies what the streams of a run in progress hold so far, and passes the new records to {@code listener} on several threads. Blocks. */
    public Bundle exportUnsealed(BundleWriter writer, Consumer<EvidenceRecord> listener) throws IOException {
        try (Connections connections = borrowConnections()) {
            // No retries: a later export fetches whatever is unavailable now.
            BundleWriter.StreamSupplier supplier =
                    createSupplier(connections, writer.getRun(), Duration.ZERO, Map.of(), _ -> {});
            return writer.writeUnsealed((chain, batchCount, sink) -> supplier.extendStream(chain, batchCount, batch -> {
                sink.acceptBatch(batch);
                batch.decodeRecords(listener);
            }));
        }
    }

    /** An empty disk copies either of two writers, so the one that two replicas have need not be the one that was sealed. */
    private static Map<StreamId, Long> findSealedWriters(
            Connections connections, Bundle export, List<StreamSeal> seals, Duration timeout) throws IOException {
        Set<StreamSeal> exportedEnds = Set.copyOf(export.listExportedEnds());
        Map<StreamId, Long> writerIds = new HashMap<>();
        for (StreamSeal seal : seals) {
            // A stream of which nothing was read has no wrong writer, and its shard may be down.
            if (!exportedEnds.contains(seal) && Files.size(export.getStreamPath(seal.stream())) > 0) {
                connections
                        .createClient(seal.stream().shard(), timeout)
                        .findSealedWriter(export.getRun().runId(), seal)
                        .ifPresent(writerId -> writerIds.put(seal.stream(), writerId));
            }
        }
        return writerIds;
    }

    private BundleWriter.StreamSupplier createSupplier(
            Connections connections,
            RunDescription run,
            Duration timeout,
            Map<StreamId, Long> writerIds,
            Consumer<StreamId> onTimeout) {
        return (chain, batchCount, sink) -> {
            if (chain.getStream().shard() >= topology.getShardCount()) {
                checkShardCount(run);
            }
            ShardClient shard = connections.createClient(chain.getStream().shard(), timeout);
            long writerId = writerIds.getOrDefault(chain.getStream(), StreamState.NO_WRITER);
            if (!shard.extendStream(run.runId(), chain, writerId, batchCount, sink)) {
                onTimeout.accept(chain.getStream());
            }
        };
    }

    /** Opens connections that all calls of the result share. */
    public StreamInspector openInspector() {
        Connections connections = new Connections(vertx.getOrCreateContext());
        return new StreamInspector(
                IntStream.range(0, topology.getShardCount())
                        .mapToObj(shard -> connections.createClient(shard, Duration.ZERO))
                        .toList(),
                connections::disconnect);
    }

    /** Irreversibly deletes the streams of the run and of all its tasks from every shard. Blocks. */
    public void deleteRun(String runId, Duration timeout) throws IOException {
        try (Connections connections = borrowConnections()) {
            for (int shard = 0; shard < topology.getShardCount(); shard++) {
                connections.createClient(shard, timeout).deleteRun(runId);
            }
        }
    }

    private void checkShardCount(RunDescription run) {
        if (run.shardCount() > topology.getShardCount()) {
            throw new IllegalArgumentException("run " + run.runId() + " has shardCount " + run.shardCount()
                    + ", but the witness has " + topology.getShardCount());
        }
    }

    private Connections borrowConnections() {
        IdleConnections idle = idleConnections.pollFirst();
        return idle == null ? new Connections(vertx.getOrCreateContext()) : idle.connections();
    }

    private record IdleConnections(Connections connections, long sinceNs) {}

    private final class Connections implements AutoCloseable {
        final VertxScheduler scheduler;
        final List<List<RemoteReplica>> shards;

        Connections(Context context) {
            scheduler = new VertxScheduler(context);
            shards = IntStream.range(0, topology.getShardCount())
                    .mapToObj(shard -> topology.createReplicas(shard, scheduler, credentials))
                    .toList();
        }

        ShardClient createClient(int shard, Duration timeout) {
            return new ShardClient(scheduler, shards.get(shard), timeout);
        }

        /** Offers them to later calls. */
        @Override
        public void close() {
            IdleConnections idle = new IdleConnections(this, System.nanoTime());
            idleConnections.addFirst(idle);
            vertx.setTimer(IDLE_TIMEOUT.toMillis(), _ -> {
                if (idleConnections.removeLastOccurrence(idle)) {
                    disconnect();
                }
            });
        }

        void disconnect() {
            shards.forEach(replicas -> replicas.forEach(RemoteReplica::close));
        }
    }
}
