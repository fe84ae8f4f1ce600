package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.disk.FuseDevice.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One mounted data directory in the {@link DiskServer}, which can hold its syncs and drop its unsynced writes. Thread-safe. */
final class VolatileFileSystem {
    private static final Pattern PENDING_SIGNALS = Pattern.compile("SigPnd:\\s*(\\p{XDigit}+)");
    private static final long SIGKILL_MASK = 1 << 8;

    private final FuseDevice device;
    private final FileTree tree;
    private final FuseOperations operations;
    private final List<Request> heldSyncs = new ArrayList<>();
    private boolean holdsSyncs;

    VolatileFileSystem(FuseDevice device, FileTree tree) {
        this.device = device;
        this.tree = tree;
        operations = new FuseOperations(tree);
    }

    /** Returns once the file system is unmounted. */
    void serveRequests() throws IOException {
        for (Optional<Request> request = device.readRequest(); request.isPresent(); request = device.readRequest()) {
            acceptRequest(request.get());
        }
    }

    synchronized void syncWrites() throws IOException {
        tree.commitJournal();
        for (Inode inode : tree.listInodes()) {
            if (inode.content != null) {
                inode.content.syncWrites();
            }
        }
    }

    /** Like {@link #syncWrites}, but includes the writes to mappings, which the kernel sends before it discards their pages. */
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
    }

    synchronized boolean hasHeldSync() {
        return !heldSyncs.isEmpty();
    }

    synchronized void releaseSyncs() throws IOException {
        holdsSyncs = false;
        for (Request request : heldSyncs) {
            answerRequest(request);
        }
        heldSyncs.clear();
    }

    /** A thread cannot exit while it waits for a reply, and the kernel reports only its first signal. So this is
     * polled, for as long as it returns true. */
    synchronized boolean abortSyncsOfKilledThreads() throws IOException {
        for (Request request : List.copyOf(heldSyncs)) {
            if (isKilled(request.threadId())) {
                heldSyncs.removeIf(held -> held.id() == request.id());
                device.sendStatus(request.id(), FuseException.EIO);
            }
        }
        return holdsSyncs;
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
            // A sync covers the whole file, so its body is not read.
            heldSyncs.add(request);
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

    private static boolean isKilled(int threadId) throws IOException {
        Matcher signals = PENDING_SIGNALS.matcher(
                Files.readString(Path.of("/proc/" + threadId + "/status"), StandardCharsets.ISO_8859_1));
        return signals.find() && (Long.parseUnsignedLong(signals.group(1), 16) & SIGKILL_MASK) != 0;
    }
}
