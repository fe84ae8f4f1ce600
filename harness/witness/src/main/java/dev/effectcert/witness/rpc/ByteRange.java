package dev.effectcert.witness.rpc;

import dev.effectcert.evidence.stream.Batch;

/** The stream offsets from {@code start}, inclusive, to {@code end}, exclusive. Both are batch boundaries. */
public record ByteRange(long start, long end) {
    public static ByteRange ofBatch(Batch batch) {
        return new ByteRange(batch.getOffset(), batch.getEndOffset());
    }
}
