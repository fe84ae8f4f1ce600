package dev.effectcert.supervisor.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.Signal;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.transport.Network;
import dev.effectcert.transport.NetworkAlias;
import dev.effectcert.transport.VertxRuntime;
import io.netty.channel.ConnectTimeoutException;
import io.vertx.core.AsyncResult;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Blocking calls to one host, bounded in time and in response size. Thread-safe. */
public final class HostClient implements AutoCloseable {
    static final int MAX_RESPONSE_BYTES = 64 * 1024;
    private static final int MAX_QUOTED_BYTES = 200;
    private static final int MAX_CONNECTIONS = 64;

    private final Context eventLoop;
    private final @Nullable NetworkAlias alias;
    private final @Nullable SocketAddress server;
    private final Duration timeout;
    private final UnaryOperator<String> redactor;
    private final HttpClient client;
    // A health check that queued behind other requests would report a stall that the host did not have.
    private final HttpClient healthClient;

    public enum Health {
        HEALTHY,
        ERROR_STATUS,
        NOT_LISTENING,
        NO_RESPONSE
    }

    private record Response(int status, Buffer body, UnaryOperator<String> redactor) {
        boolean isSuccess() {
            return status / 100 == 2;
        }

        @Override
        public String toString() {
            Buffer text = Buffer.buffer(redactor.apply(body.toString()));
            return "status " + status + ", body '" + text.getString(0, Math.min(text.length(), MAX_QUOTED_BYTES)) + "'";
        }
    }

    public HostClient(Vertx vertx, int port, Duration timeout) {
        this(vertx, port, timeout, UnaryOperator.identity());
    }

    /** {@code redactor} applies to each quoted response body, because the quotation becomes evidence. */
    public HostClient(Vertx vertx, int port, Duration timeout, UnaryOperator<String> redactor) {
        this(vertx, null, port, timeout, redactor);
    }

    /** The host listens in {@code network} or, if that is null, in the machine's. */
    public HostClient(
            Vertx vertx, @Nullable Network network, int port, Duration timeout, UnaryOperator<String> redactor) {
        alias = network == null ? null : new NetworkAlias(network);
        server = alias == null ? null : alias.getAddress(port);
        this.redactor = redactor;
        this.timeout = timeout;
        eventLoop = vertx.getOrCreateContext();
        client = createClient(vertx, port);
        healthClient = createClient(vertx, port);
    }

    public void startWorkflow(Workflow workflow) throws HostCallException {
        callHost(client, Routes.WORKFLOWS, Buffer.buffer(Json.encode(workflow)));
    }

    public void sendDispatch(Dispatch dispatch) throws HostCallException {
        callHost(client, Routes.DISPATCHES, Buffer.buffer(Json.encode(dispatch)));
    }

    public void sendSignal(Signal signal) throws HostCallException {
        callHost(client, Routes.SIGNALS, Buffer.buffer(Json.encode(signal)));
    }

    public void createSchedule(RecurringSchedule schedule) throws HostCallException {
        callHost(client, Routes.SCHEDULES, Buffer.buffer(Json.encode(schedule)));
    }

    public void deleteSchedule(String scheduleId) throws HostCallException {
        callHost(client, HttpMethod.DELETE, Routes.SCHEDULES + "/" + scheduleId, null);
    }

    /** Returns the status of a workflow of {@code stepCount} steps. Unknown fields are ignored. */
    public WorkflowStatus getStatus(String workflowId, int stepCount) throws HostCallException {
        Response response = callHost(client, Routes.WORKFLOWS + "/" + workflowId, null);
        JsonNode status;
        try {
            status = Json.MAPPER.readTree(response.body().getBytes());
        } catch (IOException e) {
            throw new HostCallException("the workflow status is not JSON: " + response);
        }
        if (!status.path("completed").isBoolean()) {
            throw new HostCallException("the workflow status has no boolean 'completed': " + response);
        }
        JsonNode abandoned = status.path("abandonedSteps");
        boolean listsSteps = abandoned.isArray()
                && abandoned
                        .valueStream()
                        .allMatch(step -> step.isInt() && step.intValue() >= 0 && step.intValue() < stepCount);
        if (status.hasNonNull("abandonedSteps") && !listsSteps) {
            throw new HostCallException(
                    "'abandonedSteps' is not an array of step indexes below " + stepCount + ": " + response);
        }
        return new WorkflowStatus(
                status.path("completed").booleanValue(),
                abandoned.valueStream().map(JsonNode::intValue).distinct().toList());
    }

    public Health checkHealth() {
        return classifyHealth(awaitResponse(healthClient, HttpMethod.GET, Routes.HEALTH, null, timeout));
    }

    /** Does not block. {@code listener} usually runs on an event loop. */
    public void startHealthCheck(Consumer<Health> listener) {
        startRequest(healthClient, HttpMethod.GET, Routes.HEALTH, null, timeout)
                .onComplete(result -> listener.accept(classifyHealth(result)));
    }

    private static Health classifyHealth(AsyncResult<Response> result) {
        if (result.failed()) {
            return result.cause() instanceof ConnectException && !(result.cause() instanceof ConnectTimeoutException)
                    ? Health.NOT_LISTENING
                    : Health.NO_RESPONSE;
        }
        return result.result().isSuccess() ? Health.HEALTHY : Health.ERROR_STATUS;
    }

    @Override
    public void close() {
        VertxRuntime.awaitResult(Future.join(client.close(), healthClient.close()));
        if (alias != null) {
            alias.close();
        }
    }

    private static HttpClient createClient(Vertx vertx, int port) {
        return vertx.httpClientBuilder()
                .with(new HttpClientOptions().setDefaultHost("127.0.0.1").setDefaultPort(port))
                .with(new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS))
                // A crashed host resets its idle connections, which is no error.
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
    }

    /** Sends POST with {@code body}, or GET without one, and requires a 2xx status. */
    private Response callHost(HttpClient pool, String path, @Nullable Buffer body) throws HostCallException {
        return callHost(pool, body == null ? HttpMethod.GET : HttpMethod.POST, path, body);
    }

    private Response callHost(HttpClient pool, HttpMethod method, String path, @Nullable Buffer body)
            throws HostCallException {
        Future<Response> result = awaitResponse(pool, method, path, body, timeout);
        if (result.failed()) {
            throw new HostCallException(
                    method + " " + path + ": " + result.cause().getMessage());
        }
        Response response = result.result();
        if (!response.isSuccess()) {
            throw new HostCallException(method + " " + path + ": " + response, response.status());
        }
        return response;
    }

    private Future<Response> awaitResponse(
            HttpClient pool, HttpMethod method, String path, @Nullable Buffer body, Duration responseTimeout) {
        Future<Response> result = startRequest(pool, method, path, body, responseTimeout);
        VertxRuntime.awaitResult(result.otherwiseEmpty());
        return result;
    }

    private Future<Response> startRequest(
            HttpClient pool, HttpMethod method, String path, @Nullable Buffer body, Duration responseTimeout) {
        RequestOptions options = new RequestOptions()
                .setServer(server)
                .setMethod(method)
                .setURI(path)
                .setConnectTimeout(responseTimeout.toMillis());
        Promise<Response> result = Promise.promise();
        eventLoop.runOnContext(_ -> {
            long timerId = eventLoop
                    .owner()
                    .setTimer(
                            responseTimeout.toMillis(),
                            _ -> result.tryFail("no response within " + responseTimeout.toMillis() + " ms"));
            result.future().onComplete(_ -> eventLoop.owner().cancelTimer(timerId));
            pool.request(options).onComplete(request -> sendRequest(request, body, result), result::tryFail);
        });
        return result.future();
    }

    private void sendRequest(HttpClientRequest request, @Nullable Buffer body, Promise<Response> result) {
        request.exceptionHandler(result::tryFail);
        result.future().onFailure(_ -> request.connection().close());
        if (!result.future().failed()) {
            Future<HttpClientResponse> response = body == null
                    ? request.send()
                    : request.putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                            .send(body);
            response.onComplete(head -> readBody(head, result), result::tryFail);
        }
    }

    private void readBody(HttpClientResponse response, Promise<Response> result) {
        Buffer body = Buffer.buffer();
        response.exceptionHandler(result::tryFail);
        response.endHandler(_ -> result.tryComplete(new Response(response.statusCode(), body, redactor)));
        response.handler(chunk -> {
            if (body.length() + chunk.length() > MAX_RESPONSE_BYTES) {
                result.tryFail("the response body exceeds " + MAX_RESPONSE_BYTES + " bytes");
            } else {
                body.appendBuffer(chunk);
            }
        });
    }
}
