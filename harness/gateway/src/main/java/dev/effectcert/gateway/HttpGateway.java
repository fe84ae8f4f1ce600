package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Partition;
import dev.effectcert.transport.Network;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessTopology;
import dev.effectcert.witness.writer.EvidenceWriter;
import dev.effectcert.witness.writer.QuorumWriter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The gateway. It serves HTTP with Netty's decoder directly, because it must record
 * pipelined requests and answer half-closed connections.
 */
public final class HttpGateway implements Gateway {
    private static final long SAMPLE_PERIOD_MS = 1000;
    /** Each batch costs three syncs, and an agent has hundreds of cells whose events come one at a time. */
    private static final Duration CELL_EVENT_DELAY = Duration.ofMillis(250);

    /** Opens the writer of {@code lane} on the event loop of {@code context}. */
    public interface WriterFactory {
        EvidenceWriter openWriter(Context context, int lane);
    }

    private final VertxInternal vertx;
    private final boolean ownsVertx;
    private final Sequencer sequencer;
    private final GatewayLoops loops;
    private final SenderCredentials credentials = new SenderCredentials();
    private final Tenant mainTenant;
    private final List<Tenant> tenants = new CopyOnWriteArrayList<>();
    private final Canaries canaries;
    private final Supplier<Acceptor> acceptors;
    private final String url;
    private final List<GatewayListener> listeners = new CopyOnWriteArrayList<>();
    private final long sampleTimer;
    // Both are guarded by this.
    private @Nullable CompletableFuture<List<StreamSeal>> seals;
    private @Nullable CompletableFuture<Void> closure;

    /** Like {@link #start}, but stores through {@code writers}. */
    public HttpGateway(GatewayConfig config, GatewayHooks hooks, WriterFactory writers) {
        this(config, hooks, writers, null);
    }

    private HttpGateway(GatewayConfig config, GatewayHooks hooks, WriterFactory writers, @Nullable Vertx sharedVertx) {
        // A lane with a single connection loop shares its thread, which saves two wake-ups for each ack.
        boolean isLaneShared = config.connectionLoopCount() > config.run().laneCount();
        ownsVertx = sharedVertx == null;
        vertx = (VertxInternal) Objects.requireNonNullElseGet(
                sharedVertx,
                () -> VertxRuntime.createVertx(
                        config.run().laneCount() + (isLaneShared ? config.connectionLoopCount() : 0)));
        sequencer = new Sequencer(config.agent(), config.plan());
        Duration maxEventDelay = config.run().hasMainDeployment() ? Duration.ZERO : CELL_EVENT_DELAY;
        List<Lane> lanes = IntStream.range(0, config.run().laneCount())
                .mapToObj(index -> openLane(writers, index, maxEventDelay))
                .toList();
        List<ConnectionLoop> connectionLoops = IntStream.range(0, config.connectionLoopCount())
                .mapToObj(index -> lanes.get(index % lanes.size()))
                .map(lane -> new ConnectionLoop(
                        config,
                        sequencer,
                        isLaneShared ? vertx.createEventLoopContext().nettyEventLoop() : lane.getEventLoop(),
                        lane))
                .toList();
        loops = new GatewayLoops(sequencer, connectionLoops, lanes);
        mainTenant = new Tenant(Tenant.MAIN_DEPLOYMENT, hooks);
        tenants.add(mainTenant);
        RequestRouter router = new RequestRouter(config, credentials, event -> {
            recordStallAtLimit(config.plan().getProfile().windows().barrierTimeout(), event);
            hooks.onLimitExceeded(event);
        });
        acceptors = () -> new Acceptor(connectionLoops, router);
        url = openListener(Network.MACHINE, 0).getUrl();
        canaries = new Canaries(
                vertx, config, loops, url, credentials.issueToken(new Principal(mainTenant, Sender.CANARY)));
        sampleTimer = vertx.setPeriodic(SAMPLE_PERIOD_MS, _ -> {
            if (config.run().hasMainDeployment()) {
                loops.recordLatencySample();
            }
            loops.recordWitnessStall();
        });
    }

    /** A correct engine retries each attempt that the witness leaves unacknowledged, so the traffic is the lab's doing. */
    private void recordStallAtLimit(Duration minStall, LimitExceeded event) {
        Duration stall = Duration.ofNanos(loops.getStorageDelayNs());
        if (stall.compareTo(minStall) >= 0) {
            loops.recordEvent(
                    new HarnessFailed("the hosts exceeded isolation.%s while the witness had not answered for %d ms"
                            .formatted(event.limit(), stall.toMillis())));
        }
    }

    /** Blocks until the gateway listens, so never call it on an event loop. */
    public static Gateway start(GatewayConfig config, GatewayHooks hooks) {
        return start(config, hooks, null);
    }

    /** Runs on the event loops of {@code sharedVertx}, or on its own if that is null. */
    public static Gateway start(GatewayConfig config, GatewayHooks hooks, @Nullable Vertx sharedVertx) {
        WitnessTopology topology = new WitnessTopology(
                config.shards().stream().flatMap(List::stream).toList());
        return new HttpGateway(
                config,
                hooks,
                (context, lane) -> {
                    QuorumWriter writer = new WitnessClient(context.owner(), config.credentials(), topology)
                            .openWriter(context, config.run(), config.agent(), lane);
                    writer.setCommitListener(hooks::onBatchesStored);
                    return writer;
                },
                sharedVertx);
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    public GatewayListener openListener(Network network, int port) {
        GatewayListener listener = acceptors.get().bindSocket(network, port);
        listeners.add(listener);
        return listener;
    }

    @Override
    public Recorder getRecorder() {
        return loops;
    }

    @Override
    public String issueCredential(Sender sender) {
        return credentials.issueToken(new Principal(mainTenant, sender));
    }

    @Override
    public DeploymentGateway openCell(int cell, Consumer<EvidenceRecord> listener) {
        sequencer.setCellListener(cell, listener);
        Tenant tenant = new Tenant(cell, new GatewayHooks() {});
        tenants.add(tenant);
        return new CellGateway(tenant, this, credentials, loops);
    }

    @Override
    public void setEventListener(Consumer<Event> listener) {
        sequencer.setMainListener(listener);
    }

    @Override
    public Optional<String> findHarnessFailure() {
        return sequencer.findHarnessFailure();
    }

    @Override
    public long getLastStallNs() {
        return sequencer.getLastStallNs();
    }

    @Override
    public CompletableFuture<Long> findCompleteNs() {
        return loops.findCompleteNs();
    }

    @Override
    public void setHooks(GatewayHooks hooks) {
        mainTenant.setHooks(hooks);
    }

    @Override
    public GatewayCounters getCounters() {
        return sequencer.getCounters(
                TimeUnit.NANOSECONDS.toMillis(Math.max(loops.getStorageDelayNs(), canaries.getStartDelayNs())));
    }

    @Override
    public void partitionHost(int host, Partition.Direction direction, Runnable onHeld) {
        mainTenant.getPartitions().partitionHost(host, direction, onHeld);
    }

    @Override
    public CompletableFuture<Void> healHost(int host) {
        mainTenant.getPartitions().healHost(host);
        return loops.drainSockets();
    }

    @Override
    public CompletableFuture<Void> startCanaries() {
        return canaries.startPlanting();
    }

    @Override
    public Duration getAccruedQuiet() {
        return Duration.ofNanos(sequencer.getAccruedQuietNs());
    }

    @Override
    public CompletableFuture<Boolean> prepareSeal() {
        if (!sequencer.isObserving()) {
            return CompletableFuture.completedFuture(true);
        }
        // The accept queue is FIFO, so an acked canary shows that every earlier connection has reached a lane.
        return canaries.plantCanary()
                .toCompletionStage()
                .toCompletableFuture()
                .thenCompose(isPlanted -> isPlanted ? drainAndPrepare() : CompletableFuture.completedFuture(false));
    }

    @Override
    public boolean startClosing() {
        return sequencer.startClosing();
    }

    @Override
    public void endClosing() {
        sequencer.endClosing();
    }

    @Override
    public long getActivityCount() {
        return sequencer.getActivityCount();
    }

    @Override
    public long convertNanoTime(long nanoTime) {
        return sequencer.convertNanoTime(nanoTime);
    }

    @Override
    public boolean hasCanaryLapsed() {
        return sequencer.hasCanaryLapsed();
    }

    @Override
    public long getDeductedStallCount() {
        return sequencer.getDeductedStallCount();
    }

    @Override
    public boolean isSealPrepared() {
        return sequencer.isSealPrepared();
    }

    @Override
    public CompletableFuture<Boolean> confirmSeal() {
        if (sequencer.isCommitted()) {
            return CompletableFuture.completedFuture(true);
        }
        if (!sequencer.isSealPrepared()) {
            return CompletableFuture.completedFuture(false);
        }
        return loops.drainSockets().thenCompose(_ -> loops.confirmSeal()).thenApply(_ -> sequencer.isSealConfirmed());
    }

    @Override
    public void abortSeal() {
        sequencer.abortSeal();
    }

    @Override
    public CompletableFuture<Optional<List<StreamSeal>>> commitSeal() {
        return loops.drainSockets()
                .thenCompose(_ -> !hasPartition() && sequencer.commitPreparedSeal()
                        ? sealStreams().thenApply(Optional::of)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    @Override
    public CompletableFuture<List<StreamSeal>> forceSeal() {
        sequencer.abortSeal();
        tenants.forEach(tenant -> tenant.getPartitions().healAllHosts());
        return loops.drainSockets().thenCompose(_ -> {
            sequencer.commitSeal();
            return sealStreams();
        });
    }

    @Override
    public synchronized CompletableFuture<Void> close() {
        if (closure == null) {
            canaries.stopPlanting();
            vertx.cancelTimer(sampleTimer);
            listeners.forEach(GatewayListener::close);
            closure = loops.closeLoops()
                    .thenCompose(_ -> (ownsVertx ? vertx.close() : canaries.closeClient()).toCompletionStage());
        }
        return closure.copy();
    }

    private boolean hasPartition() {
        return tenants.stream().anyMatch(tenant -> !tenant.getPartitions().isEmpty());
    }

    private Lane openLane(WriterFactory writers, int index, Duration maxEventDelay) {
        ContextInternal context = vertx.createEventLoopContext();
        return CompletableFuture.supplyAsync(
                        () -> new Lane(writers.openWriter(context, index), context.nettyEventLoop(), maxEventDelay),
                        task -> context.runOnContext(_ -> task.run()))
                .join();
    }

    private CompletableFuture<Boolean> drainAndPrepare() {
        return loops.drainSockets()
                .thenCompose(_ -> loops.flushRecords())
                .thenApply(_ -> !hasPartition() && sequencer.prepareSeal());
    }

    /** Returns a copy, so that the timeout of one caller does not fail the seal for the next. */
    private synchronized CompletableFuture<List<StreamSeal>> sealStreams() {
        if (seals == null) {
            canaries.stopPlanting();
            seals = loops.sealStreams();
        }
        return seals.copy();
    }
}
