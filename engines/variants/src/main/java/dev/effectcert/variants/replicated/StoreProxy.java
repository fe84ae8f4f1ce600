package dev.effectcert.variants.replicated;

import dev.effectcert.protocol.EnvironmentVariables;
import java.io.IOException;
import java.util.Objects;

/** A service that forwards the hosts' connections to the serving member of the {@link ReplicatedStore}, as HAProxy would. */
public final class StoreProxy {
    static final String SERVICE_NAME = "proxy";

    private StoreProxy() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        FailoverRelay.servePort(Integer.parseInt(Objects.requireNonNull(System.getenv(EnvironmentVariables.PORT))));
        Thread.currentThread().join();
    }
}
