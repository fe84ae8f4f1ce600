package dev.effectcert.supervisor.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one regular file, which can return to their state at the last sync. Before a synced block first changes, it is
 * copied to the same offset of an undo file, unless it is a hole. Nothing is synced to the real disk. Not thread-safe.
 */
final class VolatileContent {
    private static final int BLOCK_BYTES = 4096;

    /** That of the blocks that {@link #savedBlocks} can index. */
    private static final long MAX_SIZE = (long) Integer.MAX_VALUE * BLOCK_BYTES;

    private final Path dataPath;
    private final Path undoPath;
    /** All other blocks are holes. */
    private final BitSet writtenBlocks = new BitSet();

    private final BitSet savedBlocks = new BitSet();

    /** The holes of the synced content that have been written since. */
    private final BitSet filledHoles = new BitSet();

    private @Nullable RandomAccessFile data;
    private @Nullable RandomAccessFile undo;
    private long size;
    private long syncedSize;
    private long unsyncedBytes;

    VolatileContent(Path dataPath) {
        this.dataPath = dataPath;
        undoPath = dataPath.resolveSibling(dataPath.getFileName() + ".undo");
    }

    long getSize() {
        return size;
    }

    /** Counts each byte as often as it was written since the last sync. */
    long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    byte[] readBytes(long offset, int maxLength) throws IOException {
        return readRange(openData(), offset, Math.clamp(size - offset, 0, maxLength));
    }

    void writeBytes(long offset, byte[] bytes) throws IOException {
        long end = offset + bytes.length;
        if (end > size) {
            setSize(end);
        }
        saveBlocks(offset, end);
        for (int block = (int) (offset / BLOCK_BYTES); block < countBlocks(end); block++) {
            if (!writtenBlocks.get(block) && !savedBlocks.get(block) && block < countBlocks(syncedSize)) {
                filledHoles.set(block);
            }
            writtenBlocks.set(block);
        }
        writeRange(openData(), offset, bytes);
        unsyncedBytes += bytes.length;
    }

    /** Makes the bytes from {@code start} to {@code end} zero, and does not change the size. */
    void clearRange(long start, long end) throws IOException {
        long clearedEnd = Math.min(end, size);
        for (int block : listWrittenBlocks(start, clearedEnd)) {
            long offset = Math.max(start, (long) block * BLOCK_BYTES);
            writeBytes(offset, new byte[(int) (Math.min(clearedEnd, (block + 1L) * BLOCK_BYTES) - offset)]);
        }
    }

    void setSize(long newSize) throws IOException {
        if (newSize > MAX_SIZE) {
            throw new FuseException(FuseException.EFBIG);
        }
        saveBlocks(newSize, size);
        resizeData(newSize);
    }

    void syncWrites() {
        syncedSize = size;
        savedBlocks.clear();
        filledHoles.clear();
        unsyncedBytes = 0;
    }

    /** Returns whether the content has changed since the last sync. */
    boolean dropUnsyncedWrites() throws IOException {
        if (size == syncedSize && savedBlocks.isEmpty() && filledHoles.isEmpty()) {
            return false;
        }
        resizeData(syncedSize);
        for (int block : savedBlocks.stream().toArray()) {
            copyBlock(block, openUndo(), openData());
        }
        for (int block : filledHoles.stream().toArray()) {
            writeRange(openData(), (long) block * BLOCK_BYTES, new byte[measureSyncedBlock(block)]);
        }
        writtenBlocks.or(savedBlocks);
        writtenBlocks.andNot(filledHoles);
        syncWrites();
        closeFiles();
        return true;
    }

    /** Releases the descriptors until the next access. */
    void closeFiles() throws IOException {
        try (var _ = data;
                var _ = undo) {
            data = null;
            undo = null;
        }
    }

    void deleteFiles() throws IOException {
        closeFiles();
        Files.deleteIfExists(dataPath);
        Files.deleteIfExists(undoPath);
    }

    /** A block that is neither saved nor a filled hole still has its synced bytes, since each write and each truncation saves what it changes. */
    private void saveBlocks(long start, long end) throws IOException {
        for (int block : listWrittenBlocks(start, Math.min(end, syncedSize))) {
            if (!savedBlocks.get(block) && !filledHoles.get(block)) {
                copyBlock(block, openData(), openUndo());
                savedBlocks.set(block);
            }
        }
    }

    private int[] listWrittenBlocks(long start, long end) {
        if (start >= end) {
            return new int[0];
        }
        int firstBlock = (int) (start / BLOCK_BYTES);
        return writtenBlocks.get(firstBlock, countBlocks(end)).stream()
                .map(index -> firstBlock + index)
                .toArray();
    }

    private void resizeData(long newSize) throws IOException {
        openData().setLength(newSize);
        if (newSize < size) {
            writtenBlocks.clear(countBlocks(newSize), countBlocks(size));
        }
        size = newSize;
    }

    private void copyBlock(int block, RandomAccessFile source, RandomAccessFile target) throws IOException {
        long offset = (long) block * BLOCK_BYTES;
        writeRange(target, offset, readRange(source, offset, measureSyncedBlock(block)));
    }

    private int measureSyncedBlock(int block) {
        return (int) Math.min(BLOCK_BYTES, syncedSize - (long) block * BLOCK_BYTES);
    }

    private static int countBlocks(long byteCount) {
        return (int) Math.ceilDiv(byteCount, BLOCK_BYTES);
    }

    private RandomAccessFile openData() throws IOException {
        if (data == null) {
            data = new RandomAccessFile(dataPath.toFile(), "rw");
        }
        return data;
    }

    private RandomAccessFile openUndo() throws IOException {
        if (undo == null) {
            undo = new RandomAccessFile(undoPath.toFile(), "rw");
        }
        return undo;
    }

    private static byte[] readRange(RandomAccessFile file, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.seek(offset);
        file.readFully(bytes);
        return bytes;
    }

    private static void writeRange(RandomAccessFile file, long offset, byte[] bytes) throws IOException {
        file.seek(offset);
        file.write(bytes);
    }
}
