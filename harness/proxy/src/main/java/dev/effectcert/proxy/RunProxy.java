package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.proxy.framing.Framer;
import dev.effectcert.transport.JsonClient;
import io.netty.channel.EventLoop;
import io.vertx.core.net.NetSocket;
import java.util.Optional;

/** The proxy of a run's main deployment. It owns the run's event loops, and accepts tunnels from other agents. Thread-safe. */
public final class RunProxy extends LinkProxy {
    private final ProxyResources resources;

    public RunProxy(
            LinkSettings settings, String runId, LinkRoutes routes, JsonClient tunnelClient, Recorder recorder) {
        this(settings, runId, routes, tunnelClient, recorder, ConnectionBudget.PROCESS);
    }

    RunProxy(
            LinkSettings settings,
            String runId,
            LinkRoutes routes,
            JsonClient tunnelClient,
            Recorder recorder,
            ConnectionBudget budget) {
        this(settings, routes, ProxyResources.openResources(settings, runId, tunnelClient, recorder, budget));
    }

    private RunProxy(LinkSettings settings, LinkRoutes routes, ProxyResources resources) {
        super(settings, routes, resources, resources.eventLoops());
        this.resources = resources;
    }

    /** Starts no thread: all hosts of the cell share one of this proxy's event loops, whose stalls this proxy records. */
    public CellProxy openCellProxy(int hostCount, LinkRoutes routes, Recorder recorder) {
        LinkSettings settings = getSettings();
        return new CellProxy(
                new LinkSettings(settings.manifest(), hostCount, settings.stallThreshold(), settings.outageTimeout()),
                routes,
                resources,
                resources.eventLoops().next(),
                recorder);
    }

    @Override
    public void close() {
        if (!resources.eventLoops().isShuttingDown()) {
            super.close();
            resources.close();
        }
    }

    @Override
    HostLinks createHostLinks(int host, EventLoop eventLoop) {
        return new HostLinks(eventLoop, getSettings(), getSockets(), null);
    }

    String getRunId() {
        return resources.tunnels().getRunId();
    }

    /** Returns where a tunnel to {@code target} leads, if that runs on this agent. */
    Optional<LoopbackSockets.Destination> findDestination(LinkTarget target) {
        return findRoute(target) instanceof Route.Local(int port)
                ? Optional.of(getSockets().locatePort(port))
                : Optional.empty();
    }

    /** Joins each tunnel on the paused {@code socket}, from another agent, to its local target. */
    void acceptTrunk(NetSocket socket) {
        EventLoop eventLoop = resources.eventLoops().next();
        resources
                .tunnels()
                .startTrunk(
                        socket,
                        eventLoop,
                        trunk -> trunk.acceptTunnels((target, client) -> {
                            Connection connection =
                                    new Connection(new Connection.Policy() {}, Framer.NONE, ConnectionObserver.NONE);
                            connection.attachClient(client);
                            // A target that has not started yet is refused on its own agent too.
                            TunnelServer.locateTarget(this, target)
                                    .ifPresentOrElse(
                                            destination ->
                                                    getSockets().connectTunnel(eventLoop, destination, connection),
                                            connection::refuseClient);
                        }));
    }

    /** Blocks until every event loop has run a task. */
    void awaitEventLoops() {
        resources.eventLoops().forEach(eventLoop -> {
            var _ = eventLoop.submit(() -> {}).syncUninterruptibly();
        });
    }
}
