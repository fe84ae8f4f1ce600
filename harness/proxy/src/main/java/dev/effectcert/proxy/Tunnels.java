package dev.effectcert.proxy;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and monitors the tunnels of one run between this agent and others. Thread-safe. */
final class Tunnels {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnels.class);
    /** A new attempt restarts TCP's backoff, so that a tunnel opens soon after a long outage. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final LinkSettings settings;
    private final String runId;
    private final JsonClient client;
    private final Recorder recorder;
    private final Set<Address> monitoredAgents = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private @Nullable Stall lastStall;

    private record Stall(long startNs, long endNs) {}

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

    /** Opens a tunnel to {@code target}, which {@link TunnelServer} formats, as the server of {@code connection}, and retries for the outage timeout. */
    void connectServer(EventLoop eventLoop, Address address, String target, Connection connection) {
        new Opening(eventLoop, address, target, connection).startAttempt();
    }

    /** All tunnels report a stall that they share, so a report that adds little to the last record is dropped. */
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

    void recordBrokenTunnel() {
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

    private final class Opening {
        private final long startNs = recorder.getTimeNs();
        private final EventLoop eventLoop;
        private final Address address;
        private final String target;
        private final Connection connection;

        Opening(EventLoop eventLoop, Address address, String target, Connection connection) {
            this.eventLoop = eventLoop;
            this.address = address;
            this.target = target;
            this.connection = connection;
        }

        void startAttempt() {
            client.openSocket(address, TunnelServer.formatPath(runId, target), ATTEMPT_TIMEOUT)
                    .onComplete(this::attachSocket, this::handleFailure);
        }

        private void attachSocket(NetSocket socket) {
            // The probes use open connections, so they do not see a delay that affects only new ones.
            if (measureElapsedNs() > settings.stallThreshold().toNanos()) {
                recorder.recordEvent(new AgentStalled(measureElapsedNs()));
            }
            TunnelSocket.wrapSocket(
                    socket,
                    /* isInitiator= */ true,
                    eventLoop,
                    Tunnels.this::recordBrokenTunnel,
                    tunnel -> {
                        tunnel.startPings(new TunnelPings(
                                settings.stallThreshold(), recorder::getTimeNs, Tunnels.this::recordStall));
                        connection.attachServer(tunnel);
                    });
        }

        private void handleFailure(Throwable failure) {
            if (eventLoop.isShuttingDown()) {
                return;
            }
            if (failure instanceof NoResponseException
                    && measureElapsedNs() < settings.outageTimeout().toNanos()) {
                var _ = eventLoop.schedule(this::startAttempt, RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS);
                return;
            }
            // A target that has not started yet is refused on its own agent too.
            if (!(failure instanceof HttpStatusException refusal
                    && refusal.getStatus() == TunnelServer.UNKNOWN_TARGET_STATUS)) {
                recordFailure("cannot open a tunnel to " + target + ": " + failure.getMessage());
            }
            eventLoop.execute(connection::refuseClient);
        }

        private long measureElapsedNs() {
            return recorder.getTimeNs() - startNs;
        }
    }
}
