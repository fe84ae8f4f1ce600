package dev.effectcert.proxy;

import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonServer;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/**
 * The routes through which other agents reach the services and hosts on this one. They require the lab's credentials,
 * and lead only to the local targets of a registered run. Thread-safe.
 */
public final class TunnelServer {
    /** Takes a run id, and answers after passing through every event loop that the run's tunnels use. */
    static final Endpoint<String, Empty> PROBE = new Endpoint<>("/tunnels/probe", String.class, Empty.class);

    static final int UNKNOWN_TARGET_STATUS = 422;

    /** Names the version of the frames, because an agent of harness 0.3.0 would take a ping for data. */
    private static final String PATH_PREFIX = "/tunnels/v2/";

    private final Map<String, LinkProxy> proxiesByRunId = new ConcurrentHashMap<>();

    /** Adds the routes to {@code server}. */
    public TunnelServer(JsonServer server) {
        server.addRoute(PROBE, this::answerProbe);
        server.getRouter()
                .connect(PATH_PREFIX + ":run/services/:name")
                .handler(call -> openTunnel(call, new LinkTarget.Service(call.pathParam("name"))));
        server.getRouter()
                .connectWithRegex(PATH_PREFIX + "(?<run>[^/]+)/hosts/(?<host>\\d{1,9})")
                .handler(call -> openTunnel(call, new LinkTarget.Host(Integer.parseInt(call.pathParam("host")))));
        server.getRouter()
                .connect(PATH_PREFIX + ":run/links/:source/:target/:port")
                .handler(this::openLinkTunnel);
    }

    public void register(LinkProxy proxy) {
        proxiesByRunId.put(proxy.getRunId(), proxy);
    }

    /** Refuses new tunnels to the run. Open ones end when its proxy is closed. */
    public void unregister(String runId) {
        proxiesByRunId.remove(runId);
    }

    static String formatPath(String runId, String target) {
        return PATH_PREFIX + runId + "/" + target;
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

    private Empty answerProbe(String runId) {
        try {
            getProxy(runId).awaitEventLoops();
            return Empty.INSTANCE;
        } catch (RejectedExecutionException _) {
            throw new HttpStatusException(404, "run " + runId + " has been released");
        }
    }

    private LinkProxy getProxy(String runId) {
        LinkProxy proxy = proxiesByRunId.get(runId);
        if (proxy == null) {
            throw new HttpStatusException(404, "run " + runId + " is not assigned to this agent");
        }
        return proxy;
    }

    private void openTunnel(RoutingContext call, LinkTarget target) {
        openTunnel(call, target.toString(), proxy -> proxy.findDestination(target));
    }

    private void openLinkTunnel(RoutingContext call) {
        String source = call.pathParam("source");
        String target = call.pathParam("target");
        int port = Integer.parseInt(call.pathParam("port"));
        openTunnel(call, "node at " + target, proxy -> proxy.getNodeLinks().findDestination(source, target, port));
    }

    private void openTunnel(
            RoutingContext call,
            String targetName,
            Function<LinkProxy, Optional<LoopbackSockets.Destination>> locator) {
        String runId = call.pathParam("run");
        LinkProxy proxy = getProxy(runId);
        LoopbackSockets.Destination destination = locator.apply(proxy)
                .orElseThrow(() -> new HttpStatusException(
                        UNKNOWN_TARGET_STATUS, "run " + runId + " has no " + targetName + " on this agent"));
        call.request()
                .toNetSocket()
                .onSuccess(socket -> proxy.acceptTunnel(socket, destination))
                .onFailure(call::fail);
    }
}
