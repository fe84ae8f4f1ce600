package dev.effectcert.registry;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. The default flush mode fsyncs before each acknowledgement. */
final class RaftSettings {
    static final int SNAPSHOT_INTERVAL_ENTRIES = 4096;

    /** The limit on one Raft call, and on the leader's wait for a commit. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** An election does not wait this long, but a late vote shows that its timeout is too short. */
    static final Duration VOTE_TIMEOUT = Duration.ofSeconds(20);

    /** A report waits for the member's disk twice, and then scans its log. */
    static final Duration REPORT_TIMEOUT = Duration.ofSeconds(20);

    private static final int MIB = 1 << 20;

    private RaftSettings() {}

    static RaftProperties createProperties(Path directory) {
        RaftProperties properties = new RaftProperties() {
            // Ratis would split a configured path at each comma.
            @Override
            public List<File> getFiles(String name, List<File> defaultValue) {
                return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                        ? List.of(directory.toFile())
                        : super.getFiles(name, defaultValue);
            }
        };
        RaftConfigKeys.Rpc.setType(properties, new RaftTransport.TransportType());

        configureTimeouts(properties);
        configureLog(properties);
        ThreadPool.setServerCached(properties, false);
        ThreadPool.setServerSize(properties, 2);
        ThreadPool.setClientCached(properties, false);
        ThreadPool.setClientSize(properties, 2);
        return properties;
    }

    private static void configureTimeouts(RaftProperties properties) {
        Rpc.setFirstElectionTimeoutMin(properties, toMillis(50));
        Rpc.setFirstElectionTimeoutMax(properties, toMillis(600));
        Rpc.setTimeoutMin(properties, toMillis(ElectionTimeouts.INITIAL_MIN.toMillis()));
        Rpc.setTimeoutMax(properties, toMillis(ElectionTimeouts.INITIAL_MAX.toMillis()));
        // By default a leader that lost its majority may not be a candidate for 10 s, even if only it can win.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toMillis(800));
        // By default a server shuts down after a pause of 60 s.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
        // Commands are idempotent, so the retry cache would only retain replies.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toMillis(1000));
    }

    private static void configureLog(RaftProperties properties) {
        // Commit index records double the fsync count, and a new leader determines that index anyway.
        Log.setLogMetadataEnabled(properties, false);
        // RaftRoutes admits one append at a time.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(MIB));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(MIB / 16));
        Log.setSegmentCacheNumMax(properties, 2);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(Command.MAX_VALUE_BYTES + MIB / 16));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(Command.MAX_VALUE_BYTES + MIB / 8));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(MIB));
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        Snapshot.setRetentionFileNum(properties, 2);
    }

    private static TimeDuration toMillis(long durationMs) {
        return TimeDuration.valueOf(durationMs, TimeUnit.MILLISECONDS);
    }
}
