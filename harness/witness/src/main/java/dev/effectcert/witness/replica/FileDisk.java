package dev.effectcert.witness.replica;

import static dev.effectcert.evidence.stream.FileSync.syncPath;

import dev.effectcert.evidence.stream.FileSync;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;

/** A replica's data directory, locked against a second process. Thread-safe. */
public final class FileDisk implements Disk, Closeable {
    private static final String FORMAT = "effectcert-witness 1";
    // The registry may share the disk, and must be able to record the purge that frees it.
    private static final long RESERVED_BYTES = 64 << 20;
    // After a reboot each file costs several reads in sequence, and a disk serves many at once.
    private static final int READ_CONCURRENCY = 16;

    private final Path streamDirectory;
    private final FileChannel lockFile;
    private final LongSupplier usableBytes;

    private FileDisk(Path streamDirectory, FileChannel lockFile, LongSupplier usableBytes) {
        this.usableBytes = usableBytes;
        this.streamDirectory = streamDirectory;
        this.lockFile = lockFile;
    }

    /** Opens or creates {@code dataDirectory}, and refuses one that is in use or has an unknown format version. */
    public static FileDisk open(Path dataDirectory) throws IOException {
        return open(dataDirectory, dataDirectory.toFile()::getUsableSpace);
    }

    static FileDisk open(Path dataDirectory, LongSupplier usableBytes) throws IOException {
        Path streamDirectory = dataDirectory.toAbsolutePath().resolve("streams");
        FileSync.createDirectories(streamDirectory);
        FileChannel lockFile = openForWriting(dataDirectory.resolve("lock"));
        try {
            lockDirectory(dataDirectory, lockFile);
            checkFormat(dataDirectory.resolve("format"));
            syncPath(dataDirectory);
        } catch (IOException e) {
            lockFile.close();
            throw e;
        }
        return new FileDisk(streamDirectory, lockFile, usableBytes);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(streamDirectory)) {
            return files.map(file -> String.valueOf(file.getFileName())).toList();
        }
    }

    @Override
    public WritableFile openFile(String name) throws IOException {
        return new ChannelFile(openForWriting(streamDirectory.resolve(name)), usableBytes);
    }

    @Override
    public byte[] readBytes(String name, long offset, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(streamDirectory.resolve(name))) {
            return Channels.newInputStream(channel.position(offset)).readNBytes(length);
        } catch (NoSuchFileException e) {
            return new byte[0];
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(streamDirectory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        syncPath(streamDirectory);
    }

    @Override
    public <T> List<T> mapFiles(List<String> names, IOFunction<String, T> task) throws IOException {
        try (ForkJoinPool pool = new ForkJoinPool(READ_CONCURRENCY)) {
            return pool.submit(
                            () -> names.parallelStream().map(task.asFunction()).toList())
                    .join();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private static void lockDirectory(Path dataDirectory, FileChannel lockFile) throws IOException {
        String message = "data directory " + dataDirectory + " is in use by another witness node";
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException(message);
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException(message, e);
        }
    }

    private static void checkFormat(Path formatFile) throws IOException {
        if (Files.notExists(formatFile)) {
            Path temporaryFile = Files.writeString(formatFile.resolveSibling("format.tmp"), FORMAT + "\n");
            syncPath(temporaryFile);
            Files.move(temporaryFile, formatFile, StandardCopyOption.ATOMIC_MOVE);
        }
        String format = new String(Files.readAllBytes(formatFile), StandardCharsets.UTF_8).strip();
        if (!format.equals(FORMAT)) {
            throw new IOException(formatFile + " has format '" + format + "', but only '" + FORMAT
                    + "' is supported. If the file is damaged, start this node with an empty data directory");
        }
        // A directory that was just restored from a copy may exist only in the page cache.
        syncPath(formatFile);
    }

    private static FileChannel openForWriting(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private record ChannelFile(FileChannel channel, LongSupplier usableBytes) implements WritableFile {
        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void writeBytes(long offset, byte[] bytes) throws IOException {
            if (usableBytes.getAsLong() - bytes.length < RESERVED_BYTES) {
                throw new IOException("writing " + bytes.length + " bytes would leave less than the reserved "
                        + RESERVED_BYTES + " free");
            }
            ByteBuffer source = ByteBuffer.wrap(bytes);
            while (source.hasRemaining()) {
                channel.write(source, offset + source.position());
            }
        }

        @Override
        public void truncateFile(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void syncData() throws IOException {
            // fdatasync also persists the file size and the block map.
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
