package dev.effectcert.reference.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksObject;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** {@link StoredValues} under text keys in RocksDB. Writes are visible at once, and durable, in order, after {@link #syncLog}. */
final class Database implements AutoCloseable {
    private static final String FORMAT_KEY = "format";
    /** Decimal text, which every version can read. */
    private static final String FORMAT_VERSION = "2";

    // An insertion into a larger skip list spends most of its time on cache misses.
    private static final long MEMTABLE_BYTES = 8 << 20;
    private static final int MAX_MEMTABLES = 32;

    private final BloomFilter filter;
    private final Options options;
    private final WriteOptions writeOptions;
    private final WriteBatch pendingWrites;
    private final RocksDB rocks;
    private boolean hasUnsyncedWrites;

    Database(Path directory) throws IOException, RocksDBException {
        // By default the library is unpacked under a new temporary name, which each SIGKILL would leak.
        NativeLibraryLoader.getInstance()
                .loadLibrary(Files.createDirectories(directory).toString());
        RocksDB.loadLibrary();
        // Each new workflow looks up a key that does not exist.
        filter = new BloomFilter();
        options = new Options()
                .setCreateIfMissing(true)
                .setManualWalFlush(true)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setMaxWriteBufferNumber(MAX_MEMTABLES)
                .setMinWriteBufferNumberToMerge(MAX_MEMTABLES / 4)
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
        writeOptions = new WriteOptions();
        pendingWrites = new WriteBatch();
        rocks = RocksDB.open(options, directory.resolve("rocksdb").toString());
        String version = readBytes(FORMAT_KEY)
                .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
                .orElse(FORMAT_VERSION);
        if (!version.equals(FORMAT_VERSION)) {
            close();
            throw new IOException(directory + " has format version " + version + ", but expected " + FORMAT_VERSION);
        }
        writeBytes(FORMAT_KEY, FORMAT_VERSION.getBytes(StandardCharsets.UTF_8));
    }

    void writeValue(String key, Object value) throws RocksDBException {
        writeBytes(key, StoredValues.encodeValue(value));
    }

    void writeBytes(String key, byte[] bytes) throws RocksDBException {
        pendingWrites.put(key.getBytes(StandardCharsets.UTF_8), bytes);
        hasUnsyncedWrites = true;
    }

    void deleteValue(String key) throws RocksDBException {
        pendingWrites.delete(key.getBytes(StandardCharsets.UTF_8));
        hasUnsyncedWrites = true;
    }

    <T> Optional<T> readValue(String key, Class<T> type) throws RocksDBException {
        return readBytes(key).map(bytes -> StoredValues.decodeValue(bytes, type));
    }

    /** Returns the values whose key starts with {@code prefix}, by the rest of their key. */
    <T> Map<String, T> scanPrefix(String prefix, Class<T> type) throws RocksDBException {
        applyPendingWrites();
        Map<String, T> values = new HashMap<>();
        try (RocksIterator iterator = rocks.newIterator()) {
            for (iterator.seek(prefix.getBytes(StandardCharsets.UTF_8)); iterator.isValid(); iterator.next()) {
                String key = new String(iterator.key(), StandardCharsets.UTF_8);
                if (!key.startsWith(prefix)) {
                    break;
                }
                values.put(key.substring(prefix.length()), StoredValues.decodeValue(iterator.value(), type));
            }
            iterator.status();
        }
        return values;
    }

    void syncLog() throws RocksDBException {
        flushLog(true);
    }

    void flushLog(boolean syncsFile) throws RocksDBException {
        if (hasUnsyncedWrites) {
            applyPendingWrites();
            rocks.flushWal(syncsFile);
            hasUnsyncedWrites = false;
        }
    }

    @Override
    public void close() {
        rocks.close();
        List.of(pendingWrites, writeOptions, options, filter).forEach(RocksObject::close);
    }

    private Optional<byte[]> readBytes(String key) throws RocksDBException {
        applyPendingWrites();
        return Optional.ofNullable(rocks.get(key.getBytes(StandardCharsets.UTF_8)));
    }

    private void applyPendingWrites() throws RocksDBException {
        if (pendingWrites.count() > 0) {
            rocks.write(writeOptions, pendingWrites);
            pendingWrites.clear();
        }
    }
}
