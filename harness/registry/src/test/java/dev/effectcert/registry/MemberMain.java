package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.LogWorkerBlocker;

/** Runs a member until standard input closes. Arguments: data directory, member index, three addresses. */
final class MemberMain {
    static final String TOKEN_VARIABLE = "REGISTRY_TEST_TOKEN";

    /** While this file exists beside the data directory, every call between members is delayed, as by a slow fsync. */
    static final String DELAY_FILE = "delay";

    /** While a file with this prefix and the member's index exists beside the data directory, no log write ends. */
    static final String BLOCK_FILE_PREFIX = "block";

    /** While this file exists beside the data directory, every request for a vote fails. */
    static final String NO_VOTES_FILE = "no-votes";

    /** While a file with this prefix and the member's index exists beside the data directory, it answers no request. */
    static final String NO_INBOUND_FILE_PREFIX = "no-inbound";

    static final Endpoint<Empty, MemberState> GET_STATE = new Endpoint<>("/state", Empty.class, MemberState.class);

    private static final long DELAY_MS = 1000;

    private MemberMain() {}

    public static void main(String[] arguments) throws IOException {
        int memberIndex = Integer.parseInt(arguments[1]);
        List<Address> members = Stream.of(arguments).skip(2).map(Address::parse).toList();
        Credentials credentials =
                ProcessCluster.loadCredentials(Path.of(arguments[0]).getParent(), System.getenv(TOKEN_VARIABLE));
        LogWorkerBlocker.installBlocker(Path.of(arguments[0]).resolveSibling(BLOCK_FILE_PREFIX + memberIndex));
        Vertx vertx = VertxRuntime.createVertx(2);
        try (JsonServer server = new JsonServer(vertx, credentials, members.get(memberIndex));
                RegistryMember member =
                        RegistryMember.start(vertx, credentials, server, members, memberIndex, Path.of(arguments[0]))) {
            server.addRoute(GET_STATE, _ -> member.getState());
            Path delayFile = Path.of(arguments[0]).resolveSibling(DELAY_FILE);
            server.getRouter().route("/registry/v1/members/*").order(-1).handler(call -> {
                if (call.request().path().endsWith(RaftRoutes.REQUEST_VOTE)
                        && Files.exists(delayFile.resolveSibling(NO_VOTES_FILE))) {
                    call.fail(new HttpStatusException(503, "votes are disabled"));
                } else if (Files.exists(delayFile)) {
                    call.request().pause();
                    vertx.setTimer(DELAY_MS, _ -> call.next());
                } else {
                    call.next();
                }
            });
            server.getRouter().route().order(-2).handler(call -> {
                if (Files.exists(delayFile.resolveSibling(NO_INBOUND_FILE_PREFIX + memberIndex))) {
                    call.request().pause();
                } else {
                    call.next();
                }
            });
            server.start();
            System.in.readAllBytes();
        }
    }
}
