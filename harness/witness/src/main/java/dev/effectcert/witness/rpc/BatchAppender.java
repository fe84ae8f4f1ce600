package dev.effectcert.witness.rpc;

import dev.effectcert.evidence.stream.Batch;
import java.util.concurrent.CompletableFuture;

/** The one call that a writer makes to a replica. It has the semantics of every call of {@link ReplicaApi}. */
public interface BatchAppender {
    /** Completes once {@code batch} is fsynced, or permanently refused. */
    CompletableFuture<Vote> appendBatch(StreamKey key, Batch batch);
}
