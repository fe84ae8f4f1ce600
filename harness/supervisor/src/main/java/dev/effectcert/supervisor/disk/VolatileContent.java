package dev.effectcert.supervisor.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one regular file, which can return to their state at the last sync. Before a synced block first changes, it is
 * copied to the same offset of an undo file. Nothing is synced to the real disk. Not thread-safe.
 */
final class VolatileContent {
    private static final int BLOCK_BYTES = 4096;

    /** That of the blocks that {@link #savedBlocks} can index. */
    private static final long MAX_SIZE = (long) Integer.MAX_VALUE * BLOCK_BYTES;

    private final Path dataPath;
    private final Path undoPath;
    private final BitSet savedBlocks = new BitSet();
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
        writeRange(openData(), offset, bytes);
        unsyncedBytes += bytes.length;
    }

    void setSize(long newSize) throws IOException {
        if (newSize > MAX_SIZE) {
            throw new FuseException(FuseException.EFBIG);
        }
        saveBlocks(newSize, size);
        openData().setLength(newSize);
        size = newSize;
    }

    void syncWrites() {
        syncedSize = size;
        savedBlocks.clear();
        unsyncedBytes = 0;
    }

    /** Returns whether the content has changed since the last sync. */
    boolean dropUnsyncedWrites() throws IOException {
        if (size == syncedSize && savedBlocks.isEmpty()) {
            return false;
        }
        openData().setLength(syncedSize);
        size = syncedSize;
        for (int block = savedBlocks.nextSetBit(0); block >= 0; block = savedBlocks.nextSetBit(block + 1)) {
            copyBlock(block, openUndo(), openData());
        }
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

    /** A block that is not saved still has its synced bytes, since each write and each truncation saves what it changes. */
    private void saveBlocks(long start, long end) throws IOException {
        long syncedEnd = Math.min(end, syncedSize);
        if (start >= syncedEnd) {
            return;
        }
        for (int block = (int) (start / BLOCK_BYTES); (long) block * BLOCK_BYTES < syncedEnd; block++) {
            if (!savedBlocks.get(block)) {
                copyBlock(block, openData(), openUndo());
                savedBlocks.set(block);
            }
        }
    }

    private void copyBlock(int block, RandomAccessFile source, RandomAccessFile target) throws IOException {
        long offset = (long) block * BLOCK_BYTES;
        writeRange(target, offset, readRange(source, offset, (int) Math.min(BLOCK_BYTES, syncedSize - offset)));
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
