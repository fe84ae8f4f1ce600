package dev.effectcert.witness.replica;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.CorruptStreamException;
import dev.effectcert.witness.rpc.ByteRange;
import dev.effectcert.witness.rpc.ByteRangeSet;
import dev.effectcert.witness.rpc.Inventory;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The disk format. A stream is a sparse file with each batch at its stream offset, so a write is idempotent, repair
 * overwrites in place, and recovery never truncates. Fences and deletions are empty marker files. Calls block.
 */
final class StreamFiles {
    private static final String STREAM_SUFFIX = ".stream";
    private static final String FENCE_SUFFIX = ".fenced";
    private static final String COMPLETION_SUFFIX = ".complete";
    private static final String TOMBSTONE_SUFFIX = ".deleted";
    private static final int MIN_TARGET_PADDING_BYTES = 256 << 10;
    private static final int MAX_TARGET_PADDING_BYTES = 2 << 20;
    private static final int TARGET_COMMITS_PER_PADDING = 16;
    // Padding writes every byte twice, which pays only if it serves several commits.
    private static final int MIN_COMMITS_PER_PADDING = 4;

    private final Disk disk;

    StreamFiles(Disk disk) {
        this.disk = disk;
    }

    /** Finds every valid batch and marker. A stream is listed once for its data and once for its fence. */
    Inventory loadInventory() throws IOException {
        List<String> deletedRuns = listBaseNames(TOMBSTONE_SUFFIX);
        deleteStreams(Set.copyOf(deletedRuns));
        List<StreamState> streams = new ArrayList<>();
        for (String name : listBaseNames(STREAM_SUFFIX)) {
            StreamKey key = StreamKey.parse(name);
            StreamState state = loadCompleteStream(key);
            if (state == null) {
                // A killed process leaves unsynced writes in the page cache, where they read like durable ones.
                writeBatches(key, List.of());
                state = scanStream(key);
            }
            streams.add(state);
        }
        for (String name : listBaseNames(FENCE_SUFFIX)) {
            streams.add(new StreamState(StreamKey.parse(name), StreamState.NO_WRITER, true, List.of()));
        }
        disk.syncDirectory();
        return new Inventory(streams, deletedRuns);
    }

    /**
     * Writes and fsyncs. A file that grows is padded with zeros, because an fsync that changes neither its size nor its
     * block map writes no metadata. Calls for one stream must not overlap, or the zeros could replace a batch.
     */
    void writeBatches(StreamKey key, List<Batch> batches) throws IOException {
        try (Disk.WritableFile file = disk.openFile(key + STREAM_SUFFIX)) {
            long previousSize = file.getSize();
            long byteCount = 0;
            long size = previousSize;
            for (Batch batch : batches) {
                file.writeBytes(batch.getOffset(), batch.getBytes());
                byteCount += batch.getBytes().length;
                size = Math.max(size, batch.getEndOffset());
            }
            int paddingBytes = computePaddingBytes(size, byteCount);
            Optional<Batch> closeBatch = batches.stream().filter(Batch::isClose).findAny();
            if (closeBatch.isPresent()) {
                // No batch follows the close record, so this removes only padding.
                file.truncateFile(closeBatch.get().getEndOffset());
            } else if (size > previousSize && paddingBytes > 0) {
                file.writeBytes(size, new byte[paddingBytes]);
            }
            file.syncData();
        }
    }

    void syncDirectory() throws IOException {
        disk.syncDirectory();
    }

    void writeFence(StreamKey key) throws IOException {
        writeMarker(key + FENCE_SUFFIX);
    }

    /** Records that every batch up to the close record is durable. Losing this file only costs a scan, so it is not fsynced. */
    void writeCompletion(StreamKey key, long endOffset) throws IOException {
        try (Disk.WritableFile file = disk.openFile(key + COMPLETION_SUFFIX)) {
            file.writeBytes(
                    0, ByteBuffer.allocate(Long.BYTES).putLong(endOffset).array());
        }
    }

    int deleteRun(String runId) throws IOException {
        writeMarker(runId + TOMBSTONE_SUFFIX);
        return deleteStreams(Set.of(runId));
    }

    /** Returns the valid batches at the start of {@code range}, up to {@link Batch#MAX_BYTES} in all. */
    byte[] readBatches(StreamKey key, ByteRange range) throws IOException {
        int maxLength = (int) Math.min(Batch.MAX_BYTES, range.end() - range.start());
        byte[] window = disk.readBytes(key + STREAM_SUFFIX, range.start(), maxLength);
        int length = 0;
        for (Batch batch = findBatch(window, range.start(), 0);
                batch != null;
                batch = findBatch(window, range.start(), length)) {
            length += batch.getBytes().length;
        }
        return Arrays.copyOf(window, length);
    }

    /** Finds the valid batches of a stream, skipping holes, torn writes and corruption, and forgets its completion. */
    StreamState scanStream(StreamKey key) throws IOException {
        disk.deleteFile(key + COMPLETION_SUFFIX);
        ByteRangeSet valid = new ByteRangeSet();
        long writerId = StreamState.NO_WRITER;
        long windowOffset = 0;
        while (true) {
            // Every batch that starts in the first half of the window ends within the window.
            byte[] window = disk.readBytes(key + STREAM_SUFFIX, windowOffset, 2 * Batch.MAX_BYTES);
            if (window.length == 0) {
                return new StreamState(key, writerId, false, valid.toList());
            }
            int endIndex = Math.min(window.length, Batch.MAX_BYTES);
            int index = 0;
            while (index < endIndex) {
                Batch batch = findBatch(window, windowOffset, index);
                if (batch == null) {
                    index++;
                } else {
                    valid.add(ByteRange.ofBatch(batch));
                    writerId = batch.getWriterId();
                    index += batch.getBytes().length;
                }
            }
            windowOffset += index;
        }
    }

    /** Scales with the commit, because the commit that writes the zeros waits for them. */
    private static int computePaddingBytes(long fileSize, long commitBytes) {
        int targetBytes = Math.clamp(
                TARGET_COMMITS_PER_PADDING * commitBytes, MIN_TARGET_PADDING_BYTES, MAX_TARGET_PADDING_BYTES);
        int paddingBytes = (int) Math.min(fileSize / 4, targetBytes);
        return paddingBytes >= MIN_COMMITS_PER_PADDING * commitBytes ? paddingBytes : 0;
    }

    /** Returns null unless the stream needs no scan. Its corruption is then found by reads and by the scrubber. */
    private @Nullable StreamState loadCompleteStream(StreamKey key) throws IOException {
        byte[] completion = disk.readBytes(key + COMPLETION_SUFFIX, 0, Long.BYTES);
        if (completion.length < Long.BYTES) {
            return null;
        }
        long endOffset = ByteBuffer.wrap(completion).getLong();
        Batch firstBatch = findBatch(disk.readBytes(key + STREAM_SUFFIX, 0, Batch.MAX_BYTES), 0, 0);
        try (Disk.WritableFile file = disk.openFile(key + STREAM_SUFFIX)) {
            return firstBatch == null || file.getSize() != endOffset
                    ? null
                    : new StreamState(key, firstBatch.getWriterId(), false, List.of(new ByteRange(0, endOffset)));
        }
    }

    private static @Nullable Batch findBatch(byte[] window, long windowOffset, int index) throws IOException {
        if (!Batch.hasHeader(ByteBuffer.wrap(window), index, windowOffset + index)) {
            return null;
        }
        try {
            return Batch.readBatch(
                    new ByteArrayInputStream(window, index, window.length - index), windowOffset + index);
        } catch (CorruptStreamException e) {
            return null;
        }
    }

    private void writeMarker(String name) throws IOException {
        try (Disk.WritableFile file = disk.openFile(name)) {
            file.syncData();
        }
        disk.syncDirectory();
    }

    private int deleteStreams(Set<String> runIds) throws IOException {
        List<String> names = disk.listFiles().stream()
                .filter(name -> !name.endsWith(TOMBSTONE_SUFFIX)
                        && runIds.contains(name.substring(0, Math.max(0, name.indexOf('.')))))
                .toList();
        for (String name : names) {
            disk.deleteFile(name);
        }
        return names.size();
    }

    private List<String> listBaseNames(String suffix) throws IOException {
        return disk.listFiles().stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> name.substring(0, name.length() - suffix.length()))
                .toList();
    }
}
