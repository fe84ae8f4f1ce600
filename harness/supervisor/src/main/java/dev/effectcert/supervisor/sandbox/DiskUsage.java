package dev.effectcert.supervisor.sandbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums the file sizes in directories that an engine is modifying. It follows no symbolic link. */
final class DiskUsage extends SimpleFileVisitor<Path> {
    /** The minimum size of an entry, so that the limit also bounds the number of inodes. */
    private static final long BLOCK_BYTES = 4096;

    private static final long BYTES_PER_MIB = 1 << 20;

    private final long limitBytes;
    private long totalBytes;

    private DiskUsage(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Stops counting once the sum exceeds {@code limitMib}. */
    static long measureMib(List<Path> directories, int limitMib) {
        DiskUsage usage = new DiskUsage(limitMib * BYTES_PER_MIB);
        try {
            for (Path directory : directories) {
                Files.walkFileTree(directory, usage);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Math.ceilDiv(usage.totalBytes, BYTES_PER_MIB);
    }

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
        return visitFile(directory, attributes);
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
        totalBytes += Math.max(BLOCK_BYTES, attributes.size());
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
}
