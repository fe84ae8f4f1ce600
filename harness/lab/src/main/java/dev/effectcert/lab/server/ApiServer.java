package dev.effectcert.lab.server;

import dev.effectcert.lab.api.ApiError;
import dev.effectcert.lab.control.LeaderElection;
import dev.effectcert.lab.control.NodeProber;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.lab.node.HttpCall;
import dev.effectcert.lab.web.WebPage;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.SocketOptions;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemException;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server that teams connect to. It authenticates tokens, and maps failures to status codes. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int MAX_CALLS_PER_TEAM = 16;
    private static final int IDLE_TIMEOUT_SECONDS = 300;

    @FunctionalInterface
    interface RouteHandler {
        void handleCall(ApiCall call) throws IOException, InterruptedException;
    }

    @FunctionalInterface
    private interface TeamHandler {
        void handleCall(HttpCall http, String team) throws IOException, InterruptedException;
    }

    private final Address address;
    private final CredentialFiles credentialFiles;
    private final LeaderElection lease;
    private final HttpServer server;
    private final Router router;
    private final Map<String, Semaphore> jsonPermitsByTeam = new ConcurrentHashMap<>();
    // Separate, because a client polls the epoch during a transfer, and gives up if that is refused.
    private final Map<String, Semaphore> transferPermitsByTeam = new ConcurrentHashMap<>();

    /** The server presents the certificate of {@code credentials}, and asks for none. */
    public ApiServer(
            Vertx vertx,
            Credentials credentials,
            Address address,
            CredentialFiles credentialFiles,
            LeaderElection lease,
            NodeProber prober) {
        this.address = address;
        this.credentialFiles = credentialFiles;
        this.lease = lease;
        server = vertx.createHttpServer(
                SocketOptions.configureServer(vertx, new HttpServerOptions(), credentials, address)
                        .setClientAuth(ClientAuth.NONE)
                        .setHttp2ClearTextEnabled(false)
                        .setIdleTimeout(IDLE_TIMEOUT_SECONDS));
        server.connectionHandler(
                connection -> connection.exceptionHandler(failure -> LOG.debug("connection failed", failure)));
        router = Router.router(vertx);
        router.route().failureHandler(ApiServer::sendFailure);
        router.errorHandler(400, routing -> sendError(routing, 400, "the request's URI is malformed"));
        for (int status : List.of(404, 405)) {
            router.errorHandler(
                    status,
                    routing -> sendError(
                            routing,
                            status,
                            "no route for " + routing.request().method() + " "
                                    + routing.request().path()));
        }
        WebPage.addRoutes(router, credentialFiles.lab().config().listApiUrls());
        // With permits of its own, because in an outage the team's other requests may all wait for the registry.
        addTeamRoute(
                HttpMethod.GET, "/nodes", new ConcurrentHashMap<>(), (http, _) -> http.sendJson(prober.surveyNodes()));
        ApiRoutes.addRoutes(this, credentialFiles.lab().config().limits());
    }

    public void start() {
        try {
            VertxRuntime.awaitResult(server.requestHandler(router).listen());
        } catch (UncheckedIOException e) {
            throw new UncheckedIOException(new IOException("cannot listen on " + address + ": " + e.getMessage(), e));
        }
    }

    @Override
    public void close() {
        VertxRuntime.awaitResult(server.close());
    }

    void addJsonRoute(HttpMethod method, String path, Function<ApiCall, Object> handler) {
        addRoute(method, path, jsonPermitsByTeam, call -> call.http().sendJson(handler.apply(call)));
    }

    /** Adds a route that reads or writes archives, and so can take minutes. */
    void addTransferRoute(HttpMethod method, String path, RouteHandler handler) {
        addRoute(method, path, transferPermitsByTeam, handler);
    }

    private void addRoute(HttpMethod method, String path, Map<String, Semaphore> permitsByTeam, RouteHandler handler) {
        addTeamRoute(method, path, permitsByTeam, (http, team) -> {
            ApiCall call = new ApiCall(http, team, lease.findActiveLab().orElseThrow(this::createStandbyRefusal));
            Optional<String> problem = call.lab().getRollbackDetector().findProblem();
            if (problem.isPresent() && !ApiRoutes.PATHS_DURING_ROLLBACK.contains(path)) {
                // Not 503, because no retry succeeds before the operator acts.
                throw new HttpStatusException(500, problem.get());
            }
            handler.handleCall(call);
        });
    }

    /** Adds a route that a standby serves too. */
    private void addTeamRoute(
            HttpMethod method, String path, Map<String, Semaphore> permitsByTeam, TeamHandler handler) {
        router.route(method, "/api/v1" + path).handler(HttpCall.createHandler(http -> {
            String team = authenticateTeam(http);
            Semaphore permits = permitsByTeam.computeIfAbsent(team, _ -> new Semaphore(MAX_CALLS_PER_TEAM));
            if (!permits.tryAcquire()) {
                throw new HttpStatusException(
                        503, "team " + team + " has " + MAX_CALLS_PER_TEAM + " such requests in progress");
            }
            try {
                http.routing()
                        .response()
                        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                        .putHeader("X-Content-Type-Options", "nosniff");
                handler.handleCall(http, team);
            } finally {
                permits.release();
            }
        }));
    }

    static Optional<String> readToken(HttpCall http) {
        return Optional.ofNullable(http.routing().request().getHeader(HttpHeaders.AUTHORIZATION))
                .filter(header -> header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length()))
                .map(header -> header.substring(BEARER_PREFIX.length()));
    }

    private String authenticateTeam(HttpCall http) throws IOException {
        Optional<String> token = readToken(http);
        Optional<String> team = token.isPresent() ? credentialFiles.findTeam(token.get()) : Optional.empty();
        return team.orElseThrow(() -> new HttpStatusException(401, "bearer token is missing or incorrect"));
    }

    private HttpStatusException createStandbyRefusal() {
        String detail = credentialFiles.lab().config().coordinators().stream()
                .filter(node -> lease.isRegistryReachable() && node.name().equals(lease.getHolder()))
                .map(node -> "the lease is held by " + node.name() + " at " + node.apiAddress())
                .findFirst()
                .orElse("it is waiting for the registry");
        return new HttpStatusException(503, "this coordinator is not active; " + detail);
    }

    private static void sendFailure(RoutingContext routing) {
        Throwable failure = routing.failure();
        switch (failure) {
            case null -> routing.next();
            case Throwable _ when routing.response().closed() -> LOG.debug("the client closed the connection", failure);
            case HttpStatusException refusal -> sendError(routing, refusal.getStatus(), failure.getMessage());
            case InvalidInputException _ -> sendError(routing, 422, failure.getMessage());
            case RegistryUnavailableException _,
                    RegistryRefusedException _,
                    IOException _,
                    UncheckedIOException _,
                    FileSystemException _ -> {
                LOG.warn("Request to {} failed: {}", routing.request().path(), failure.toString());
                sendError(routing, 503, failure.getMessage());
            }
            case Throwable _ when routing.statusCode() == 400 -> routing.next();
            default -> {
                LOG.error("Request to {} failed", routing.request().path(), failure);
                sendError(routing, 500, "internal error; the coordinator's log has the cause");
            }
        }
    }

    private static void sendError(RoutingContext routing, int status, @Nullable String message) {
        if (routing.response().headWritten()) {
            // A partial download must not look complete.
            routing.request().connection().close();
        } else {
            routing.response()
                    .setStatusCode(status)
                    .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                    .end(Buffer.buffer(Json.encode(new ApiError(String.valueOf(message)))));
        }
    }
}
