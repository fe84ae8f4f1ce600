package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Duration;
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
    private static final Endpoint<Empty, Empty> PING_ENDPOINT =
            new Endpoint<>("/registry/v1/ping", Empty.class, Empty.class);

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

    /** Completes with true if {@code member} sends any response within {@code timeout}. It does not wait for its disk. */
    static Future<Boolean> pingMember(JsonClient client, Address member, Duration timeout) {
        return client.callEndpointAsync(member, PING_ENDPOINT, Empty.INSTANCE, timeout)
                .map(true)
                .otherwise(failure -> failure instanceof HttpStatusException);
    }

    void addRoutes(JsonServer server, int memberIndex) {
        addRoute(server, PING_ENDPOINT, _ -> Empty.INSTANCE);
        addRoute(
                server,
                ForwardedCommand.ENDPOINT,
                request -> node.get().getForwarder().forwardCommand(request));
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
