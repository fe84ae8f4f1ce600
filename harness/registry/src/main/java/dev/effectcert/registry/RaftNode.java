package dev.effectcert.registry;

import dev.effectcert.protocol.Json;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.function.CheckedFunction;

/** One running Ratis server with its state and its guard. A restart keeps none of them. Thread-safe. */
final class RaftNode implements AutoCloseable {
    private static final RaftGroup GROUP =
            RaftGroup.valueOf(RaftGroupId.valueOf(new UUID(0, 1)), createPeer(0), createPeer(1), createPeer(2));

    private final RaftServer server;
    private final RaftServer.Division division;
    private final RegistryState state;
    private final RecoveryGuard guard;
    private final TermBackup termBackup;
    private final ElectionTimeouts timeouts;
    private final CommandForwarder forwarder;
    private final Semaphore logPermit = new Semaphore(1);
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callCount = new AtomicLong();
    private volatile boolean isReloadRequested;

    private RaftNode(
            RaftServer server,
            RegistryState state,
            RecoveryGuard guard,
            TermBackup termBackup,
            JsonClient client,
            List<Address> members)
            throws IOException {
        this.guard = guard;
        this.termBackup = termBackup;
        this.server = server;
        this.state = state;
        division = server.getDivision(GROUP.getGroupId());
        forwarder = new CommandForwarder(division, client, members);
        timeouts = new ElectionTimeouts(factor -> ElectionTimeouts.applyFactor(division, factor), System.nanoTime());
    }

    /** Loads the snapshot and the log, and throws if they are corrupt. */
    static RaftNode start(MemberStorage storage, JsonClient client, List<Address> members, int memberIndex)
            throws IOException {
        storage.syncRaftDirectory();
        TermBackup termBackup = new TermBackup(
                storage.getRaftDirectory().resolve(GROUP.getGroupId().getUuid().toString()));
        termBackup.restoreLostTerm();
        RecoveryGuard guard = new RecoveryGuard();
        RegistryState state = new RegistryState(storage.getScratchFile());
        RaftTransport transport = new RaftTransport(client, members, memberIndex, guard, termBackup);
        RaftServer server = null;
        try {
            server = RaftServer.newBuilder()
                    .setServerId(createPeer(memberIndex).getId())
                    .setGroup(GROUP)
                    .setOption(RaftStorage.StartupOption.RECOVER)
                    .setProperties(RaftSettings.createProperties(storage.getRaftDirectory()))
                    .setParameters(transport.toParameters())
                    .setStateMachine(new RegistryStateMachine(state))
                    .build();
            server.start();
            RaftNode node = new RaftNode(server, state, guard, termBackup, client, members);
            transport.setReplyListener(node::recordReply);
            node.checkLogFollowsSnapshot();
            termBackup.saveTerm();
            return node;
        } catch (IOException | RuntimeException e) {
            IOUtils.cleanup(RaftServer.LOG, server, state::close);
            throw e;
        }
    }

    RecoveryGuard getGuard() {
        return guard;
    }

    CommandForwarder getForwarder() {
        return forwarder;
    }

    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkAllowed(guard.allowsCandidate(request), request.getCandidateTerm());
        long startNs = System.nanoTime();
        RequestVoteReplyProto reply = server.requestVote(request);
        termBackup.saveTerm();
        recordReply(startNs);
        return reply;
    }

    /**
     * Applies a leader's request. Ratis acknowledges a resent entry from its cache, so no request may succeed while
     * the first copy awaits its fsync or after its write has failed.
     */
    MessageLite updateLog(long leaderTerm, CheckedFunction<RaftServer, MessageLite, IOException> update)
            throws IOException {
        checkAllowed(guard.allowsLeader(leaderTerm), leaderTerm);
        forwarder.checkLeaderReachable(leaderTerm);
        if (!logPermit.tryAcquire()) {
            throw new IOException("an earlier log update is in progress");
        }
        try {
            checkAlive();
            long startNs = System.nanoTime();
            MessageLite reply = update.apply(server);
            termBackup.saveTerm();
            recordReply(startNs);
            return reply;
        } finally {
            logPermit.release();
        }
    }

    /** Has no effect before this member has joined, because it is still comparing its log. */
    void requestReload() {
        if (guard.hasJoined()) {
            isReloadRequested = true;
        }
    }

    boolean isReloadRequested() {
        return isReloadRequested;
    }

    boolean hasLeader() {
        return division.getInfo().getLeaderId() != null;
    }

    /** False after a storage error, from which only a restart recovers. */
    boolean isAlive() throws IOException {
        return division.getInfo().isAlive() && !getStateMachine().hasLogFailed() && !termBackup.isTermLost();
    }

    /** Commits and applies {@code command}. Reads take this path too, so a deposed leader cannot answer one. */
    Reply submitCommand(Command command) throws IOException {
        if (!division.getInfo().isLeaderReady()) {
            throw new HttpStatusException(Command.NOT_LEADER_STATUS, "member is not the leader");
        }
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setCallId(LogHistory.createCallId(
                        division.getRaftLog().getLastCommittedIndex(), callCount.incrementAndGet()))
                .setServerId(server.getId())
                .setGroupId(GROUP.getGroupId())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(ByteString.copyFrom(Json.encode(command))))
                .build();
        RaftClientReply reply = IOUtils.getFromFuture(
                server.submitClientRequestAsync(request),
                () -> "commit",
                TimeDuration.valueOf(RaftSettings.REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        if (!reply.isSuccess()) {
            // Even after NotLeaderException, the next leader may commit the entry.
            throw new IOException("commit was not confirmed: " + reply.getException());
        }
        return Json.decode(reply.getMessage().getContent().toByteArray(), Reply.class);
    }

    /**
     * Returns the current position once it is on disk. Unflushed entries count, because a peer may have acknowledged
     * them; the wait keeps a crash here from leaving that peer with a lower bound that no log reaches.
     */
    RaftPosition awaitDurablePosition() throws IOException {
        checkAlive();
        TermIndex lastEntry = getLastEntry();
        long term = Math.max(division.getInfo().getCurrentTerm(), lastEntry.getTerm());
        long startNs = System.nanoTime();
        while (getDurableIndex() < lastEntry.getIndex()) {
            if (System.nanoTime() - startNs > RaftSettings.REQUEST_TIMEOUT.toNanos()) {
                throw new IOException("log entry " + lastEntry + " is not flushed");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        return guard.applyLowerBound(new RaftPosition(term, lastEntry.getTerm(), lastEntry.getIndex()));
    }

    MemberReport createReport() throws IOException {
        // The position of a member that has joined includes its lower bound.
        boolean hasJoined = guard.hasJoined();
        return new MemberReport(awaitDurablePosition(), readHistory(), hasJoined);
    }

    TermIndex getLastEntry() {
        // Ratis holds this monitor while a received snapshot replaces the log.
        synchronized (division) {
            return Objects.requireNonNullElseGet(division.getRaftLog().getLastEntryTermIndex(), this::getSnapshotEnd);
        }
    }

    long getDurableIndex() {
        return Math.max(division.getRaftLog().getFlushIndex(), getSnapshotEnd().getIndex());
    }

    @Override
    public void close() {
        IOUtils.cleanup(RaftServer.LOG, server, state::close);
    }

    /** Holds the permit, because a truncation during the scan would mix two logs. */
    private LogHistory readHistory() throws IOException {
        try {
            if (!logPermit.tryAcquire(RaftSettings.REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new IOException("a log update is in progress");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the scan of the log was interrupted");
        }
        try {
            RaftLog log = division.getRaftLog();
            LogHistory history = getStateMachine().getAppliedHistory();
            long lastIndex = getLastEntry().getIndex();
            for (long index = history.lastIndex() + 1; index <= lastIndex; index++) {
                LogEntryProto entry = log.get(index);
                if (entry == null) {
                    throw new IOException("a snapshot has replaced log entry " + index + " during the scan");
                }
                history = history.withEntry(entry);
            }
            return history.withCommitIndex(log.getLastCommittedIndex());
        } finally {
            logPermit.release();
        }
    }

    private RegistryStateMachine getStateMachine() {
        return (RegistryStateMachine) division.getStateMachine();
    }

    private void recordReply(long startNs) {
        timeouts.recordReply(startNs, System.nanoTime(), hasLeader());
    }

    private void checkAlive() throws IOException {
        if (!isAlive()) {
            throw new IOException("the member's storage has failed");
        }
    }

    private static void checkAllowed(boolean isAllowed, long term) throws IOException {
        if (!isAllowed) {
            throw new IOException("request of term " + term + " is not known to be as recent as both peers' positions");
        }
    }

    private void checkLogFollowsSnapshot() throws IOException {
        long startIndex = division.getRaftLog().getStartIndex();
        if (startIndex > getSnapshotEnd().getIndex() + 1) {
            throw new IOException("log starts at index " + startIndex + ", but the snapshot ends at "
                    + getSnapshotEnd().getIndex());
        }
    }

    private TermIndex getSnapshotEnd() {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        return snapshot == null ? TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX) : snapshot.getTermIndex();
    }

    private static RaftPeer createPeer(int memberIndex) {
        return RaftPeer.newBuilder().setId(Integer.toString(memberIndex)).build();
    }
}
