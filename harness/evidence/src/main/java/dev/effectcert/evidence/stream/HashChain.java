package dev.effectcert.evidence.stream;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.protocol.Sha256;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;

/**
 * The end of a stream's verified prefix. A writer extends it by creating batches, and every reader by verifying them.
 * The first hash is derived from the run and the stream, so no stream can stand in for another. Not thread-safe.
 */
public final class HashChain {
    private final MessageDigest digest = Sha256.createDigest();
    private final StreamId stream;
    private byte[] hash;
    private long batchCount;
    private long endOffset;
    private boolean closed;

    public HashChain(String runId, StreamId stream) {
        this.stream = stream;
        this.hash = digest.digest((runId + "/" + stream).getBytes(StandardCharsets.UTF_8));
    }

    /** Appends a batch of {@code records}, each encoded by {@link RecordCodec}. */
    public Batch createBatch(long writerId, List<byte[]> records) {
        return advancePast(Batch.encodeBatch(endOffset, writerId, batchCount, false, hash, records));
    }

    /** Appends the close record, which no batch may follow. */
    public Batch createCloseBatch(long writerId) {
        return advancePast(Batch.encodeBatch(endOffset, writerId, batchCount, true, hash, List.of()));
    }

    /** Appends {@code batch} if it is the next batch of this stream. Otherwise throws, and changes nothing. */
    public void verifyBatch(Batch batch) throws CorruptStreamException {
        if (closed) {
            throw new CorruptStreamException("the batch at offset " + endOffset + " follows the close record");
        }
        if (batch.getOffset() != endOffset || batch.getNumber() != batchCount || !batch.hasPreviousHash(hash)) {
            throw new CorruptStreamException("hash chain mismatch in batch " + batchCount + " at offset " + endOffset);
        }
        advancePast(batch);
    }

    /** Continues from {@code batch}, whose link to its predecessor the caller verifies with another chain. */
    public void skipPast(Batch batch) {
        advancePast(batch);
        batchCount = batch.getNumber() + 1;
    }

    public StreamId getStream() {
        return stream;
    }

    public long getEndOffset() {
        return endOffset;
    }

    public long getBatchCount() {
        return batchCount;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns the seal of a stream that ends here. */
    public StreamSeal toSeal() {
        return new StreamSeal(stream, batchCount, Sha256.formatHash(hash), closed);
    }

    private Batch advancePast(Batch batch) {
        hash = batch.computeHash(digest);
        batchCount++;
        endOffset = batch.getEndOffset();
        closed = batch.isClose();
        return batch;
    }
}
