package dev.effectcert.variants;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.variants.PushHost.Call;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls the hosts of the pushing engine in turn. A call that has been silent for {@link #CALL_TIMEOUT} has failed. */
final class PushCaller {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final List<String> hostIps =
            List.of(System.getenv(EnvironmentVariables.HOST_IPS).split(","));
    private final AtomicInteger callCount = new AtomicInteger();

    /** Returns whether the next host has run the step. */
    boolean tryCall(Call call) {
        return tryCall(PushHost.CALL_PATH, call);
    }

    /** Returns whether the next host has answered {@code call} with {@link PushHost#SUCCESS}. */
    boolean tryCall(String path, Object call) {
        String address =
                hostIps.get(Math.floorMod(callCount.incrementAndGet(), hostIps.size())) + ":" + PushHost.CALL_PORT;
        HttpURLConnection connection = null;
        try {
            connection = JsonHttp.sendRequest(address, path, call, CALL_TIMEOUT);
            return new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                    .endsWith(PushHost.SUCCESS);
        } catch (IOException _) {
            if (connection != null) {
                connection.disconnect();
            }
            return false;
        }
    }
}
