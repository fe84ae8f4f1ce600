package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.disk.FuseDevice.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The syncs of one disk that neither take effect nor return yet. Until a FUSE sync is answered, the kernel locks its inode, and so
 * blocks the writes of other threads, which ext4 does not. So the calling thread is stopped, and its request answered without effect.
 * Only a sync that has no such thread, as with AIO, stays unanswered. Not thread-safe, and one platform thread must poll it.
 */
final class HeldSyncs {
    private final FuseDevice device;
    private final FileTree tree;
    private final List<UnansweredSync> unansweredSyncs = new ArrayList<>();
    private final Map<Integer, List<Long>> inodeIdsByStoppedThread = new HashMap<>();

    /** The death of the thread or process {@code ownerId} ends the sync. */
    private record UnansweredSync(Request request, int ownerId) {}

    HeldSyncs(FuseDevice device, FileTree tree) {
        this.device = device;
        this.tree = tree;
    }

    boolean isEmpty() {
        return unansweredSyncs.isEmpty() && inodeIdsByStoppedThread.isEmpty();
    }

    void addSync(Request request) {
        // A kernel thread runs an AIO sync, so that belongs to the process that opened the file.
        int ownerId = ThreadStatus.readStatus(request.threadId())
                .filter(caller -> !caller.isKernelThread())
                .map(ThreadStatus::threadId)
                .or(() -> ThreadStatus.readStatus(FuseOperations.readOpenerId(request))
                        .map(ThreadStatus::processId))
                .orElse(0);
        unansweredSyncs.add(new UnansweredSync(request, ownerId));
    }

    /** A killed thread cannot exit until this has seen it. Unless {@code isHeld}, the syncs of live threads take effect and return. */
    void pollSyncs(boolean isHeld) throws IOException {
        for (UnansweredSync sync : List.copyOf(unansweredSyncs)) {
            if (tryAnswer(sync, isHeld)) {
                unansweredSyncs.removeIf(
                        other -> other.request().id() == sync.request().id());
            }
        }
        for (Map.Entry<Integer, List<Long>> entry :
                Map.copyOf(inodeIdsByStoppedThread).entrySet()) {
            int threadId = entry.getKey();
            if (ThreadTracer.tryReap(threadId) || (!isHeld && tryFinish(threadId, entry.getValue()))) {
                inodeIdsByStoppedThread.remove(threadId);
            }
        }
    }

    private boolean tryAnswer(UnansweredSync sync, boolean isHeld) throws IOException {
        Request request = sync.request();
        Optional<ThreadStatus> owner = ThreadStatus.readStatus(sync.ownerId());
        if (owner.filter(ThreadStatus::isKilled).isPresent()) {
            device.sendStatus(request.id(), FuseException.EIO);
            return true;
        }
        if (!isHeld || owner.isEmpty()) {
            // Nothing would end a sync without an owner, and a slow disk may finish one at any time.
            tree.syncInode(request.inodeId());
        } else if (sync.ownerId() == request.threadId() && tryStop(owner.get())) {
            inodeIdsByStoppedThread
                    .computeIfAbsent(request.threadId(), _ -> new ArrayList<>())
                    .add(request.inodeId());
        } else {
            return false;
        }
        device.sendStatus(request.id(), 0);
        return true;
    }

    /** One msync can sync several files. */
    private boolean tryStop(ThreadStatus caller) throws IOException {
        return inodeIdsByStoppedThread.containsKey(caller.threadId())
                || (caller.isInSynchronousCall() && ThreadTracer.tryStop(caller.threadId()));
    }

    private boolean tryFinish(int threadId, List<Long> inodeIds) throws IOException {
        if (!ThreadTracer.isStopped(threadId)) {
            return false;
        }
        for (long inodeId : inodeIds) {
            tree.syncInode(inodeId);
        }
        return ThreadTracer.tryResume(threadId);
    }
}
