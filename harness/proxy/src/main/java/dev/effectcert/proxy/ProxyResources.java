package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.StallMonitor;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.transport.JsonClient;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * What a {@link RunProxy} owns, and shares with the proxies of its cells.
 *
 * @param runSockets the sockets of each of these proxies, which an eviction of the run closes
 */
record ProxyResources(
        ConnectionBudget.Account connections,
        List<LoopbackSockets> runSockets,
        Tunnels tunnels,
        EventLoopGroup eventLoops)
        implements AutoCloseable {
    private static final int MAX_EVENT_LOOPS = 8;

    static ProxyResources openResources(
            LinkSettings settings, String runId, JsonClient tunnelClient, Recorder recorder, ConnectionBudget budget) {
        List<LoopbackSockets> runSockets = new CopyOnWriteArrayList<>();
        ConnectionBudget.Account connections = budget.openAccount(settings.hostCount(), reason -> {
            recorder.recordEvent(new HarnessFailed(reason));
            runSockets.forEach(LoopbackSockets::startClosing);
        });
        Tunnels tunnels = new Tunnels(settings, runId, tunnelClient, recorder);
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOPS),
                new DefaultThreadFactory("link-proxy", true),
                NioIoHandler.newFactory());
        eventLoops.forEach(eventLoop ->
                new StallMonitor(settings.stallThreshold(), recorder::recordEvent).monitorEventLoop(eventLoop));
        return new ProxyResources(connections, runSockets, tunnels, eventLoops);
    }

    @Override
    public void close() {
        connections.close();
        var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
