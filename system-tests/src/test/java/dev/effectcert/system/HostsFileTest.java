package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A private mount namespace replaces {@code /etc/hosts} with a temporary file. */
@Tag("long")
class HostsFileTest {
    @Test
    void shouldReachANodeWhoseNameGetsAnotherAddress(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
        try (CommandProcess process = new CommandProcess(
                directory,
                List.of(
                        "unshare",
                        "--map-root-user",
                        "--mount",
                        "sh",
                        "-c",
                        "mount --bind hosts /etc/hosts && exec \"$0\" \"$@\"",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Client.class.getName()))) {
            process.assertExitCode(0);
            assertThat(process.readStdout().lines()).containsExactly("false", "true");
        }
    }

    static final class Client {
        private static final Endpoint<Empty, Boolean> PING = new Endpoint<>("/ping", Empty.class, Boolean.class);

        private Client() {}

        static void main() throws Exception {
            Vertx vertx = VertxRuntime.createVertx(1);
            Credentials credentials = Credentials.generateRandom();
            JsonServer server = new JsonServer(vertx, credentials, Address.ofLoopback(0));
            server.addRoute(PING, _ -> true);
            Address address = new Address("localhost", server.start().port());
            JsonClient client = new JsonClient(vertx, credentials);
            System.out.println(canCall(client, address));
            Files.writeString(Path.of("hosts"), "127.0.0.1 localhost\n");
            // Like a daemon's polls, these calls keep any cache from expiring.
            for (int attempt = 0; attempt < 100 && !canCall(client, address); attempt++) {
                Thread.sleep(100);
            }
            System.out.println(canCall(client, address));
        }

        private static boolean canCall(JsonClient client, Address address) {
            return VertxRuntime.awaitResult(
                    client.callEndpointAsync(address, PING, Empty.INSTANCE, Duration.ofMinutes(1))
                            .otherwise(false));
        }
    }
}
