package dev.effectcert.gateway;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Partition;
import dev.effectcert.protocol.Routes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request and its response. Confined to its {@link ConnectionLoop}, except for the methods of the interface. */
final class Exchange implements PendingResponse {
    private static final int MAX_PROBLEM_BYTES = 512;
    private static final Pattern AUTHORITY_OR_QUERY = Pattern.compile("^http://[^/]*|\\?.*");

    private final Connection connection;
    private final ConnectionLoop loop;
    private final @Nullable Principal principal;
    private final HttpMethod method;
    private final String path;
    private boolean keepAlive;
    private boolean isDecided;
    private @Nullable ByteBuf response;
    private @Nullable PendingAttempt attempt;

    Exchange(Connection connection, ConnectionLoop loop, @Nullable Principal principal, HttpRequest request) {
        this.connection = connection;
        this.loop = loop;
        this.principal = principal;
        method = request.method();
        path = request.uri().equals(Routes.EFFECTS)
                ? Routes.EFFECTS
                : AUTHORITY_OR_QUERY.matcher(request.uri()).replaceAll("");
        keepAlive = HttpUtil.isKeepAlive(request);
    }

    ConnectionLoop getLoop() {
        return loop;
    }

    @Nullable
    Sender getSender() {
        return principal == null ? null : principal.sender();
    }

    @Nullable
    Principal getPrincipal() {
        return principal;
    }

    /** Attributes {@code event} to the sender's deployment, or to the main one if the sender is unknown. */
    Event wrapEvent(Event event) {
        return principal == null ? event : principal.tenant().wrapEvent(event);
    }

    HttpMethod getMethod() {
        return method;
    }

    String getPath() {
        return path;
    }

    boolean isKeepAlive() {
        return keepAlive;
    }

    void disableKeepAlive() {
        keepAlive = false;
    }

    void setAttempt(PendingAttempt attempt) {
        this.attempt = attempt;
    }

    boolean isAnswered() {
        return response != null;
    }

    ByteBuf getResponse() {
        return Objects.requireNonNull(response);
    }

    @Override
    public boolean isConnectionOpen() {
        return connection.isOpen();
    }

    @Override
    public void sendResponse() {
        answerOnce(() -> {
            if (attempt == null) {
                sendNoContent();
            } else {
                attempt.runWhenConnected(Partition.Direction.TO_HOST, this::sendNoContent);
            }
        });
    }

    @Override
    public void failBody() {
        answerOnce(() ->
                sendError(HttpResponseStatus.CONFLICT, "the step's body must fail, and the engine must retry it"));
    }

    @Override
    public void closeConnection() {
        closeWithoutResponse(AckOutcome.WITHHELD);
    }

    @Override
    public void dropAck() {
        closeWithoutResponse(AckOutcome.DROPPED);
    }

    private void closeWithoutResponse(AckOutcome outcome) {
        answerOnce(() -> {
            if (attempt != null) {
                attempt.recordMissingAck(outcome);
            }
            connection.closeOutput();
            setResponse(Unpooled.EMPTY_BUFFER);
        });
    }

    @Override
    public void refuseRequest(String problem) {
        answerOnce(() -> recordRefusal(HttpResponseStatus.BAD_REQUEST, path, problem, ""));
    }

    /** Records an invalid request, and answers once the record is stored. */
    void recordRefusal(HttpResponseStatus status, String recordedPath, String problem, String bodyPrefix) {
        // A parser's message quotes its input, so it may be long or hold an unpaired surrogate.
        byte[] bytes = problem.getBytes(StandardCharsets.UTF_8);
        String message = new String(bytes, 0, Math.min(bytes.length, MAX_PROBLEM_BYTES), StandardCharsets.UTF_8);
        Event event = wrapEvent(new InvalidRequest(getSender(), recordedPath, message, bodyPrefix));
        loop.recordRequest(event, () -> sendError(status, message), this::sendGone);
    }

    void sendGone() {
        sendError(HttpResponseStatus.GONE, "the run is sealed");
    }

    void sendError(HttpResponseStatus status, String problem) {
        setResponse(Responses.encodeError(status, problem, keepAlive));
    }

    void finishResponse(boolean isDelivered) {
        if (attempt == null) {
            return;
        }
        if (isDelivered) {
            attempt.finishAck();
        } else {
            attempt.recordMissingAck(AckOutcome.CONNECTION_CLOSED);
        }
    }

    private void answerOnce(Runnable answer) {
        if (!loop.getEventLoop().inEventLoop()) {
            loop.submitTask(() -> answerOnce(answer));
        } else if (!isDecided) {
            isDecided = true;
            answer.run();
        }
    }

    private void sendNoContent() {
        setResponse(Responses.encodeNoContent(keepAlive));
    }

    private void setResponse(ByteBuf bytes) {
        response = bytes;
        connection.writeResponses();
    }
}
