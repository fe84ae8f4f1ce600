package dev.effectcert.evidence.bundle;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.CorruptStreamException;
import dev.effectcert.evidence.stream.HashChain;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Consecutive batches of a stream file. They are hashed once, and each later read is compared by checksum. Thread-safe. */
final class Segment {
    private static final int READ_AHEAD_BYTES = StreamFile.SEGMENT_BYTES + (1 << 14);
    private static final int STEPS_PER_RANGE = 1 << 12;
    // Reused, because a new JVM pays a page fault for each page that it allocates.
    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> ByteBuffer.allocate(READ_AHEAD_BYTES));

    private final Path file;
    private final long offset;
    private final int length;
    private final long checksum;
    private final StreamSeal chainEnd;
    private final @Nullable IOException failure;

    /** The ranges of steps that have records here; null until all records have been read once. */
    private volatile @Nullable BitSet stepRanges;

    /** Verifies the batches from {@code offset} through the one at {@code nextOffset}, which links the next segment to this one. */
    Segment(Path file, long offset, long nextOffset, HashChain chain) {
        ByteBuffer buffer = BUFFERS.get().limit(0);
        int length = 0;
        IOException failure = null;
        try (FileChannel channel = FileChannel.open(file)) {
            buffer = fillBuffer(buffer, channel, offset, READ_AHEAD_BYTES);
            while (length < buffer.limit()) {
                if (Batch.hasHeader(buffer, length, offset + length)) {
                    // The margin covers the next header.
                    buffer = fillBuffer(
                            buffer, channel, offset, length + Batch.getLength(buffer, length) + Batch.MIN_BYTES);
                }
                Batch batch = Batch.wrapBatch(buffer, length, offset + length);
                if (offset > 0 && length == 0) {
                    chain.skipPast(batch);
                } else {
                    chain.verifyBatch(batch);
                }
                if (batch.getOffset() == nextOffset) {
                    break;
                }
                length = Math.toIntExact(batch.getEndOffset() - offset);
            }
        } catch (IOException e) {
            failure = e;
        }
        this.file = file;
        this.offset = offset;
        this.length = length;
        this.failure = failure;
        checksum = computeChecksum(buffer.limit(length));
        chainEnd = chain.toSeal();
    }

    /** Returns why the intact batches end with this segment, or null. */
    @Nullable
    IOException getFailure() {
        return failure;
    }

    StreamSeal getChainEnd() {
        return chainEnd;
    }

    /** {@code consumer} must not read a bundle, which would overwrite this thread's buffer. */
    void readRecords(RecordFilter filter, Consumer<EvidenceRecord> consumer) throws IOException {
        BitSet knownRanges = stepRanges;
        if (filter.equals(RecordFilter.ALL)) {
            BitSet ranges = new BitSet();
            Batch.decodeRecords(readBatches(), filter, record -> {
                // Records of no step count for the first range.
                ranges.set(Math.max(0, record.getStep()) / STEPS_PER_RANGE);
                consumer.accept(record);
            });
            stepRanges = ranges;
        } else if (knownRanges == null
                || knownRanges.stream()
                        .map(range -> range * STEPS_PER_RANGE)
                        .anyMatch(step -> filter.mayMatchRange(step, step + (STEPS_PER_RANGE - 1)))) {
            Batch.decodeRecords(readBatches(), filter, consumer);
        }
    }

    private ByteBuffer readBatches() throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer buffer = fillBuffer(BUFFERS.get().limit(0), channel, offset, length);
            if (buffer.limit() != length || computeChecksum(buffer) != checksum) {
                throw new CorruptStreamException(
                        "the bytes from offset " + offset + " changed after they were verified");
            }
            return buffer;
        }
    }

    /**
     * Extends this thread's {@code buffer}, which holds the file from {@code offset} on, to {@code length} bytes or the
     * end of the file. Returns it, or its larger replacement.
     */
    private static ByteBuffer fillBuffer(ByteBuffer buffer, FileChannel channel, long offset, int length)
            throws IOException {
        int filledLength = buffer.limit();
        if (filledLength >= length) {
            return buffer;
        }
        if (buffer.capacity() < length) {
            BUFFERS.set(
                    ByteBuffer.allocate(length + READ_AHEAD_BYTES).put(buffer).rewind());
        }
        ByteBuffer target = BUFFERS.get();
        return target.limit(filledLength
                + Channels.newInputStream(channel.position(offset + filledLength))
                        .readNBytes(target.array(), target.arrayOffset() + filledLength, length - filledLength));
    }

    private static long computeChecksum(ByteBuffer buffer) {
        CRC32 crc = new CRC32();
        crc.update(buffer.duplicate());
        return crc.getValue();
    }
}
