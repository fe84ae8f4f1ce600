package dev.effectcert.witness.writer;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamSeal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The single writer of one lane's streams, one on each shard. It is confined to the event loop on which it was opened:
 * callbacks run there, never inside the call that registered them, and only {@link #isFull} and
 * {@link #getStallDurationNs} may be called from another thread.
 */
public interface EvidenceWriter extends AutoCloseable {

    /**
     * Stores {@code record} on any shard, and runs {@code onDurable} once a majority has fsynced it. Callbacks run in
     * the order of these calls. The record is accepted even if {@link #isFull}, and is retried until {@link #close}.
     *
     * @throws IllegalStateException after {@link #seal}
     */
    void append(EvidenceRecord record, Runnable onDurable);

    /** Like {@link #append} for each record of {@code group}, which must not be empty, with one callback for all. */
    default void appendGroup(RecordGroup group, Runnable onDurable) {
        List<EvidenceRecord> records = group.getRecords();
        records.subList(0, records.size() - 1).forEach(record -> append(record, () -> {}));
        append(records.getLast(), onDurable);
    }

    /** Like {@link #append}, but only on {@code shard}. The record delays no record on another shard. */
    void appendToShard(int shard, EvidenceRecord record, Runnable onDurable);

    /** Tests whether the caller must stop reading requests until the drain handler runs. */
    boolean isFull();

    /** Sets the handler that runs each time {@link #isFull} becomes false. */
    void setDrainHandler(Runnable handler);

    /** Returns how long the seal, or the oldest record that any shard could store, has waited; 0 if none waits. */
    long getStallDurationNs();

    /**
     * Ends every stream with a close record, once all records are durable. The future stays incomplete while a shard
     * has no majority, and fails if a stream has been fenced. Repeated calls give the same result.
     */
    CompletableFuture<List<StreamSeal>> seal();

    /** Releases the connections. Pending callbacks never run, and streams that were not sealed need recovery. */
    @Override
    void close();
}
