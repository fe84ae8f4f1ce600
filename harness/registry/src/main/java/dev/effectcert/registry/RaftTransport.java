package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import dev.effectcert.transport.VertxRuntime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Sends Ratis's messages to a peer's {@link RaftRoutes}, so that they share the token, TLS and port of all other
 * traffic. A peer's id is its index in the member list. Thread-safe.
 */
final class RaftTransport implements ServerFactory, RaftServerRpc {
    private static final String PARAMETER_KEY = "effectcert.transport";

    private final JsonClient client;
    private final List<Address> members;
    private final int memberIndex;
    private final RecoveryGuard guard;
    private final TermBackup termBackup;
    private volatile LongConsumer replyListener = _ -> {};
    private final Map<RaftPeerId, Replication> replications = new ConcurrentHashMap<>();

    private record Replication(LeaderState leader, FollowerInfo follower, RaftLog log, LeaderLag lag) {}

    /** Ratis instantiates this class by name. */
    static final class TransportType implements RpcType {
        @Override
        public String name() {
            return TransportType.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER_KEY, RaftTransport.class);
        }
    }

    RaftTransport(
            JsonClient client, List<Address> members, int memberIndex, RecoveryGuard guard, TermBackup termBackup) {
        this.client = client;
        this.members = members;
        this.memberIndex = memberIndex;
        this.guard = guard;
        this.termBackup = termBackup;
    }

    /** {@code listener} receives the start time of each call that gets a reply, even after Ratis has stopped waiting. */
    void setReplyListener(LongConsumer listener) {
        replyListener = listener;
    }

    Parameters toParameters() {
        Parameters parameters = new Parameters();
        parameters.put(PARAMETER_KEY, this, RaftTransport.class);
        return parameters;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!guard.allowsCandidate(request)) {
            throw new IOException("member " + memberIndex + " cannot be a candidate before it has caught up");
        }
        long startNs = System.nanoTime();
        termBackup.saveTerm();
        if (request.getPreVote()) {
            termBackup.checkTermWritable();
        }
        // Ratis ignores a voter that reports an empty log. The voter's guard makes that vote safe, and it may be
        // needed.
        return RequestVoteReplyProto.newBuilder()
                .mergeFrom(callPeer(request.getServerRequest(), RaftRoutes.REQUEST_VOTE, request, startNs))
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        Replication replication = Objects.requireNonNull(
                replications.get(RaftPeerId.valueOf(request.getServerRequest().getReplyId())));
        checkLag(replication);
        long startNs = System.nanoTime();
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                callPeer(request.getServerRequest(), RaftRoutes.APPEND_ENTRIES, request, startNs));
        FollowerInfo follower = replication.follower();
        if (request.getEntriesCount() > 0) {
            replication.lag().recordAppend(getRecipientIndex(request.getServerRequest()), System.nanoTime() - startNs);
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            // The appender would take the server's monitor, which a resigning leader holds while it awaits the
            // appender.
            replication.leader().onFollowerTerm(follower, reply.getTerm());
            throw new IOException("member " + follower.getId() + " is in term " + reply.getTerm());
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower lost entries that it had acknowledged. This is the only setter that lowers the match index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                callPeer(request.getServerRequest(), RaftRoutes.INSTALL_SNAPSHOT, request, System.nanoTime()));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("the registry does not transfer leadership");
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        LeaderLag lag = replications.values().stream()
                .filter(replication -> replication.leader().equals(leader))
                .map(Replication::lag)
                .findAny()
                .orElseGet(LeaderLag::new);
        replications.put(follower.getId(), new Replication(leader, follower, server.getRaftLog(), lag));
        return ServerFactory.super.newLogAppender(server, leader, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new TransportType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        Address address = members.get(memberIndex);
        return InetSocketAddress.createUnresolved(address.host(), address.port());
    }

    // The member list is fixed, and RegistryMember owns the connections.
    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}

    /** A leader that sends nothing loses its term, even if its disk hangs and would block a transfer of leadership. */
    private void checkLag(Replication replication) throws IOException {
        long matchIndex = replications.values().stream()
                .mapToLong(other -> other.leader().equals(replication.leader())
                        ? other.follower().getMatchIndex()
                        : RaftLog.INVALID_LOG_INDEX)
                .min()
                .orElseThrow();
        if (replication.lag().checkExceeded(replication.log().getFlushIndex(), matchIndex, System.nanoTime())) {
            throw new IOException("member " + memberIndex + " resigns, because its disk is slower than its followers'");
        }
    }

    private static int getRecipientIndex(RaftRpcRequestProto header) {
        return Integer.parseInt(header.getReplyId().toStringUtf8());
    }

    private byte[] callPeer(RaftRpcRequestProto header, String operation, MessageLite request, long startNs)
            throws IOException {
        int peerIndex = getRecipientIndex(header);
        try {
            return VertxRuntime.awaitResult(client.callEndpointAsync(
                            members.get(peerIndex),
                            RaftRoutes.getRaftEndpoint(peerIndex, operation),
                            request.toByteArray(),
                            operation.equals(RaftRoutes.REQUEST_VOTE)
                                    ? RaftSettings.VOTE_TIMEOUT
                                    : RaftSettings.REQUEST_TIMEOUT)
                    .onSuccess(_ -> replyListener.accept(startNs)));
        } catch (HttpStatusException | NoResponseException e) {
            throw new IOException(e.getMessage(), e);
        } catch (CancellationException e) {
            throw new InterruptedIOException(e.getMessage());
        }
    }
}
