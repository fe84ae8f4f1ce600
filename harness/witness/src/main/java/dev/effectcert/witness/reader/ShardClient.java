package dev.effectcert.witness.reader;

import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.BatchSink;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.rpc.ByteRange;
import dev.effectcert.witness.rpc.ByteRangeSet;
import dev.effectcert.witness.rpc.Cursor;
import dev.effectcert.witness.rpc.Losses;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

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
        extendStream(runId, chain, StreamState.NO_WRITER, seal.batchCount(), sink);
        return chain.toSeal();
    }

    /**
     * Verifies the available batches after {@code chain}, up to a total of {@code batchCount}, and passes them to {@code sink}.
     *
     * @param writerId {@link StreamState#NO_WRITER} for the writer on which most replicas agree
     * @return false if a replica that did not respond may hold the next one
     */
    public boolean extendStream(String runId, HashChain chain, long writerId, long batchCount, BatchSink sink)
            throws IOException {
        return new StreamReader(
                        scheduler,
                        replicas,
                        runId,
                        chain,
                        writerId,
                        prefix -> prefix.getBatchCount() >= batchCount,
                        sink)
                .readStream(timeout);
    }

    /** If the replicas hold the batches of several writers, returns the one whose batches match {@code seal}. */
    public OptionalLong findSealedWriter(String runId, StreamSeal seal) throws IOException {
        StreamKey key = new StreamKey(runId, seal.stream());
        Broadcast<StreamState> states = new Broadcast<>(scheduler, replicas, replica -> replica.describeStream(key));
        states.awaitAllCalls();
        List<Long> writerIds = states.getResponses().values().stream()
                .filter(state -> state.containsOffset(0))
                .map(StreamState::writerId)
                .distinct()
                .toList();
        for (long writerId : writerIds.size() > 1 ? writerIds : List.<Long>of()) {
            HashChain chain = new HashChain(runId, seal.stream());
            extendStream(runId, chain, writerId, seal.batchCount(), _ -> {});
            if (chain.toSeal().equals(seal)) {
                return OptionalLong.of(writerId);
            }
        }
        return OptionalLong.empty();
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
                scheduler,
                replicas,
                key.runId(),
                chain,
                StreamState.NO_WRITER,
                prefix -> prefix.getEndOffset() >= endOffset,
                _ -> {});
        if (!reader.readStream(timeout)) {
            throw new ShardUnavailableException("cannot read fenced stream " + key + " to offset " + endOffset
                    + " within " + timeout.toMillis() + " ms");
        }
        return chain.toSeal();
    }

    /**
     * Returns whether the replicas together hold each stream's first bytes, up to its entry of {@code byteCounts}. It is not retried.
     *
     * @throws IOException if a replica that failed may hold the missing ones
     */
    public boolean hasStreams(Map<StreamKey, Long> byteCounts) throws IOException {
        for (List<StreamKey> keys : splitKeys(byteCounts.keySet())) {
            Broadcast<List<StreamState>> states =
                    new Broadcast<>(scheduler, replicas, replica -> replica.describeStreams(keys));
            boolean isStored = false;
            while (!isStored && states.awaitNextCall()) {
                Map<StreamKey, List<StreamState>> statesByKey = groupStates(states);
                isStored = keys.stream()
                        .allMatch(key -> measurePrefix(statesByKey.getOrDefault(key, List.of()), 1)
                                >= byteCounts.getOrDefault(key, 0L));
            }
            if (!isStored && states.getResponses().size() < replicas.size()) {
                throw new IOException("cannot describe the streams of run "
                        + keys.getFirst().runId() + ": " + states.describeFailures());
            }
            if (!isStored) {
                return false;
            }
        }
        return true;
    }

    /** Returns how many of each stream's first bytes a majority holds from the writer in {@code writerIds}. A replica that fails counts as empty. */
    public Map<StreamKey, Long> measureReplicatedBytes(Map<StreamKey, Long> writerIds) throws IOException {
        Map<StreamKey, Long> byteCounts = new HashMap<>();
        for (List<StreamKey> keys : splitKeys(writerIds.keySet())) {
            Broadcast<List<StreamState>> states =
                    new Broadcast<>(scheduler, replicas, replica -> replica.describeStreams(keys));
            states.awaitAllCalls();
            groupStates(states).forEach((key, copies) -> {
                // A reader could not choose between the copies of two writers.
                boolean hasOneWriter = copies.stream()
                        .allMatch(copy -> copy.ranges().isEmpty()
                                || copy.writerId() == writerIds.getOrDefault(key, StreamState.NO_WRITER));
                byteCounts.put(key, hasOneWriter ? measurePrefix(copies, ReplicaApi.MAJORITY) : 0);
            });
        }
        return byteCounts;
    }

    /** Returns the response of each replica that gives one, by its index. {@code cursors} has the same keys, or fewer. */
    public Map<Integer, Losses> listLosses(Map<Integer, Cursor> cursors) throws IOException {
        Broadcast<Losses> losses = new Broadcast<>(
                scheduler,
                replicas,
                replica -> replica.listLosses(cursors.getOrDefault(replicas.indexOf(replica), Cursor.START)));
        losses.awaitAllCalls();
        return losses.getResponses();
    }

    /** Deletes the run on a majority. The third replica learns of the deletion from its peers. */
    public void deleteRun(String runId) throws IOException {
        StreamKey.checkRunId(runId);
        callMajority("delete run " + runId, replica -> replica.deleteRun(runId));
    }

    private static List<List<StreamKey>> splitKeys(Collection<StreamKey> keys) {
        return keys.stream()
                .gather(Gatherers.windowFixed(ReplicaApi.MAX_LISTED_STREAMS))
                .toList();
    }

    private static Map<StreamKey, List<StreamState>> groupStates(Broadcast<List<StreamState>> states) {
        return states.getResponses().values().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(StreamState::key));
    }

    /** Returns the first offset that fewer than {@code copyCount} of {@code copies} hold. It is 0 or the end of a range. */
    private static long measurePrefix(List<StreamState> copies, int copyCount) {
        return LongStream.concat(
                        LongStream.of(0),
                        copies.stream().flatMap(copy -> copy.ranges().stream()).mapToLong(ByteRange::end))
                .filter(offset -> copies.stream()
                                .filter(copy -> copy.containsOffset(offset))
                                .count()
                        < copyCount)
                .min()
                .orElseThrow();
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
                throw new ShardUnavailableException("cannot " + action + " on a majority within " + timeout.toMillis()
                        + " ms: " + broadcast.describeFailures());
            }
            scheduler.awaitDelay(RETRY_DELAY);
        }
    }
}
