package dev.effectcert.registry;

import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.protocol.Json;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Connects {@link RegistryState} to Ratis: applies committed entries, and writes and loads snapshots. */
final class RegistryStateMachine extends BaseStateMachine {
    /** The version of the {@link LogHistory} that follows the state in a snapshot. Up to 0.3.0, none follows. */
    private static final int HISTORY_VERSION = 1;

    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final RegistryState state;
    private volatile @Nullable Path incomingSnapshotDirectory;
    private volatile @Nullable LogDirectory logDirectory;
    private volatile boolean hasLogFailed;
    private volatile LogHistory appliedHistory = LogHistory.EMPTY;

    RegistryStateMachine(RegistryState state) {
        this.state = state;
    }

    static Command decodeCommand(LogEntryProto entry) {
        return Json.decode(entry.getStateMachineLogEntry().getLogData().toByteArray(), Command.class);
    }

    LogHistory getAppliedHistory() {
        return appliedHistory;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        snapshots.init(storage);
        incomingSnapshotDirectory = storage.getStorageDir().getTmpDir().toPath();
        logDirectory = new LogDirectory(storage.getStorageDir().getCurrentDir().toPath());
        reinitialize();
    }

    /** Called just before a received snapshot replaces the log. Ratis does not fsync that snapshot itself. */
    @Override
    public void pause() {
        try (Stream<Path> paths = Files.walk(Objects.requireNonNull(incomingSnapshotDirectory))) {
            for (Path path : paths.toList()) {
                FileSync.syncPath(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        getLifeCycle().transition(LifeCycle.State.PAUSING);
        getLifeCycle().transition(LifeCycle.State.PAUSED);
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        Reply reply = state.applyCommand(decodeCommand(entry));
        appliedHistory = appliedHistory.withEntry(entry).withCommitIndex(entry.getIndex());
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(Json.encode(reply))));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        appliedHistory = appliedHistory.withEntry(term, index, "", false).withCommitIndex(index);
        super.notifyTermIndexUpdated(term, index);
    }

    @Override
    public long takeSnapshot() throws IOException {
        TermIndex position = getLastAppliedTermIndex();
        Path file = snapshots
                .getSnapshotFile(position.getTerm(), position.getIndex())
                .toPath();
        Path temporaryFile = file.resolveSibling("snapshot.tmp");
        try (DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)))) {
            state.writeSnapshot(output);
            output.write(HISTORY_VERSION);
            output.write(Json.encode(appliedHistory));
        }
        // The checksum comes first, so that a crash never leaves a snapshot without one.
        MD5Hash checksum = MD5FileUtil.computeMd5ForFile(temporaryFile.toFile());
        MD5FileUtil.saveMD5File(file.toFile(), checksum);
        FileSync.syncPath(file.resolveSibling(""));
        FileSync.replaceFile(temporaryFile, file);
        snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, checksum), position));
        return position.getIndex();
    }

    /** Ratis's log worker waits for this before each fsync of the log, and fails the log if this fails. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            Objects.requireNonNull(logDirectory).syncIfChanged();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** After a failed write, Ratis keeps running but fails every later write. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        hasLogFailed = true;
    }

    boolean hasLogFailed() {
        return hasLogFailed;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
        if (snapshot == null) {
            return;
        }
        Path file = snapshot.getFile().getPath();
        if (!MD5FileUtil.computeMd5ForFile(file.toFile())
                .equals(snapshot.getFile().getFileDigest())) {
            throw new IOException("snapshot " + file + " does not match its checksum");
        }
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            state.readSnapshot(input);
            appliedHistory = input.read() == HISTORY_VERSION
                    ? Json.decode(input.readAllBytes(), LogHistory.class)
                    : LogHistory.createUnknown(snapshot.getTermIndex());
        }
        setLastAppliedTermIndex(snapshot.getTermIndex());
    }
}
