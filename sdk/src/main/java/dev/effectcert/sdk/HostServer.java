package dev.effectcert.sdk;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.WorkflowStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HeaderElements;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.apache.hc.core5.io.Closer;
import org.jspecify.annotations.Nullable;

/** Serves a host's HTTP endpoints, with a virtual thread for each connection. The host is healthy as soon as it listens, so start this last. */
public final class HostServer implements AutoCloseable {
    private static final int ACCEPT_BACKLOG = 1024;
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
    private static final String STATUS_PREFIX = Routes.WORKFLOWS + "/";
    private static final String SCHEDULE_PREFIX = Routes.SCHEDULES + "/";

    private final ServerSocket listener;
    private final EngineHost host;
    private final ExecutorService connectionThreads = Executors.newVirtualThreadPerTaskExecutor();

    private HostServer(ServerSocket listener, EngineHost host) {
        this.listener = listener;
        this.host = host;
    }

    /** The JVM keeps running until the server is closed. */
    public static HostServer start(HostEnvironment environment, EngineHost host) throws IOException {
        InetSocketAddress address = environment.getListenAddress();
        HostServer server =
                new HostServer(new ServerSocket(address.getPort(), ACCEPT_BACKLOG, address.getAddress()), host);
        Thread.ofPlatform().name("acceptor").daemon(false).start(server::acceptConnections);
        return server;
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    @Override
    public void close() {
        Closer.closeQuietly(listener);
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                connectionThreads.execute(() -> serveConnection(socket));
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    logError("accept failed", e);
                    Threads.sleep(ACCEPT_RETRY_DELAY);
                }
            }
        }
        connectionThreads.shutdownNow();
    }

    private void serveConnection(Socket socket) {
        try (socket;
                DefaultBHttpServerConnection connection =
                        new DefaultBHttpServerConnection("http", Http1Config.DEFAULT)) {
            socket.setTcpNoDelay(true);
            connection.bind(socket);
            boolean keepAlive = true;
            for (ClassicHttpRequest request; keepAlive && (request = connection.receiveRequestHeader()) != null; ) {
                connection.receiveRequestEntity(request);
                ClassicHttpResponse response = handleRequest(request);
                connection.sendResponseHeader(response);
                if (response.getEntity() != null) {
                    connection.sendResponseEntity(response);
                }
                connection.flush();
                keepAlive = !HeaderElements.CLOSE.equalsIgnoreCase(getConnectionHeader(request));
            }
        } catch (IOException | HttpException _) {
            // The connection is closed, so the client sees the failure.
        }
    }

    private static @Nullable String getConnectionHeader(ClassicHttpRequest request) {
        Header header = request.getFirstHeader(HttpHeaders.CONNECTION);
        return header == null ? null : header.getValue();
    }

    private ClassicHttpResponse handleRequest(ClassicHttpRequest request) throws IOException {
        byte[] body = request.getEntity() == null
                ? new byte[0]
                : request.getEntity().getContent().readAllBytes();
        try {
            return routeRequest(request.getMethod(), request.getPath(), body);
        } catch (JsonProcessingException e) {
            return createErrorResponse(400, e.getOriginalMessage());
        } catch (Exception | LinkageError | AssertionError e) {
            // Other JVM languages throw checked exceptions without declaring them, and a missing driver is a
            // LinkageError.
            logError(request.getPath() + " failed", e);
            return createErrorResponse(500, e.toString());
        }
    }

    private ClassicHttpResponse routeRequest(String method, String path, byte[] body) throws IOException {
        String route = method + " " + removeId(path);
        return switch (route) {
            case "GET " + Routes.HEALTH -> {
                host.checkHealth();
                yield createEmptyResponse(200);
            }
            case "GET " + STATUS_PREFIX -> createStatusResponse(path.substring(STATUS_PREFIX.length()));
            case "POST " + Routes.WORKFLOWS -> {
                host.startWorkflow(ContractJson.decodeWorkflow(body));
                yield new BasicClassicHttpResponse(204);
            }
            case "POST " + Routes.DISPATCHES -> {
                Dispatch dispatch = ContractJson.decodeDispatch(body);
                Thread.startVirtualThread(() -> host.dispatchStep(dispatch));
                yield createEmptyResponse(202);
            }
            case "POST " + Routes.SIGNALS -> {
                host.signalWorkflow(ContractJson.decodeSignal(body));
                yield new BasicClassicHttpResponse(204);
            }
            case "POST " + Routes.SCHEDULES -> {
                host.createSchedule(ContractJson.decodeSchedule(body));
                yield new BasicClassicHttpResponse(204);
            }
            case "DELETE " + SCHEDULE_PREFIX -> {
                host.deleteSchedule(path.substring(SCHEDULE_PREFIX.length()));
                yield new BasicClassicHttpResponse(204);
            }
            default -> createErrorResponse(404, "no route for " + route);
        };
    }

    private static String removeId(String path) {
        if (path.startsWith(STATUS_PREFIX)) {
            return STATUS_PREFIX;
        }
        return path.startsWith(SCHEDULE_PREFIX) ? SCHEDULE_PREFIX : path;
    }

    private ClassicHttpResponse createStatusResponse(String workflowId) {
        Optional<WorkflowStatus> status = host.getWorkflowStatus(workflowId);
        return status.isPresent()
                ? createJsonResponse(200, ContractJson.encodeStatus(status.get()))
                : createErrorResponse(404, "unknown workflowId " + workflowId);
    }

    private static ClassicHttpResponse createEmptyResponse(int statusCode) {
        ClassicHttpResponse response = new BasicClassicHttpResponse(statusCode);
        response.addHeader(HttpHeaders.CONTENT_LENGTH, "0");
        return response;
    }

    private static ClassicHttpResponse createErrorResponse(int statusCode, String message) {
        return createJsonResponse(statusCode, ContractJson.encodeFields(Map.of("error", message)));
    }

    private static ClassicHttpResponse createJsonResponse(int statusCode, byte[] json) {
        ClassicHttpResponse response = new BasicClassicHttpResponse(statusCode);
        response.addHeader(HttpHeaders.CONTENT_TYPE, "application/json");
        response.addHeader(HttpHeaders.CONTENT_LENGTH, json.length);
        response.setEntity(new ByteArrayEntity(json, null));
        return response;
    }

    private static void logError(String message, Throwable cause) {
        System.getLogger(HostServer.class.getName()).log(System.Logger.Level.ERROR, message, cause);
    }
}
