package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallRelaysTest {
    private static final Endpoint<String, String> ECHO = new Endpoint<>("/echo", String.class, String.class);

    private final Vertx vertx = VertxRuntime.createVertx(1);
    private final Credentials credentials = Credentials.generateRandom();
    private final CallRelays relays = new CallRelays();
    private final JsonClient client = new JsonClient(vertx, credentials, relays);
    private final JsonServer targetServer = new JsonServer(vertx, credentials, Address.ofLoopback(0));
    private final AtomicInteger relayedCount = new AtomicInteger();
    private Address target;
    private Address relay;

    @BeforeEach
    void startServers() {
        targetServer.addRoute(ECHO, text -> {
            if (text.isEmpty()) {
                throw new HttpStatusException(409, "empty");
            }
            return text;
        });
        target = targetServer.start();
        JsonServer relayServer = new JsonServer(vertx, credentials, Address.ofLoopback(0));
        relayServer.getRouter().route().handler(call -> {
            relayedCount.incrementAndGet();
            call.next();
        });
        CallRelays.addRoute(relayServer, new JsonClient(vertx, credentials), List.of(target));
        relay = relayServer.start();
        relays.setRelays(Map.of(target, relay, relay, relay));
    }

    @AfterEach
    void closeVertx() {
        VertxRuntime.awaitResult(vertx.close());
    }

    @Test
    void shouldPassResponsesAndRefusalsUntilTheRelayIsRemoved() {
        assertThat(callEcho(target, "text")).isEqualTo("text");
        assertThatThrownBy(() -> callEcho(target, ""))
                .isInstanceOfSatisfying(
                        HttpStatusException.class,
                        e -> assertThat(e.getStatus()).isEqualTo(409));

        relays.setRelays(Map.of());

        assertThat(callEcho(target, "text")).isEqualTo("text");
        assertThat(relayedCount).hasValue(2);
    }

    @Test
    void shouldGiveNoResponseIfTheTargetGivesNone() {
        targetServer.close();

        assertThatThrownBy(() -> callEcho(target, "text")).isInstanceOf(NoResponseException.class);
    }

    @Test
    void shouldRefuseATargetThatIsNotListed() {
        assertThatThrownBy(() -> callEcho(relay, "text")).hasMessageContaining("relays no call to " + relay);
    }

    private String callEcho(Address address, String text) {
        return client.callEndpoint(address, ECHO, text, Duration.ofMinutes(1));
    }
}
