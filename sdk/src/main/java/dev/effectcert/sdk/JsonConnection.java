package dev.effectcert.sdk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.io.CloseMode;

/**
 * One blocking HTTP/1.1 keep-alive connection that never retries by itself. One thread uses it at a time, and closes it
 * after any exception.
 */
public final class JsonConnection implements AutoCloseable {
    /** The buffers of a connection without unanswered requests take this much, even if its peer reads nothing. */
    private static final int MAX_BUFFERED_BYTES = 32 * 1024;

    private final DefaultBHttpClientConnection connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
    private final Socket socket;
    private final OutputStream output;
    private final String authority;

    public record Response(int statusCode, String body) {
        public boolean isSuccessful() {
            return statusCode / 100 == 2;
        }
    }

    /** Connects the new {@code socket} to {@code address} and takes ownership of it. */
    public JsonConnection(Socket socket, InetSocketAddress address, Duration connectTimeout) throws IOException {
        this.socket = socket;
        authority = address.getHostString() + ":" + address.getPort();
        try {
            socket.connect(address, toSocketTimeoutMs(connectTimeout));
            socket.setTcpNoDelay(true);
            connection.bind(socket);
            output = new BufferedOutputStream(socket.getOutputStream());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Posts {@code body}. A zero {@code timeout} means none. */
    public Response postJson(String path, Map<String, String> headers, byte[] body, Duration timeout)
            throws IOException {
        sendRequests(path, headers, List.of(body), timeout);
        return receiveResponse(timeout);
    }

    /** Pipelines one POST for each of {@code bodies}. A zero {@code timeout} means none. */
    void sendRequests(String path, Map<String, String> headers, List<byte[]> bodies, Duration timeout)
            throws IOException {
        if (timeout.isZero() || bodies.stream().mapToInt(body -> body.length).sum() <= MAX_BUFFERED_BYTES) {
            writeRequests(path, headers, bodies);
            return;
        }
        // A socket's timeout applies only to reads, and only closing it ends a write.
        CompletableFuture<Void> write = new CompletableFuture<>();
        var _ = write.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).exceptionally(_ -> {
            connection.close(CloseMode.IMMEDIATE);
            return null;
        });
        try {
            writeRequests(path, headers, bodies);
        } finally {
            write.complete(null);
        }
    }

    /** Bypasses HttpCore, which flushes after every request. */
    private void writeRequests(String path, Map<String, String> headers, List<byte[]> bodies) throws IOException {
        StringBuilder head = new StringBuilder("POST " + path + " HTTP/1.1\r\nHost: " + authority + "\r\n");
        headers.forEach(
                (name, value) -> head.append(name).append(": ").append(value).append("\r\n"));
        head.append("Content-Type: application/json\r\nContent-Length: ");
        byte[] commonHead = head.toString().getBytes(StandardCharsets.ISO_8859_1);
        for (byte[] json : bodies) {
            output.write(commonHead);
            output.write((json.length + "\r\n\r\n").getBytes(StandardCharsets.ISO_8859_1));
            output.write(json);
        }
        output.flush();
    }

    /** Returns the response to the oldest unanswered request. */
    Response receiveResponse(Duration timeout) throws IOException {
        socket.setSoTimeout(toSocketTimeoutMs(timeout));
        try {
            ClassicHttpResponse response = connection.receiveResponseHeader();
            if (!MessageSupport.canResponseHaveBody(response)) {
                return new Response(response.getCode(), "");
            }
            connection.receiveResponseEntity(response);
            return new Response(response.getCode(), EntityUtils.toString(response.getEntity(), StandardCharsets.UTF_8));
        } catch (HttpException e) {
            throw new IOException("invalid HTTP response from " + authority, e);
        }
    }

    @Override
    public void close() {
        // An immediate close would reset the connection and could discard a request that is still in transit.
        connection.close(CloseMode.GRACEFUL);
    }

    /** Rounds up, because a socket takes zero to mean no timeout. */
    private static int toSocketTimeoutMs(Duration timeout) {
        return Math.toIntExact(Math.ceilDiv(timeout.toNanos(), 1_000_000));
    }
}
