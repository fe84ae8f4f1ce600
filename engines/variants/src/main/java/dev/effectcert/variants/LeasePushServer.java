package dev.effectcert.variants;

import com.sun.net.httpserver.HttpServer;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.PushHost.Call;
import dev.effectcert.variants.PushHost.LeasedCall;
import dev.effectcert.variants.PushLeases.Poll;
import dev.effectcert.variants.PushLeases.Renewal;
import dev.effectcert.variants.PushStore.Creation;
import dev.effectcert.variants.PushStore.Entry;
import dev.effectcert.variants.PushStore.Lookup;
import dev.effectcert.variants.PushStore.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A stateless member of a pushing server. A host answers its call at once, and then renews the step's lease through another member. */
public final class LeasePushServer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private LeasePushServer() {}

    /** With the argument {@code requeues-orphans}, it pushes a step again as soon as the member that had pushed it is silent. */
    public static void main(String[] arguments) throws IOException {
        int memberIndex = Integer.parseInt(System.getenv(EnvironmentVariables.MEMBER_INDEX));
        HttpServer server = JsonHttp.createServer(
                System.getenv(EnvironmentVariables.IP), Integer.parseInt(System.getenv(EnvironmentVariables.PORT)));
        JsonHttp.addRoute(
                server,
                "/submit",
                Workflow.class,
                workflow -> callStore("/create", new Entry(workflow, 0, 0), Creation.class)
                        .isNew());
        JsonHttp.addRoute(
                server, "/status", String.class, workflowId -> callStore("/lookup", workflowId, Lookup.class));
        JsonHttp.addRoute(server, "/renew", Renewal.class, renewal -> callStore("/renew", renewal, Boolean.class));
        JsonHttp.addRoute(
                server, "/advance", Progress.class, progress -> callStore("/advance", progress, Boolean.class));
        server.start();
        PushCaller caller = new PushCaller();
        Poll poll = new Poll(memberIndex, List.of(arguments).contains("requeues-orphans"));
        while (true) {
            for (Call call : callStore("/grant", poll, Call[].class)) {
                // The lease of a call that fails expires.
                Thread.startVirtualThread(() -> {
                    var _ = caller.tryCall(PushHost.LEASED_CALL_PATH, new LeasedCall(call, memberIndex));
                });
            }
            Threads.sleep(POLL_INTERVAL);
        }
    }

    private static <T> T callStore(String path, Object request, Class<T> responseType) {
        return JsonHttp.callUntilAnswered(
                List.of("127.0.0.1:" + System.getenv(EnvironmentVariables.getServicePortName("store"))),
                path,
                request,
                responseType);
    }
}
