package dev.effectcert.evidence.stream;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordFilter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of replication: an immutable group of records with a valid checksum. A stream is the concatenation of its
 * batches, and each batch states its own byte offset, so it can be stored and checked without its predecessors.
 */
public final class Batch {
    private static final int LENGTH_INDEX = 8;
    private static final int WRITER_INDEX = 12;
    private static final int NUMBER_INDEX = 20;
    private static final int CLOSE_INDEX = 28;
    private static final int PREVIOUS_HASH_INDEX = 29;
    private static final int HEADER_BYTES = 61;

    public static final int MIN_BYTES = HEADER_BYTES + Integer.BYTES;
    public static final int MAX_BYTES = 1 << 20;
    public static final int MAX_RECORD_BYTES = MAX_BYTES - MIN_BYTES;

    private final byte[] bytes;
    private final int start;
    private final int length;
    private final long offset;

    private Batch(byte[] bytes, int start, int length, long offset) {
        this.bytes = bytes;
        this.start = start;
        this.length = length;
        this.offset = offset;
    }

    static Batch encodeBatch(
            long offset, long writerId, long number, boolean close, byte[] previousHash, List<byte[]> records) {
        int length =
                MIN_BYTES + records.stream().mapToInt(record -> record.length).sum();
        if (length > MAX_BYTES) {
            throw new IllegalArgumentException("batch length " + length + " exceeds " + MAX_BYTES);
        }
        byte[] bytes = new byte[length];
        ByteBuffer output = ByteBuffer.wrap(bytes)
                .putLong(offset)
                .putInt(length)
                .putLong(writerId)
                .putLong(number);
        output.put((byte) (close ? 1 : 0)).put(previousHash);
        records.forEach(output::put);
        output.putInt(computeChecksum(bytes, 0, length));
        return new Batch(bytes, 0, length, offset);
    }

    /** Reads and checks the batch at stream offset {@code offset}. Returns null at the end of {@code input}. */
    public static @Nullable Batch readBatch(InputStream input, long offset) throws IOException {
        byte[] header = input.readNBytes(HEADER_BYTES);
        if (header.length == 0) {
            return null;
        }
        byte[] bytes = Arrays.copyOf(header, checkHeader(ByteBuffer.wrap(header), 0, offset));
        int bodyLength = input.readNBytes(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        return wrapBatch(ByteBuffer.wrap(bytes, 0, HEADER_BYTES + bodyLength), 0, offset);
    }

    /**
     * Checks the batch for stream offset {@code offset} at {@code index} of a heap buffer. The result shares that buffer,
     * and is valid until the buffer is modified.
     */
    public static Batch wrapBatch(ByteBuffer buffer, int index, long offset) throws CorruptStreamException {
        int length = checkHeader(buffer, index, offset);
        if (buffer.limit() - index < length) {
            throw new CorruptStreamException("truncated batch at offset " + offset);
        }
        int start = buffer.arrayOffset() + index;
        if (buffer.getInt(index + length - Integer.BYTES) != computeChecksum(buffer.array(), start, length)) {
            throw new CorruptStreamException("checksum mismatch in the batch at offset " + offset);
        }
        return new Batch(buffer.array(), start, length, offset);
    }

    /** Returns the length of the batch. */
    private static int checkHeader(ByteBuffer buffer, int index, long offset) throws CorruptStreamException {
        if (!hasHeader(buffer, index, offset)) {
            throw new CorruptStreamException("invalid batch header at offset " + offset);
        }
        return getLength(buffer, index);
    }

    /** Splits {@code bytes} into consecutive batches, of which the first is at stream offset {@code offset}. */
    public static List<Batch> parseBatches(byte[] bytes, long offset) throws IOException {
        InputStream input = new ByteArrayInputStream(bytes);
        List<Batch> batches = new ArrayList<>();
        for (Batch batch = readBatch(input, offset); batch != null; batch = readBatch(input, batch.getEndOffset())) {
            batches.add(batch);
        }
        return batches;
    }

    /** Tests whether {@code buffer} has, at {@code index}, a plausible header for stream offset {@code offset}. */
    public static boolean hasHeader(ByteBuffer buffer, int index, long offset) {
        if (buffer.limit() - index < HEADER_BYTES || buffer.getLong(index) != offset) {
            return false;
        }
        int length = buffer.getInt(index + LENGTH_INDEX);
        return length >= MIN_BYTES && length <= MAX_BYTES;
    }

    /** Returns the encoded batch, which the caller must not modify. */
    public byte[] getBytes() {
        return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, start + length);
    }

    public long getOffset() {
        return offset;
    }

    public long getEndOffset() {
        return offset + length;
    }

    /** Returns the random id of the writer instance, by which a replica refuses a second writer of a stream. */
    public long getWriterId() {
        return ByteBuffer.wrap(bytes).getLong(start + WRITER_INDEX);
    }

    public void decodeRecords(Consumer<EvidenceRecord> consumer) throws CorruptStreamException {
        decodeRecords(ByteBuffer.wrap(bytes).slice(start, length), RecordFilter.ALL, consumer);
    }

    /** Decodes the records that match {@code filter} from a heap buffer of consecutive, verified batches. */
    public static void decodeRecords(ByteBuffer batches, RecordFilter filter, Consumer<EvidenceRecord> consumer)
            throws CorruptStreamException {
        int index = 0;
        while (index < batches.limit()) {
            int length = getLength(batches, index);
            int position = batches.arrayOffset() + index + HEADER_BYTES;
            new RecordDecoder(batches.array(), position, position + length - MIN_BYTES, filter).decodeRecords(consumer);
            index += length;
        }
    }

    /** Returns the length of the batch whose header is at {@code index} of {@code buffer}. */
    public static int getLength(ByteBuffer buffer, int index) {
        return buffer.getInt(index + LENGTH_INDEX);
    }

    long getNumber() {
        return ByteBuffer.wrap(bytes).getLong(start + NUMBER_INDEX);
    }

    public boolean isClose() {
        return bytes[start + CLOSE_INDEX] != 0;
    }

    boolean hasPreviousHash(byte[] hash) {
        return Arrays.equals(bytes, start + PREVIOUS_HASH_INDEX, start + HEADER_BYTES, hash, 0, hash.length);
    }

    byte[] computeHash(MessageDigest digest) {
        digest.update(bytes, start, length);
        return digest.digest();
    }

    private static int computeChecksum(byte[] bytes, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
