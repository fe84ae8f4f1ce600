package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and monitors the tunnels of one run between this agent and others. Each event loop has one {@link Trunk} to each agent
 * that it dials, so the number of connections between two agents does not depend on the engine. Thread-safe.
 */
final class Tunnels {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnels.class);
    /** A new attempt restarts TCP's backoff, so that a trunk opens soon after a long outage. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final LinkSettings settings;
    private final String runId;
    private final JsonClient client;
    private final Recorder recorder;
    private final Set<Address> monitoredAgents = ConcurrentHashMap.newKeySet();
    private final Map<DialerKey, Dialer> dialers = new ConcurrentHashMap<>();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private @Nullable Stall lastStall;

    private record Stall(long startNs, long endNs) {}

    private record DialerKey(EventLoop eventLoop, Address address) {}

    private record PendingTunnel(String target, Connection connection) {}

    Tunnels(LinkSettings settings, String runId, JsonClient client, Recorder recorder) {
        this.settings = settings;
        this.runId = runId;
        this.client = client;
        this.recorder = recorder;
    }

    String getRunId() {
        return runId;
    }

    /** Probes the agent at {@code address} until {@code eventLoops} shut down. Idempotent. */
    void monitorAgent(Address address, EventLoopGroup eventLoops) {
        if (monitoredAgents.add(address)) {
            TunnelMonitor monitor = new TunnelMonitor(
                    settings.stallThreshold(),
                    () -> client.callEndpointAsync(address, TunnelServer.PROBE, runId, ATTEMPT_TIMEOUT),
                    recorder::recordEvent,
                    recorder.getTimeNs());
            long periodNs = settings.stallThreshold().toNanos() / TunnelMonitor.CHECKS_PER_THRESHOLD;
            var _ = eventLoops.scheduleWithFixedDelay(
                    () -> monitor.checkAgent(recorder.getTimeNs()), 0, periodNs, TimeUnit.NANOSECONDS);
        }
    }

    /** Opens a tunnel to {@code target}, which {@link TunnelServer} formats, as the server of {@code connection}. Called on {@code eventLoop}. */
    void connectServer(EventLoop eventLoop, Address address, String target, Connection connection) {
        dialers.computeIfAbsent(new DialerKey(eventLoop, address), Dialer::new).connectServer(target, connection);
    }

    /** Makes the paused {@code socket} a trunk, and passes that to {@code consumer} on {@code eventLoop}. It closes when that loop ends. */
    void startTrunk(NetSocket socket, EventLoop eventLoop, Consumer<Trunk> consumer) {
        var _ = eventLoop.terminationFuture().addListener(_ -> socket.close());
        try {
            eventLoop.execute(() -> consumer.accept(new Trunk(socket, eventLoop, this::recordBrokenTunnel)));
        } catch (RejectedExecutionException _) {
            // The proxy has been closed.
        }
    }

    /** All trunks report a stall that they share, so a report that adds little to the last record is dropped. */
    private synchronized void recordStall(long startNs) {
        long nowNs = recorder.getTimeNs();
        long resolutionNs = settings.stallThreshold().toNanos() / TunnelPings.CHECKS_PER_THRESHOLD;
        if (lastStall == null
                || startNs < lastStall.startNs() - resolutionNs
                || nowNs > lastStall.endNs() + resolutionNs) {
            lastStall = new Stall(startNs, nowNs);
            recorder.recordEvent(new AgentStalled(nowNs - startNs));
        }
    }

    private void recordBrokenTunnel() {
        recordFailure("a connection between two agents broke while it carried an engine link");
    }

    /** The engine sees what it would in a service crash, so without this record its repeats would look unjustified. */
    private void recordFailure(String message) {
        // One record blocks the run, and an engine may reconnect without any delay.
        if (hasFailed.compareAndSet(false, true)) {
            recorder.recordEvent(new HarnessFailed(message));
            LOG.warn("Run {}: {}", runId, message);
        }
    }

    /** Opens the tunnels of one event loop to one agent, and their trunk when there is none. That event loop owns it. */
    private final class Dialer {
        private final EventLoop eventLoop;
        private final Address address;
        private final List<PendingTunnel> pendingTunnels = new ArrayList<>();
        private @Nullable Trunk trunk;
        private long openingStartNs;

        Dialer(DialerKey key) {
            eventLoop = key.eventLoop();
            address = key.address();
        }

        void connectServer(String target, Connection connection) {
            if (trunk != null && !trunk.isClosed()) {
                connection.attachServer(trunk.openTunnel(target));
                return;
            }
            pendingTunnels.add(new PendingTunnel(target, connection));
            if (pendingTunnels.size() == 1) {
                openingStartNs = recorder.getTimeNs();
                startAttempt();
            }
        }

        private void startAttempt() {
            client.openSocket(address, TunnelServer.formatPath(runId), ATTEMPT_TIMEOUT)
                    .onComplete(socket -> startTrunk(socket, eventLoop, this::attachTrunk), this::handleFailure);
        }

        private void attachTrunk(Trunk opened) {
            // The probes use open connections, so they do not see a delay that affects only new ones.
            if (measureOpeningNs() > settings.stallThreshold().toNanos()) {
                recorder.recordEvent(new AgentStalled(measureOpeningNs()));
            }
            trunk = opened;
            opened.startPings(
                    new TunnelPings(settings.stallThreshold(), recorder::getTimeNs, Tunnels.this::recordStall));
            pendingTunnels.forEach(tunnel -> tunnel.connection().attachServer(opened.openTunnel(tunnel.target())));
            pendingTunnels.clear();
        }

        private void handleFailure(Throwable failure) {
            if (!eventLoop.isShuttingDown()) {
                eventLoop.execute(() -> retryOrRefuse(failure));
            }
        }

        private void retryOrRefuse(Throwable failure) {
            if (failure instanceof NoResponseException
                    && measureOpeningNs() < settings.outageTimeout().toNanos()) {
                var _ = eventLoop.schedule(this::startAttempt, RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS);
                return;
            }
            recordFailure(
                    "cannot open a tunnel to " + pendingTunnels.getFirst().target() + ": " + failure.getMessage());
            pendingTunnels.forEach(tunnel -> tunnel.connection().refuseClient());
            pendingTunnels.clear();
        }

        private long measureOpeningNs() {
            return recorder.getTimeNs() - openingStartNs;
        }
    }
}
