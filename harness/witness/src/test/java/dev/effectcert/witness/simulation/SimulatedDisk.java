package dev.effectcert.witness.simulation;

import dev.effectcert.witness.replica.Disk;
import dev.effectcert.witness.rpc.ByteRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A disk behind a page cache. Power loss tears unsynced writes and drops unsynced directory entries. As on Linux, a
 * failed fsync leaves its writes readable, and no later fsync persists them.
 */
final class SimulatedDisk implements Disk {
    private static final int SECTOR_BYTES = 64;

    private final Random random;
    private final SortedMap<String, CachedFile> files = new TreeMap<>();
    private final SortedMap<String, CachedFile> durableFiles = new TreeMap<>();
    double failureProbability;
    boolean ignoresFsync;
    /** Runs inside one of the next operations, which then fails. */
    Runnable pendingCrash;

    SimulatedDisk(Random random) {
        this.random = random;
    }

    void losePower() {
        files.forEach((name, file) -> {
            if (random.nextBoolean()) {
                durableFiles.put(name, file);
            }
        });
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(CachedFile::losePower);
    }

    SortedMap<String, byte[]> createSnapshot() {
        SortedMap<String, byte[]> snapshot = new TreeMap<>();
        durableFiles.forEach((name, file) -> snapshot.put(name, file.durable.clone()));
        return snapshot;
    }

    void restoreSnapshot(SortedMap<String, byte[]> snapshot) {
        files.clear();
        snapshot.forEach((name, content) -> files.put(name, new CachedFile(content)));
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    void flipRandomBits() {
        for (CachedFile file : files.values()) {
            if (file.durable.length > 0) {
                int index = random.nextInt(file.durable.length);
                file.durable[index] ^= (byte) (1 << random.nextInt(8));
                file.cached[index] = file.durable[index];
            }
        }
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public WritableFile openFile(String name) throws IOException {
        injectFailure();
        return files.computeIfAbsent(name, _ -> new CachedFile(new byte[0]));
    }

    @Override
    public byte[] readBytes(String name, long offset, int length) throws IOException {
        injectFailure();
        if (!files.containsKey(name)) {
            return new byte[0];
        }
        byte[] content = files.get(name).cached;
        return Arrays.copyOfRange(
                content, (int) Math.min(offset, content.length), (int) Math.min(offset + length, content.length));
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public void syncDirectory() throws IOException {
        injectFailure();
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    private void injectFailure() throws IOException {
        injectCrash();
        injectError();
    }

    private void injectCrash() throws IOException {
        if (pendingCrash != null && random.nextInt(3) == 0) {
            pendingCrash.run();
            throw new IOException("simulated crash");
        }
    }

    private void injectError() throws IOException {
        if (random.nextDouble() < failureProbability) {
            throw new IOException("simulated disk failure");
        }
    }

    private final class CachedFile implements WritableFile {
        private final List<ByteRange> dirtyRanges = new ArrayList<>();
        private byte[] cached;
        private byte[] durable;

        CachedFile(byte[] content) {
            cached = content.clone();
            durable = content.clone();
        }

        @Override
        public long getSize() {
            return cached.length;
        }

        @Override
        public void writeBytes(long offset, byte[] bytes) throws IOException {
            writePrefix((int) offset, bytes, bytes.length / 2);
            injectFailure();
            writePrefix((int) offset, bytes, bytes.length);
        }

        /** Takes effect on the disk at once, ahead of any unsynced write. */
        @Override
        public void truncateFile(long size) throws IOException {
            injectFailure();
            cached = Arrays.copyOf(cached, (int) Math.min(size, cached.length));
            durable = Arrays.copyOf(durable, (int) Math.min(size, durable.length));
            dirtyRanges.removeIf(range -> range.start() >= size);
            dirtyRanges.replaceAll(range -> new ByteRange(range.start(), Math.min(range.end(), size)));
        }

        @Override
        public void syncData() throws IOException {
            injectCrash();
            List<ByteRange> ranges = List.copyOf(dirtyRanges);
            dirtyRanges.clear();
            injectError();
            if (!ignoresFsync) {
                ranges.forEach(range -> persistRange((int) range.start(), (int) range.end()));
            }
        }

        @Override
        public void close() {}

        void losePower() {
            for (ByteRange range : dirtyRanges) {
                double survivalProbability = random.nextInt(3) / 2.0;
                for (int start = (int) range.start(); start < (int) range.end(); start += SECTOR_BYTES) {
                    if (random.nextDouble() < survivalProbability) {
                        persistRange(start, Math.min(start + SECTOR_BYTES, (int) range.end()));
                    }
                }
            }
            dirtyRanges.clear();
            cached = durable.clone();
        }

        private void writePrefix(int offset, byte[] bytes, int length) {
            cached = offset + length > cached.length ? Arrays.copyOf(cached, offset + length) : cached;
            System.arraycopy(bytes, 0, cached, offset, length);
            dirtyRanges.add(new ByteRange(offset, (long) offset + length));
        }

        private void persistRange(int start, int end) {
            durable = end > durable.length ? Arrays.copyOf(durable, end) : durable;
            System.arraycopy(cached, start, durable, start, end - start);
        }
    }
}
