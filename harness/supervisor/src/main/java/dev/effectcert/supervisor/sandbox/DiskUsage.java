package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums the file sizes in directories that an engine is modifying. It follows no symbolic link. */
final class DiskUsage extends SimpleFileVisitor<Path> {
    /** The minimum size of an entry, so that the limit also bounds the number of inodes. */
    private static final long BLOCK_BYTES = 4096;

    private static final long BYTES_PER_MIB = 1 << 20;

    private static final int AT_FDCWD = -100;
    private static final int AT_SYMLINK_NOFOLLOW = 0x100;
    private static final int STATX_BLOCKS = 0x400;
    private static final int STATX_BYTES = 256;
    private static final int STX_BLOCKS_OFFSET = 48;
    private static final int STX_BLOCK_BYTES = 512;

    private final long limitBytes;
    private final boolean countsHoles;
    private long totalBytes;

    private DiskUsage(long limitBytes, boolean countsHoles) {
        this.countsHoles = countsHoles;
        this.limitBytes = limitBytes;
    }

    /**
     * Stops counting once the sum exceeds {@code limitMib}.
     *
     * @param countsHoles whether a sparse file counts with its whole length, as it must if it will be copied
     */
    static long measureMib(List<Path> directories, int limitMib, boolean countsHoles) {
        DiskUsage usage = new DiskUsage(limitMib * BYTES_PER_MIB, countsHoles);
        try {
            for (Path directory : directories) {
                Files.walkFileTree(directory, usage);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Math.ceilDiv(usage.totalBytes, BYTES_PER_MIB);
    }

    /** Sums the files to which the links {@code descriptors} in /proc lead. */
    static long measureOpenFilesMib(Collection<Path> descriptors) {
        return descriptors.stream()
                        .mapToLong(descriptor -> measureAllocatedBytes(
                                descriptor, descriptor.toFile().length(), 0))
                        .sum()
                / BYTES_PER_MIB;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
        return visitFile(directory, attributes);
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
        long size = attributes.size();
        long allocatedBytes = measureAllocatedBytes(file, size, AT_SYMLINK_NOFOLLOW);
        totalBytes += Math.max(BLOCK_BYTES, countsHoles ? Math.max(size, allocatedBytes) : allocatedBytes);
        return totalBytes > limitBytes ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure) {
        return FileVisitResult.CONTINUE;
    }

    /** The JDK has no attribute for the allocated blocks. A file that cannot be inspected counts with its {@code size}. */
    private static long measureAllocatedBytes(Path file, long size, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
            Libc.callFunction(
                    "statx",
                    AT_FDCWD,
                    arena.allocateFrom(file.toString()).address(),
                    flags,
                    STATX_BLOCKS,
                    status.address());
            return status.get(ValueLayout.JAVA_LONG, STX_BLOCKS_OFFSET) * STX_BLOCK_BYTES;
        } catch (IOException _) {
            return size;
        }
    }
}
