package dev.effectcert.variants;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.store.Row;
import dev.effectcert.reference.store.StorePolicy;
import dev.effectcert.reference.store.StoreServer;
import dev.effectcert.reference.store.StoredValues;
import dev.effectcert.sdk.HostEnvironment;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The reference store, with the policy or after the defective recoveries that its arguments name. Recoveries edit the keys of {@code
 * WorkflowTable} directly, so that the reference store needs no operation that deletes data.
 */
public final class VariantStore {
    private static final Duration MARKER_INTERVAL = Duration.ofMillis(100);
    private static final int RECOVERY_PAGE_SIZE = 200;
    private static final String ROW_PREFIX = "row/";

    private interface Recovery {
        void editDatabase(RocksDB rocks) throws RocksDBException;
    }

    private VariantStore() {}

    public static void main(String[] partNames) throws IOException, RocksDBException {
        StorePolicy policy = new StorePolicy();
        for (String partName : partNames) {
            switch (partName) {
                case "long-lease" -> policy = new StorePolicies.LongLease();
                case "understated-lease" -> policy = new StorePolicies.UnderstatedLease();
                case "slow-compaction" -> policy = new StorePolicies.SlowCompaction();
                case "host-clock-lease" -> policy = new HostClockLease.Policy();
                case "overwriting-creation" -> policy = new SubmissionDefects.OverwritingCreation();
                case "bounded-history" -> policy = new SubmissionDefects.BoundedHistory();
                case "background-sync" -> policy = new BackgroundSync();
                case "unsynced-log" -> policy = new UnsyncedLog();
                // Kind E: crash recovery truncates the outbox, like an unlogged table.
                case "volatile-outbox" -> runRecovery(rocks -> deleteChildKeys(rocks, "delivery"));
                case "expired-outbox" -> expireOutboxAfterOutage();
                case "purged-completion" -> runRecovery(VariantStore::purgeCompletedWorkflows);
                case "paged-recovery" -> runRecovery(VariantStore::recoverFirstPage);
                case "replayed-takeovers" -> runRecovery(VariantStore::replayTakeovers);
                default -> throw new InvalidInputException("unknown store part \"" + partName + "\"");
            }
        }
        StoreServer.startService(policy);
    }

    private static void runRecovery(Recovery recovery) throws IOException, RocksDBException {
        Path dataDirectory = HostEnvironment.readProcessEnvironment().getDataDirectory();
        NativeLibraryLoader.getInstance().loadLibrary(dataDirectory.toString());
        try (Options options = new Options().setCreateIfMissing(true);
                RocksDB rocks =
                        RocksDB.open(options, dataDirectory.resolve("rocksdb").toString())) {
            recovery.editDatabase(rocks);
        }
    }

    /** Deliveries have a time to live that only a running store extends, so an outage of more than a lease ends it. */
    private static void expireOutboxAfterOutage() throws IOException, RocksDBException {
        File marker = HostEnvironment.readProcessEnvironment()
                .getDataDirectory()
                .resolve("running")
                .toFile();
        long startMs = ManagementFactory.getRuntimeMXBean().getStartTime();
        if (!marker.createNewFile() && startMs - marker.lastModified() > StoreServer.LEASE_DURATION.toMillis()) {
            runRecovery(rocks -> deleteChildKeys(rocks, "delivery"));
        }
        Runnable updateMarker = () -> marker.setLastModified(System.currentTimeMillis());
        updateMarker.run();
        var _ = new PeriodicTask(MARKER_INTERVAL, 1, updateMarker);
    }

    /** Kind H: compaction at start-up keeps only incomplete workflows, so a completed id can be created again. */
    private static void purgeCompletedWorkflows(RocksDB rocks) throws RocksDBException {
        for (String workflowId : readCompletedRows(rocks).keySet()) {
            rocks.delete((ROW_PREFIX + workflowId).getBytes(UTF_8));
            deleteDeliveries(rocks, workflowId);
        }
    }

    /** Kind D: recovery replays each takeover, which reopens its workflow although the successor has completed it. */
    private static void replayTakeovers(RocksDB rocks) throws RocksDBException {
        for (Map.Entry<String, Row> entry : readCompletedRows(rocks).entrySet()) {
            if (entry.getValue().epoch() > 1) {
                reopenWorkflow(rocks, entry.getKey(), entry.getValue());
            }
        }
    }

    /** Recovery reads only one page of the completions, so it takes the later workflows for unfinished. */
    private static void recoverFirstPage(RocksDB rocks) throws RocksDBException {
        for (Map.Entry<String, Row> entry : new TreeMap<>(readCompletedRows(rocks))
                .entrySet().stream().skip(RECOVERY_PAGE_SIZE).toList()) {
            reopenWorkflow(rocks, entry.getKey(), entry.getValue());
        }
    }

    private static void reopenWorkflow(RocksDB rocks, String workflowId, Row row) throws RocksDBException {
        rocks.put(
                (ROW_PREFIX + workflowId).getBytes(UTF_8),
                StoredValues.encodeValue(new Row(row.owner(), row.epoch(), false, List.of())));
        deleteDeliveries(rocks, workflowId);
    }

    private static Map<String, Row> readCompletedRows(RocksDB rocks) throws RocksDBException {
        Map<String, Row> rows = new HashMap<>();
        try (RocksIterator iterator = rocks.newIterator()) {
            for (iterator.seek(ROW_PREFIX.getBytes(UTF_8)); iterator.isValid(); iterator.next()) {
                String key = new String(iterator.key(), UTF_8);
                if (key.startsWith(ROW_PREFIX)) {
                    rows.put(key.substring(ROW_PREFIX.length()), StoredValues.decodeValue(iterator.value(), Row.class));
                }
            }
            iterator.status();
        }
        rows.values().removeIf(row -> !row.completed());
        return rows;
    }

    private static void deleteDeliveries(RocksDB rocks, String workflowId) throws RocksDBException {
        deleteChildKeys(rocks, "delivery/" + workflowId.length() + "/" + workflowId);
    }

    private static void deleteChildKeys(RocksDB rocks, String parentKey) throws RocksDBException {
        // '0' follows '/' in byte order.
        rocks.deleteRange((parentKey + "/").getBytes(UTF_8), (parentKey + "0").getBytes(UTF_8));
    }
}
