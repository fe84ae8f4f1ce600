package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.disk.FuseDevice.Request;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** One mounted data directory in the {@link DiskServer}, which can hold its syncs and drop its unsynced writes. Thread-safe. */
final class VolatileFileSystem {
    private static final long POLL_INTERVAL_NS = 2_000_000;

    private final FuseDevice device;
    private final FileTree tree;
    private final FuseOperations operations;
    private final HeldSyncs heldSyncs;
    private boolean holdsSyncs;

    /** Belongs to the one thread that holds and releases the syncs. */
    private @Nullable Thread syncPoller;

    VolatileFileSystem(FuseDevice device, FileTree tree) {
        this.device = device;
        this.tree = tree;
        operations = new FuseOperations(tree);
        heldSyncs = new HeldSyncs(device, tree);
    }

    /** Returns once the file system is unmounted. */
    void serveRequests() throws IOException {
        for (Optional<Request> request = device.readRequest(); request.isPresent(); request = device.readRequest()) {
            acceptRequest(request.get());
        }
    }

    private synchronized void syncWrites() throws IOException {
        tree.commitJournal();
        for (Inode inode : tree.listInodes()) {
            if (inode.content != null) {
                inode.content.syncWrites();
            }
        }
    }

    /** Makes every write durable. That includes the writes to mappings, which the kernel sends before it discards their pages. */
    void syncFileSystem() throws IOException {
        List<Long> openIds;
        synchronized (this) {
            openIds = tree.listInodes().stream()
                    .filter(inode -> inode.openCount > 0)
                    .map(inode -> inode.id)
                    .toList();
        }
        for (long id : openIds) {
            device.invalidateInode(id);
        }
        syncWrites();
    }

    /** From now on, a sync neither takes effect nor returns, as on a slow disk. */
    synchronized void holdSyncs() {
        holdsSyncs = true;
        if (syncPoller == null) {
            syncPoller = Thread.ofPlatform().daemon().start(() -> {
                while (Uncheck.get(this::pollHeldSyncs)) {
                    LockSupport.parkNanos(POLL_INTERVAL_NS);
                }
            });
        }
    }

    synchronized boolean hasHeldSync() {
        return !heldSyncs.isEmpty();
    }

    /** Blocks until each held sync has taken effect, or has ended with its thread. */
    void releaseSyncs() throws InterruptedIOException {
        synchronized (this) {
            holdsSyncs = false;
        }
        try {
            if (syncPoller != null) {
                syncPoller.join();
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while the held syncs were released");
        }
        syncPoller = null;
    }

    /** Returns whether it must be called again. */
    private synchronized boolean pollHeldSyncs() throws IOException {
        heldSyncs.pollSyncs(holdsSyncs);
        return holdsSyncs || !heldSyncs.isEmpty();
    }

    /** No process may have a file open. */
    DiskLoss dropUnsyncedWrites() throws IOException {
        List<Long> changedIds = new ArrayList<>();
        long droppedBytes = 0;
        List<FileTree.Change> undoneChanges;
        synchronized (this) {
            for (Inode inode : tree.listInodes()) {
                if (inode.content != null) {
                    droppedBytes += inode.content.getUnsyncedBytes();
                    if (inode.content.dropUnsyncedWrites()) {
                        changedIds.add(inode.id);
                    }
                }
            }
            undoneChanges = tree.rollBackJournal();
        }
        for (FileTree.Change change : undoneChanges) {
            device.invalidateEntry(change.parent().id, change.name());
            changedIds.add(change.parent().id);
            changedIds.add(change.child().id);
        }
        for (long id : changedIds) {
            device.invalidateInode(id);
        }
        return new DiskLoss(
                droppedBytes,
                undoneChanges.stream().map(FileTree.Change::child).distinct().count());
    }

    private synchronized void acceptRequest(Request request) throws IOException {
        if (holdsSyncs && FuseOperations.isSync(request)) {
            heldSyncs.addSync(request);
        } else {
            answerRequest(request);
        }
    }

    private void answerRequest(Request request) throws IOException {
        try {
            ByteBuffer reply = operations.applyRequest(request);
            if (FuseOperations.needsReply(request)) {
                device.sendReply(request.id(), reply);
            }
        } catch (FuseException e) {
            device.sendStatus(request.id(), e.getErrno());
        }
    }
}
