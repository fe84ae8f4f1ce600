package dev.effectcert.proxy;

import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;

/**
 * The routes through which other agents reach the services and hosts on this one. They require the lab's credentials,
 * and lead only to the local targets of a registered run. Thread-safe.
 */
public final class TunnelServer {
    /** Takes a run id, and answers after passing through every event loop that the run's tunnels use. */
    static final Endpoint<String, Empty> PROBE = new Endpoint<>("/tunnels/probe", String.class, Empty.class);

    /** Names the version of the frames, so that an agent of another release is refused. */
    private static final String PATH_PREFIX = "/tunnels/v4/";

    private final Map<String, RunProxy> proxiesByRunId = new ConcurrentHashMap<>();

    /** Adds the routes to {@code server}. */
    public TunnelServer(JsonServer server) {
        server.addRoute(PROBE, this::answerProbe);
        server.getRouter().connect(PATH_PREFIX + ":run").handler(this::acceptTrunk);
    }

    public void register(RunProxy proxy) {
        proxiesByRunId.put(proxy.getRunId(), proxy);
    }

    /** Refuses new trunks to the run. Open ones end when its proxy is closed. */
    public void unregister(String runId) {
        proxiesByRunId.remove(runId);
    }

    static String formatPath(String runId) {
        return PATH_PREFIX + runId;
    }

    static String formatTarget(LinkTarget target) {
        return switch (target) {
            case LinkTarget.Service service -> "services/" + service.name();
            case LinkTarget.Host(int host) -> "hosts/" + host;
        };
    }

    /** Names a link between two nodes that have network namespaces. */
    static String formatLink(String source, String target, int port) {
        return "links/" + source + "/" + target + "/" + port;
    }

    /** Returns where {@code target}, which another agent has formatted, leads if it runs behind {@code proxy}. */
    static Optional<LoopbackSockets.Destination> locateTarget(RunProxy proxy, String target) {
        List<String> parts = List.of(target.split("/", -1));
        return switch (parts.getFirst()) {
            case "services" -> proxy.findDestination(new LinkTarget.Service(parts.get(1)));
            case "hosts" -> proxy.findDestination(new LinkTarget.Host(Integer.parseInt(parts.get(1))));
            case "links" ->
                proxy.getNodeLinks().findDestination(parts.get(1), parts.get(2), Integer.parseInt(parts.get(3)));
            default -> Optional.empty();
        };
    }

    private Empty answerProbe(String runId) {
        try {
            getProxy(runId).awaitEventLoops();
            return Empty.INSTANCE;
        } catch (RejectedExecutionException _) {
            throw new HttpStatusException(404, "run " + runId + " has been released");
        }
    }

    private RunProxy getProxy(String runId) {
        RunProxy proxy = proxiesByRunId.get(runId);
        if (proxy == null) {
            throw new HttpStatusException(404, "run " + runId + " is not assigned to this agent");
        }
        return proxy;
    }

    private void acceptTrunk(RoutingContext call) {
        RunProxy proxy = getProxy(call.pathParam("run"));
        call.request()
                .toNetSocket()
                .onSuccess(socket -> proxy.acceptTrunk(socket.pause()))
                .onFailure(call::fail);
    }
}
