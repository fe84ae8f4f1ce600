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
import java.util.Collection;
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
    // The first batch of a stream has only the first few records.
    private static final int FIRST_READ_BYTES = 4 << 10;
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
        List<String> names = disk.listFiles();
        List<String> deletedRuns = listBaseNames(names, TOMBSTONE_SUFFIX);
        Set<String> deletedRunIds = Set.copyOf(deletedRuns);
        List<String> liveNames = new ArrayList<>();
        for (String name : names) {
            if (!StreamKey.isDeleted(name.substring(0, Math.max(0, name.indexOf('.'))), deletedRunIds)) {
                liveNames.add(name);
            } else if (!name.endsWith(TOMBSTONE_SUFFIX)) {
                disk.deleteFile(name);
            }
        }
        List<StreamState> streams =
                new ArrayList<>(disk.mapFiles(listBaseNames(liveNames, STREAM_SUFFIX), this::loadStream));
        for (String name : listBaseNames(liveNames, FENCE_SUFFIX)) {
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

    /** Returns the size of {@code keys}, the streams of the run. A listing of the directory would take seconds in a large lab. */
    int deleteRun(String runId, Collection<StreamKey> keys) throws IOException {
        writeMarker(runId + TOMBSTONE_SUFFIX);
        for (StreamKey key : keys) {
            for (String suffix : List.of(COMPLETION_SUFFIX, STREAM_SUFFIX, FENCE_SUFFIX)) {
                disk.deleteFile(key + suffix);
            }
        }
        return keys.size();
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

    private StreamState loadStream(String name) throws IOException {
        StreamKey key = StreamKey.parse(name);
        StreamState state = loadCompleteStream(key);
        if (state != null) {
            return state;
        }
        // A killed process leaves unsynced writes in the page cache, where they read like durable ones.
        writeBatches(key, List.of());
        return scanStream(key);
    }

    /** Returns null unless the stream needs no scan. Its corruption is then found by reads and by the scrubber. */
    private @Nullable StreamState loadCompleteStream(StreamKey key) throws IOException {
        byte[] completion = disk.readBytes(key + COMPLETION_SUFFIX, 0, Long.BYTES);
        if (completion.length < Long.BYTES) {
            return null;
        }
        long endOffset = ByteBuffer.wrap(completion).getLong();
        Batch firstBatch = findBatch(disk.readBytes(key + STREAM_SUFFIX, 0, FIRST_READ_BYTES), 0, 0);
        if (firstBatch == null) {
            firstBatch = findBatch(disk.readBytes(key + STREAM_SUFFIX, 0, Batch.MAX_BYTES), 0, 0);
        }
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

    private static List<String> listBaseNames(List<String> names, String suffix) {
        return names.stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> name.substring(0, name.length() - suffix.length()))
                .toList();
    }
}
