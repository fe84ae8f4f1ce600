package dev.effectcert.registry;

import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * A member's HTTP routes. Paths between members name the recipient, so that an incorrect member list cannot make one
 * process count as two. Thread-safe.
 */
final class RaftRoutes {
    static final String REQUEST_VOTE = "request-vote";
    static final String APPEND_ENTRIES = "append-entries";
    static final String INSTALL_SNAPSHOT = "install-snapshot";

    private static final String PATH_PREFIX = "/registry/v1/members/";

    private final Supplier<RaftNode> node;

    RaftRoutes(Supplier<RaftNode> node) {
        this.node = node;
    }

    static Endpoint<byte[], byte[]> getRaftEndpoint(int memberIndex, String operation) {
        return new Endpoint<>(PATH_PREFIX + memberIndex + "/" + operation, byte[].class, byte[].class);
    }

    static Endpoint<Empty, RaftPosition> getPositionEndpoint(int memberIndex) {
        return new Endpoint<>(PATH_PREFIX + memberIndex + "/position", Empty.class, RaftPosition.class);
    }

    static Endpoint<Empty, MemberReport> getReportEndpoint(int memberIndex) {
        return new Endpoint<>(PATH_PREFIX + memberIndex + "/report", Empty.class, MemberReport.class);
    }

    static Endpoint<Empty, Empty> getReloadEndpoint(int memberIndex) {
        return new Endpoint<>(PATH_PREFIX + memberIndex + "/reload", Empty.class, Empty.class);
    }

    void addRoutes(JsonServer server, int memberIndex) {
        addRoute(server, Command.ENDPOINT, command -> node.get().submitCommand(command));
        addRoute(server, getPositionEndpoint(memberIndex), _ -> node.get().awaitDurablePosition());
        addRoute(server, getReportEndpoint(memberIndex), _ -> node.get().createReport());
        addRoute(server, getReloadEndpoint(memberIndex), _ -> {
            node.get().requestReload();
            return Empty.INSTANCE;
        });
        addRoute(server, getRaftEndpoint(memberIndex, REQUEST_VOTE), body -> {
            RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(body);
            return node.get().requestVote(request).toByteArray();
        });
        addRoute(server, getRaftEndpoint(memberIndex, APPEND_ENTRIES), body -> {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(body);
            return node.get()
                    .updateLog(request.getLeaderTerm(), raft -> raft.appendEntries(request))
                    .toByteArray();
        });
        addRoute(server, getRaftEndpoint(memberIndex, INSTALL_SNAPSHOT), body -> {
            InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(body);
            return node.get()
                    .updateLog(request.getLeaderTerm(), raft -> raft.installSnapshot(request))
                    .toByteArray();
        });
    }

    private static <Q, R> void addRoute(
            JsonServer server, Endpoint<Q, R> endpoint, CheckedFunction<Q, R, IOException> handler) {
        server.addRoute(endpoint, request -> {
            try {
                return handler.apply(request);
            } catch (IOException e) {
                throw new HttpStatusException(503, String.valueOf(e.getMessage()));
            }
        });
    }
}
