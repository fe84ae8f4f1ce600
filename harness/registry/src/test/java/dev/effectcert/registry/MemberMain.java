package dev.effectcert.registry;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs a member until standard input closes. Arguments: data directory, member index, three addresses. */
final class MemberMain {
    static final String TOKEN_VARIABLE = "REGISTRY_TEST_TOKEN";

    /** While this file exists beside the data directory, every call between members is delayed, as by a slow fsync. */
    static final String DELAY_FILE = "delay";

    private static final long DELAY_MS = 1000;

    private MemberMain() {}

    public static void main(String[] arguments) throws IOException {
        int memberIndex = Integer.parseInt(arguments[1]);
        List<Address> members = Stream.of(arguments).skip(2).map(Address::parse).toList();
        Credentials credentials =
                ProcessCluster.loadCredentials(Path.of(arguments[0]).getParent(), System.getenv(TOKEN_VARIABLE));
        Vertx vertx = VertxRuntime.createVertx(2);
        try (JsonServer server = new JsonServer(vertx, credentials, members.get(memberIndex));
                var _ = RegistryMember.start(vertx, credentials, server, members, memberIndex, Path.of(arguments[0]))) {
            Path delayFile = Path.of(arguments[0]).resolveSibling(DELAY_FILE);
            server.getRouter().route("/registry/v1/members/*").order(-1).handler(call -> {
                if (Files.exists(delayFile)) {
                    call.request().pause();
                    vertx.setTimer(DELAY_MS, _ -> call.next());
                } else {
                    call.next();
                }
            });
            server.start();
            System.in.readAllBytes();
        }
    }
}
