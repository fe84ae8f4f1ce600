package dev.effectcert.witness.reader;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.BatchSink;
import dev.effectcert.evidence.stream.CorruptStreamException;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Assembles one stream from the ranges that its replicas hold, and verifies each batch. Blocking; not thread-safe. */
final class StreamReader {
    private static final Duration SLOW_READ_THRESHOLD = Duration.ofMillis(200);

    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    private record Read(int replicaIndex, long startNs, CompletableFuture<byte[]> result) {}

    private final Scheduler scheduler;
    private final List<? extends ReplicaApi> replicas;
    private final StreamKey key;
    private final Predicate<HashChain> isComplete;
    private final BatchSink sink;
    private final HashChain chain;
    /** By replica index, the duration of the last read if it was slow. */
    private final Map<Integer, Long> slowReadsNs = new HashMap<>();

    private long writerId;

    /** If {@code writerId} is {@link StreamState#NO_WRITER}, the first batch that is read selects it. */
    StreamReader(
            Scheduler scheduler,
            List<? extends ReplicaApi> replicas,
            String runId,
            HashChain chain,
            long writerId,
            Predicate<HashChain> isComplete,
            BatchSink sink) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.key = new StreamKey(runId, chain.getStream());
        this.isComplete = isComplete.or(HashChain::isClosed);
        this.sink = sink;
        this.chain = chain;
        this.writerId = writerId;
    }

    /**
     * Reads until the stream is complete, or until all three replicas say that they lack the next batch.
     *
     * @return false if {@code timeout} passed without progress before either happened
     */
    boolean readStream(Duration timeout) throws IOException {
        long progressNs = scheduler.getNanoTime();
        long previousOffset = 0;
        while (!readAvailableBatches()) {
            if (chain.getEndOffset() > previousOffset) {
                previousOffset = chain.getEndOffset();
                progressNs = scheduler.getNanoTime();
            } else if (scheduler.getNanoTime() - progressNs >= timeout.toNanos()) {
                return false;
            }
            scheduler.awaitDelay(ShardClient.RETRY_DELAY);
        }
        return true;
    }

    /** Returns false if a replica that failed may hold the next batch. */
    private boolean readAvailableBatches() throws IOException {
        Broadcast<StreamState> states = new Broadcast<>(scheduler, replicas, replica -> replica.describeStream(key));
        Set<Integer> failedReplicas = new HashSet<>();
        boolean allCallsEnded = false;
        while (!isComplete.test(chain)) {
            Optional<Read> read = awaitFirstRead(states, allCallsEnded, failedReplicas);
            if (read.isPresent()) {
                if (!acceptRead(read.get().result())) {
                    failedReplicas.add(read.get().replicaIndex());
                }
            } else if (allCallsEnded) {
                return failedReplicas.isEmpty() && states.getResponses().size() == replicas.size();
            } else {
                allCallsEnded = !states.awaitNextCall();
            }
        }
        return true;
    }

    /**
     * Lists the replicas that hold the next batch. The first batch selects the writer, and one replica can hold batches
     * of a second writer that never had a majority, so the first batch waits for two replicas to agree.
     */
    private List<Integer> listSources(SortedMap<Integer, StreamState> states, boolean allCallsEnded) {
        List<Long> writerIds =
                states.values().stream().map(StreamState::writerId).toList();
        List<Integer> holders = new ArrayList<>();
        List<Integer> confirmedHolders = new ArrayList<>();
        states.forEach((index, state) -> {
            if (state.containsOffset(chain.getEndOffset())
                    && (writerId == StreamState.NO_WRITER || writerId == state.writerId())) {
                holders.add(index);
                if (Collections.frequency(writerIds, state.writerId()) >= ReplicaApi.MAJORITY) {
                    confirmedHolders.add(index);
                }
            }
        });
        boolean needsConfirmation = writerId == StreamState.NO_WRITER
                && chain.getEndOffset() == 0
                && !(allCallsEnded && confirmedHolders.isEmpty());
        List<Integer> sources = needsConfirmation ? confirmedHolders : holders;
        // Spreads the streams of a run over the replicas.
        Collections.rotate(sources, key.stream().agent() + key.stream().lane());
        return sources;
    }

    /** Asks one more replica for the next batches after each {@link #HEDGE_DELAY}. Returns empty if none is known to hold them. */
    private Optional<Read> awaitFirstRead(
            Broadcast<StreamState> states, boolean allCallsEnded, Set<Integer> failedReplicas) throws IOException {
        Set<Integer> excludedReplicas = new HashSet<>(failedReplicas);
        List<Read> reads = new ArrayList<>();
        while (reads.stream().noneMatch(read -> read.result().isDone())) {
            states.collectEndedCalls();
            listSources(states.getResponses(), allCallsEnded).stream()
                    .filter(index -> !excludedReplicas.contains(index))
                    .min(Comparator.comparingLong(index -> slowReadsNs.getOrDefault(index, 0L)))
                    .ifPresent(index -> {
                        excludedReplicas.add(index);
                        reads.add(new Read(
                                index,
                                scheduler.getNanoTime(),
                                replicas.get(index).readBatches(key, chain.getEndOffset())));
                    });
            if (reads.isEmpty()) {
                return Optional.empty();
            }
            CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
            scheduler.scheduleTask(HEDGE_DELAY, () -> wakeUp.complete(true));
            reads.forEach(read ->
                    Futures.addCallbacks(read.result(), _ -> wakeUp.complete(true), _ -> wakeUp.complete(true)));
            scheduler.awaitCompletion(wakeUp);
        }
        for (Read read : reads) {
            long durationNs = scheduler.getNanoTime() - read.startNs();
            slowReadsNs.put(read.replicaIndex(), durationNs < SLOW_READ_THRESHOLD.toNanos() ? 0 : durationNs);
        }
        return reads.stream().filter(read -> read.result().isDone()).findFirst();
    }

    private boolean acceptRead(CompletableFuture<byte[]> read) throws IOException {
        if (read.isCompletedExceptionally()) {
            return false;
        }
        try {
            for (Batch batch : Batch.parseBatches(read.resultNow(), chain.getEndOffset())) {
                if (!isComplete.test(chain)) {
                    chain.verifyBatch(batch);
                    writerId = batch.getWriterId();
                    sink.acceptBatch(batch);
                }
            }
        } catch (CorruptStreamException e) {
            return false;
        }
        return read.resultNow().length > 0;
    }
}
