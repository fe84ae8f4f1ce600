package org.apache.ratis.server.raftlog.segmented;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/** Blocks the thread that writes Ratis's log while a file exists, as a slow fsync does. Tasks are package-private. */
public final class LogWorkerBlocker extends SegmentedRaftLog.Task {
    private static final long POLL_INTERVAL_NS = Duration.ofMillis(10).toNanos();

    private final Path file;

    private LogWorkerBlocker(Path file) {
        this.file = file;
    }

    /** Each log worker creates the file {@code file}.active beside {@code file} once it is blocked. */
    @SuppressWarnings("unchecked")
    public static void installBlocker(Path file) {
        CodeInjectionForTesting.put(SegmentedRaftLogWorker.RUN_WORKER, (_, _, arguments) -> {
            Thread.startVirtualThread(() -> {
                while (Files.notExists(file)) {
                    LockSupport.parkNanos(POLL_INTERVAL_NS);
                }
                ((DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]).offer(new LogWorkerBlocker(file));
            });
            return true;
        });
    }

    @Override
    void execute() throws IOException {
        Files.createFile(file.resolveSibling(file.getFileName() + ".active"));
        while (Files.exists(file)) {
            LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
    }

    @Override
    long getEndIndex() {
        return RaftLog.INVALID_LOG_INDEX;
    }
}
