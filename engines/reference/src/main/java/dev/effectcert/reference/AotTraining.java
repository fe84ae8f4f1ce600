package dev.effectcert.reference;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Routes;
import dev.effectcert.reference.host.Heartbeats;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.store.StorePolicy;
import dev.effectcert.reference.store.StoreServer;
import dev.effectcert.sdk.HostEnvironment;
import dev.effectcert.sdk.HostServer;
import dev.effectcert.sdk.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.rocksdb.RocksDBException;

/**
 * Takes a host and a store through what most experiments do, so that the build can record it in an AOT cache. Each JVM loads every
 * class of that cache, so this uses no library that they do not need.
 */
public final class AotTraining {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    /** After its timer, a poll finds it and a second claim recovers its first step. */
    private static final String TIMER_WORKFLOW = """
            {"workflowId": "timer", "awaitsDispatch": false, "steps": [
              {"stepToken": "first", "payload": "", "dependsOn": [], "gated": true},
              {"stepToken": "second", "payload": "", "dependsOn": [0], "gated": false, "delayMs": 1},
              {"stepToken": "left", "payload": "", "dependsOn": [1], "gated": false},
              {"stepToken": "right", "payload": "", "dependsOn": [1], "gated": false}]}""";

    private static final String RACED_WORKFLOW = """
            {"workflowId": "raced", "awaitsDispatch": true, "steps": [
              {"stepToken": "only", "payload": "", "dependsOn": [], "gated": false}]}""";

    /** Starts the host that is trained. */
    public interface HostStarter {
        HostServer startHost(HostEnvironment environment) throws IOException;
    }

    private AotTraining() {}

    /** The only argument is the store's data directory, which must not hold the workflows of an earlier training. */
    public static void main(String[] arguments) throws IOException, RocksDBException {
        runTraining(arguments[0], ReferenceHost::startHost);
    }

    public static void runTraining(String directory, HostStarter starter) throws IOException, RocksDBException {
        HttpServer gateway =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getRequestBody().readAllBytes();
                    if (exchange.getRequestURI().getPath().equals(Routes.GATE_ENTRIES)) {
                        Threads.sleep(Heartbeats.INTERVAL);
                    }
                    exchange.sendResponseHeaders(204, -1);
                });
        gateway.start();
        Map<String, String> variables = new HashMap<>(System.getenv());
        variables.put(EnvironmentVariables.PORT, "0");
        variables.put(EnvironmentVariables.DATA_DIRECTORY, directory);
        variables.put(EnvironmentVariables.LOG_DIRECTORY, directory);
        variables.put(EnvironmentVariables.HOST_ID, "0");
        variables.put(EnvironmentVariables.INCARNATION, "1");
        variables.put(
                EnvironmentVariables.GATEWAY_URL,
                "http://127.0.0.1:" + gateway.getAddress().getPort());
        variables.put(EnvironmentVariables.GATEWAY_TOKEN, "training");
        try (StoreServer store = StoreServer.startService(new HostEnvironment(variables), new StorePolicy())) {
            String storePort = String.valueOf(store.getPort());
            variables.put(EnvironmentVariables.getServicePortName(HostContext.STORE_SERVICE), storePort);
            variables.put(EnvironmentVariables.getClaimPortName(HostContext.STORE_SERVICE), storePort);
            try (HostServer host = starter.startHost(new HostEnvironment(variables))) {
                runWorkflows(host.getAddress());
            }
        } finally {
            gateway.stop(0);
        }
    }

    private static void runWorkflows(InetSocketAddress host) throws IOException {
        sendRequest(host, "GET " + Routes.HEALTH, "");
        sendRequest(host, "POST " + Routes.WORKFLOWS, RACED_WORKFLOW);
        for (int racer = 0; racer < 2; racer++) {
            sendRequest(
                    host,
                    "POST " + Routes.DISPATCHES,
                    "{\"dispatchId\": \"" + racer + "\", \"workflow\": " + RACED_WORKFLOW + "}");
        }
        awaitCompletion(host, "raced");
        sendRequest(host, "POST " + Routes.WORKFLOWS, TIMER_WORKFLOW);
        awaitCompletion(host, "timer");
    }

    private static void awaitCompletion(InetSocketAddress host, String workflowId) throws IOException {
        long startNs = System.nanoTime();
        while (!sendRequest(host, "GET " + Routes.WORKFLOWS + "/" + workflowId, "")
                .contains("\"completed\":true")) {
            if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
                throw new IllegalStateException("the training workflow " + workflowId + " did not complete");
            }
            Threads.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the whole response. {@code body} is ASCII. */
    private static String sendRequest(InetSocketAddress host, String methodAndPath, String body) throws IOException {
        try (Socket socket = new Socket(host.getAddress(), host.getPort())) {
            socket.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
            String head = methodAndPath + " HTTP/1.1\r\nConnection: close\r\nContent-Length: " + body.length();
            socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }
}
