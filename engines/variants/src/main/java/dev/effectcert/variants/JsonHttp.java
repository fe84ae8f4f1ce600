package dev.effectcert.variants;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.Json;
import dev.effectcert.sdk.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** JSON over HTTP/1.1, between the processes of the pushing engine. */
final class JsonHttp {
    static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final int ACCEPT_BACKLOG = 1024;

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
        System.setProperty("http.maxConnections", "64");
    }

    private JsonHttp() {}

    /** Creates a server at {@code ip} that handles each request on a thread of its own. */
    static HttpServer createServer(String ip, int port) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(ip), port), ACCEPT_BACKLOG);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        return server;
    }

    static <T> void addRoute(HttpServer server, String path, Class<T> requestType, Function<T, Object> handler) {
        server.createContext(path, exchange -> {
            try (exchange) {
                byte[] body = Json.encode(
                        handler.apply(Json.decode(exchange.getRequestBody().readAllBytes(), requestType)));
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    /** Sends {@code request} to {@code address}, which is {@code IP:PORT}. A {@code readTimeout} of zero is infinite. */
    static HttpURLConnection sendRequest(String address, String path, Object request, Duration readTimeout)
            throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create("http://" + address + path).toURL().openConnection();
        connection.setReadTimeout(Math.toIntExact(readTimeout.toMillis()));
        connection.setDoOutput(true);
        byte[] body = Json.encode(request);
        // In this mode the JDK does not repeat a failed request by itself.
        connection.setFixedLengthStreamingMode(body.length);
        try (OutputStream output = connection.getOutputStream()) {
            output.write(body);
        }
        return connection;
    }

    /** Repeats the idempotent {@code request} until it succeeds, on each of {@code addresses} in turn. */
    static <T> T callUntilAnswered(List<String> addresses, String path, Object request, Class<T> responseType) {
        for (int attempt = 0; ; attempt++) {
            try (InputStream input = sendRequest(
                            addresses.get(attempt % addresses.size()), path, request, Duration.ZERO)
                    .getInputStream()) {
                return Json.MAPPER.readValue(input.readAllBytes(), responseType);
            } catch (IOException _) {
                Threads.sleep(RETRY_DELAY);
            }
        }
    }
}
