package dev.effectcert.witness.reader;

import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.BatchSink;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.rpc.ByteRangeSet;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads, recovers and deletes the streams of one shard. Calls block, and may run concurrently. */
public final class ShardClient {
    static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private final Scheduler scheduler;
    private final List<? extends ReplicaApi> replicas;
    private final Duration timeout;

    /** Each step of a call is retried until it has made no progress for {@code timeout}. */
    public ShardClient(Scheduler scheduler, List<? extends ReplicaApi> replicas, Duration timeout) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.timeout = timeout;
    }

    /** Passes the sealed batches to {@code sink}. The result equals {@code seal} only if all of them were available. */
    public StreamSeal copyStream(String runId, StreamSeal seal, BatchSink sink) throws IOException {
        HashChain chain = new HashChain(runId, seal.stream());
        extendStream(runId, chain, seal.batchCount(), sink);
        return chain.toSeal();
    }

    /** Verifies the available batches after {@code chain}, up to a total of {@code batchCount}, and passes them to {@code sink}. */
    public void extendStream(String runId, HashChain chain, long batchCount, BatchSink sink) throws IOException {
        new StreamReader(scheduler, replicas, runId, chain, prefix -> prefix.getBatchCount() >= batchCount, sink)
                .readStream(timeout);
    }

    /** Fences the stream, and returns a seal that covers every batch that its writer has acknowledged or ever will. */
    public StreamSeal recoverStream(StreamKey key) throws IOException {
        // A replica can lose its disk and catch up between the two responses of one round. During the second round a
        // peer already holds the fence, so such a replica learns it again.
        callMajority("fence stream " + key, replica -> replica.fenceStream(key));
        ByteRangeSet stored = new ByteRangeSet();
        callMajority("fence stream " + key, replica -> replica.fenceStream(key))
                .forEach(state -> state.ranges().forEach(stored::add));
        // Acks are in order, so no batch after the first gap of a majority has been acknowledged.
        long endOffset = stored.findGap(0);
        HashChain chain = new HashChain(key.runId(), key.stream());
        StreamReader reader = new StreamReader(
                scheduler, replicas, key.runId(), chain, prefix -> prefix.getEndOffset() >= endOffset, _ -> {});
        if (!reader.readStream(timeout)) {
            throw new IOException("cannot read fenced stream " + key + " to offset " + endOffset + " within "
                    + timeout.toMillis() + " ms");
        }
        return chain.toSeal();
    }

    /**
     * Returns whether the replicas together hold the stream's first {@code byteCount} bytes. It is not retried.
     *
     * @throws IOException if a replica that failed may hold the missing ones
     */
    public boolean hasStream(StreamKey key, long byteCount) throws IOException {
        Broadcast<StreamState> states = new Broadcast<>(scheduler, replicas, replica -> replica.describeStream(key));
        ByteRangeSet stored = new ByteRangeSet();
        while (states.awaitNextCall()) {
            states.getResponses().values().forEach(state -> state.ranges().forEach(stored::add));
            if (stored.findGap(0) >= byteCount) {
                return true;
            }
        }
        if (states.getResponses().size() < replicas.size()) {
            throw new IOException("cannot describe stream " + key + ": " + states.describeFailures());
        }
        return false;
    }

    /** Deletes the run on a majority. The third replica learns of the deletion from its peers. */
    public void deleteRun(String runId) throws IOException {
        StreamKey.checkRunId(runId);
        callMajority("delete run " + runId, replica -> replica.deleteRun(runId));
    }

    private <T> Collection<T> callMajority(String action, Function<ReplicaApi, CompletableFuture<T>> call)
            throws IOException {
        long startNs = scheduler.getNanoTime();
        while (true) {
            Broadcast<T> broadcast = new Broadcast<>(scheduler, replicas, call);
            while (broadcast.awaitNextCall()) {
                if (broadcast.getResponses().size() >= ReplicaApi.MAJORITY) {
                    return broadcast.getResponses().values();
                }
            }
            if (scheduler.getNanoTime() - startNs >= timeout.toNanos()) {
                throw new IOException("cannot " + action + " on a majority within " + timeout.toMillis() + " ms: "
                        + broadcast.describeFailures());
            }
            scheduler.awaitDelay(RETRY_DELAY);
        }
    }
}
