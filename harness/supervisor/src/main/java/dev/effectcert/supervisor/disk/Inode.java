package dev.effectcert.supervisor.disk;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A file, directory, symbolic link, socket or pipe of a {@link FileTree}. Not thread-safe. */
final class Inode {
    static final int S_IFMT = 0170000;
    static final int S_IFIFO = 0010000;
    static final int S_IFDIR = 0040000;
    static final int S_IFREG = 0100000;
    static final int S_IFLNK = 0120000;
    static final int S_IFSOCK = 0140000;
    static final int BLOCK_BYTES = 4096;

    private static final int SECTOR_BYTES = 512;

    /** {@code position} orders the entries of a directory, and stays valid while others come and go. */
    record Entry(String name, Inode inode, long position) {}

    final long id;

    /** Null unless this is a regular file. */
    final @Nullable VolatileContent content;

    final Map<String, Entry> entriesByName = new HashMap<>();
    final NavigableMap<Long, Entry> entriesByPosition = new TreeMap<>();
    int mode;
    int userId;
    int groupId;
    Instant accessTime = Instant.now();
    Instant modificationTime = accessTime;
    Instant changeTime = accessTime;
    String linkTarget = "";
    int linkCount;
    int openCount;

    /** The number of changes of its names that a loss of power would undo. */
    int journalCount;

    /** The number of the kernel's references. */
    long lookupCount;

    Inode(long id, int mode, int userId, int groupId, @Nullable VolatileContent content) {
        this.id = id;
        this.mode = mode;
        this.userId = userId;
        this.groupId = groupId;
        this.content = content;
    }

    void markModified() {
        changeTime = Instant.now();
        modificationTime = changeTime;
    }

    /** Writes a {@code fuse_attr}. A directory's link count of 1 tells programs that it does not count subdirectories. */
    void putAttributes(ByteBuffer output) {
        long size = content == null ? linkTarget.length() : content.getSize();
        output.putLong(id)
                .putLong(size)
                .putLong(Math.ceilDiv(size, SECTOR_BYTES))
                .putLong(accessTime.getEpochSecond())
                .putLong(modificationTime.getEpochSecond())
                .putLong(changeTime.getEpochSecond())
                .putInt(accessTime.getNano())
                .putInt(modificationTime.getNano())
                .putInt(changeTime.getNano())
                .putInt(mode)
                .putInt(linkCount)
                .putInt(userId)
                .putInt(groupId)
                .putInt(0)
                .putInt(BLOCK_BYTES)
                .putInt(0);
    }
}
