package dev.effectcert.registry;

import dev.effectcert.protocol.Json;
import dev.effectcert.registry.RegistryRefusedException.Reason;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state that commands act on, owned by Ratis's state machine updater thread. Entries live in a
 * scratch file so that the heap does not grow with the number of runs; only the log and the snapshots are durable.
 */
final class RegistryState implements AutoCloseable {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int CACHE_MIB = 4;

    private final MVStore store;
    private final MVMap<String, byte[]> nodes;
    private long entryCount;
    private CoordinatorLease lease = new CoordinatorLease(0, "", 0);
    private String leaseClientId = "";

    /**
     * MVStore verifies neither keys nor page structure, so a failed lookup proves nothing. The checksummed nodes form
     * a sorted linked list, in which a key is absent only if a link skips it. The head has the empty key and version 0.
     */
    record Node(Entry entry, @Nullable String nextKey) {}

    RegistryState(Path scratchFile) throws IOException {
        Files.deleteIfExists(scratchFile);
        store = new MVStore.Builder()
                .fileName(scratchFile.toAbsolutePath().toString())
                .cacheSize(CACHE_MIB)
                .open();
        nodes = store.openMap("nodes");
        clearEntries();
    }

    Reply applyCommand(Command command) {
        return switch (command) {
            case Command.GetLease _ -> createReply(List.of());
            case Command.AcquireEpoch acquire -> acquireEpoch(acquire);
            case Command.RenewEpoch renew -> renewEpoch(renew.epoch());
            case Command.PutEntry put -> putEntry(put);
            case Command.DeleteEntries delete -> deleteEntries(delete);
            case Command.GetEntry get ->
                createReply(getEntry(get.key()).stream().toList());
            case Command.ListEntries list -> listEntries(list);
        };
    }

    void writeSnapshot(DataOutputStream output) throws IOException {
        writeBlock(output, Json.encode(lease));
        output.writeUTF(leaseClientId);
        output.writeLong(entryCount);
        for (Iterator<Entry> entries = iterateEntries(""); entries.hasNext(); ) {
            writeBlock(output, Json.encode(entries.next()));
        }
    }

    void readSnapshot(DataInputStream input) throws IOException {
        lease = Json.decode(input.readNBytes(input.readInt()), CoordinatorLease.class);
        leaseClientId = input.readUTF();
        clearEntries();
        for (long remainingCount = input.readLong(); remainingCount > 0; remainingCount--) {
            storeEntry(Json.decode(input.readNBytes(input.readInt()), Entry.class));
        }
    }

    @Override
    public void close() {
        store.closeImmediately();
    }

    private Reply acquireEpoch(Command.AcquireEpoch command) {
        long epoch = command.expected().epoch() + 1;
        if (lease.equals(command.expected())) {
            lease = new CoordinatorLease(epoch, command.holder(), 0);
            leaseClientId = command.clientId();
        }
        if (lease.epoch() == epoch
                && lease.holder().equals(command.holder())
                && leaseClientId.equals(command.clientId())) {
            return createReply(List.of());
        }
        boolean wasRenewed = lease.epoch() == epoch - 1
                && lease.renewalCount() > command.expected().renewalCount();
        return createRefusal(
                Reason.CONFLICT,
                "expected " + command.expected() + ", found " + lease,
                wasRenewed || lease.epoch() == epoch);
    }

    private Reply renewEpoch(long epoch) {
        if (!isCurrentEpoch(epoch)) {
            // A renewal of a past epoch leaves no trace in the state.
            return refuseEpoch(epoch, true);
        }
        lease = new CoordinatorLease(epoch, lease.holder(), lease.renewalCount() + 1);
        return createReply(List.of());
    }

    private Reply putEntry(Command.PutEntry command) {
        Entry entry = command.entry();
        Entry stored = getEntry(entry.key()).orElse(new Entry(entry.key(), 0, "", ""));
        boolean isRetry = stored.equals(entry);
        boolean wasNeverApplied = !isRetry && stored.version() <= entry.version();
        if (!isCurrentEpoch(command.epoch())) {
            return refuseEpoch(command.epoch(), wasNeverApplied);
        }
        if (command.requiredKey() != null && getEntry(command.requiredKey()).isEmpty()) {
            return createRefusal(Reason.UNKNOWN_RUN, command.requiredKey() + " does not exist", false);
        }
        if (entry.version() == stored.version() + 1) {
            storeEntry(entry);
        } else if (!isRetry) {
            String message =
                    "%s has version %s, expected %s".formatted(entry.key(), stored.version(), entry.version() - 1);
            return createRefusal(Reason.CONFLICT, message, stored.version() == entry.version());
        }
        return createReply(List.of());
    }

    private Reply deleteEntries(Command.DeleteEntries command) {
        if (!isCurrentEpoch(command.epoch())) {
            return refuseEpoch(command.epoch(), false);
        }
        Node floor = readFloorNode(command.prefix());
        String nextKey = floor.nextKey();
        while (nextKey != null && nextKey.startsWith(command.prefix())) {
            String deletedKey = nextKey;
            nextKey = readFloorNode(deletedKey).nextKey();
            nodes.remove(deletedKey);
            entryCount--;
        }
        writeNode(new Node(floor.entry(), nextKey));
        return createReply(List.of());
    }

    private Reply listEntries(Command.ListEntries command) {
        List<Entry> page = new ArrayList<>();
        int byteCount = 0;
        for (Iterator<Entry> entries = iterateEntries(command.firstKey()); entries.hasNext(); ) {
            Entry entry = entries.next();
            if (!entry.key().startsWith(command.prefix())) {
                break;
            }
            if (byteCount >= PAGE_BYTES) {
                return new Reply(lease, page, entry.key(), null);
            }
            page.add(entry);
            byteCount += Json.encode(entry).length;
        }
        return createReply(page);
    }

    private Optional<Entry> getEntry(String key) {
        return Optional.of(readFloorNode(key).entry())
                .filter(entry -> entry.version() > 0 && entry.key().equals(key));
    }

    private Iterator<Entry> iterateEntries(String firstKey) {
        return Stream.iterate(
                        Optional.of(readFloorNode(firstKey)),
                        Optional::isPresent,
                        node -> node.map(Node::nextKey).map(this::readFloorNode))
                .map(node -> node.orElseThrow().entry())
                .filter(entry -> entry.version() > 0 && entry.key().compareTo(firstKey) >= 0)
                .iterator();
    }

    private void clearEntries() {
        nodes.clear();
        entryCount = 0;
        writeNode(new Node(new Entry("", 0, "", ""), null));
    }

    private void storeEntry(Entry entry) {
        Node floor = readFloorNode(entry.key());
        if (!floor.entry().key().equals(entry.key())) {
            writeNode(new Node(floor.entry(), entry.key()));
            entryCount++;
        }
        writeNode(new Node(entry, floor.nextKey()));
    }

    private void writeNode(Node node) {
        nodes.put(node.entry().key(), appendChecksum(Json.encode(node)));
    }

    /** Returns the node of {@code key}, or else the one whose link skips {@code key}. */
    private Node readFloorNode(String key) {
        return Optional.ofNullable(nodes.floorKey(key))
                .map(nodes::get)
                .map(stored -> Json.decode(verifyChecksum(stored), Node.class))
                .filter(node -> node.entry().key().compareTo(key) <= 0
                        && (node.nextKey() == null || key.compareTo(node.nextKey()) < 0))
                // If the node's own key is corrupt, an update would leave a stale copy under that key.
                .filter(node -> nodes.containsKey(node.entry().key()))
                .orElseThrow(() ->
                        new IllegalStateException("the index of the registry's scratch file is corrupt at key " + key));
    }

    private boolean isCurrentEpoch(long epoch) {
        return epoch > 0 && epoch == lease.epoch();
    }

    private Reply refuseEpoch(long epoch, boolean wasNeverApplied) {
        return createRefusal(
                Reason.STALE_EPOCH,
                "epoch " + epoch + " does not hold " + lease,
                wasNeverApplied && epoch <= lease.epoch());
    }

    private Reply createReply(List<Entry> result) {
        return new Reply(lease, result, null, null);
    }

    private Reply createRefusal(Reason reason, String message, boolean conclusive) {
        return new Reply(lease, List.of(), null, new Reply.Refusal(reason, message, conclusive));
    }

    /** MVStore has no checksum of a page's content. */
    private static byte[] appendChecksum(byte[] json) {
        CRC32C checksum = new CRC32C();
        checksum.update(json);
        return ByteBuffer.allocate(json.length + Integer.BYTES)
                .put(json)
                .putInt((int) checksum.getValue())
                .array();
    }

    /** The exception closes the Ratis server, and its restart rebuilds the scratch file. */
    private static byte[] verifyChecksum(byte[] stored) {
        byte[] json = Arrays.copyOf(stored, stored.length - Integer.BYTES);
        if (!Arrays.equals(appendChecksum(json), stored)) {
            throw new IllegalStateException("an entry in the registry's scratch file does not match its checksum");
        }
        return json;
    }

    private static void writeBlock(DataOutputStream output, byte[] block) throws IOException {
        output.writeInt(block.length);
        output.write(block);
    }
}
