package dev.effectcert.transport;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The servers that some {@link JsonClient}s reach only through another server. A relay buffers each body, so it serves no streaming
 * route. Thread-safe.
 */
public final class CallRelays {
    static final String PATH = "/relay/v1/call";

    private static final String TARGET_HEADER = "Relay-Target";
    private static final String URI_HEADER = "Relay-Uri";
    private static final String TIMEOUT_HEADER = "Relay-Timeout-Ms";

    private volatile Map<Address, Address> relaysByTarget = Map.of();

    /** Lets {@code server} pass calls to {@code allowedTargets}, and to no other address. */
    public static void addRoute(JsonServer server, JsonClient client, Collection<Address> allowedTargets) {
        server.getRouter()
                .route(PATH)
                .handler(BodyHandler.create(false).setBodyLimit(JsonServer.MAX_BODY_BYTES))
                .handler(call -> forwardCall(call, client, allowedTargets));
    }

    /** Returns whether that has changed any route. */
    public boolean setRelays(Map<Address, Address> newRelaysByTarget) {
        boolean isChanged = !newRelaysByTarget.equals(relaysByTarget);
        relaysByTarget = Map.copyOf(newRelaysByTarget);
        return isChanged;
    }

    public Optional<Address> findRelay(Address target) {
        return Optional.ofNullable(relaysByTarget.get(target));
    }

    static HttpClientRequest addHeaders(HttpClientRequest request, Address target, String uri, Duration timeout) {
        return request.putHeader(TARGET_HEADER, target.toString())
                .putHeader(URI_HEADER, uri)
                .putHeader(TIMEOUT_HEADER, Long.toString(timeout.toMillis()));
    }

    private static void forwardCall(RoutingContext call, JsonClient client, Collection<Address> allowedTargets) {
        HttpServerRequest request = call.request();
        String targetText = request.getHeader(TARGET_HEADER);
        Address target = allowedTargets.stream()
                .filter(address -> address.toString().equals(targetText))
                .findFirst()
                .orElseThrow(() -> new HttpStatusException(403, "this node relays no call to " + targetText));
        Buffer body = Objects.requireNonNullElseGet(call.body().buffer(), Buffer::buffer);
        client.sendRequest(
                        target,
                        request.method(),
                        request.getHeader(URI_HEADER),
                        Duration.ofMillis(Long.parseLong(request.getHeader(TIMEOUT_HEADER))),
                        forwarded -> forwarded
                                .send(body)
                                .compose(head -> head.body().map(content -> Map.entry(head.statusCode(), content))))
                .onSuccess(
                        reply -> call.response().setStatusCode(reply.getKey()).end(reply.getValue()))
                // Any status would tell the caller that the target has responded, but the outcome is unknown.
                .onFailure(_ -> request.connection().close());
    }
}
