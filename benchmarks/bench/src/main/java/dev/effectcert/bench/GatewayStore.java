package dev.effectcert.bench;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.TrafficLimits;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A gateway and the witness behind it, with one effect in each HTTP request. Confined to one thread. */
public final class GatewayStore implements EffectStore, AutoCloseable {
    private static final int RECORDS_PER_CHUNK = 1 << 14;
    private static final Duration QUORUM_TIMEOUT = Duration.ofMinutes(1);

    /** Reads the sealed evidence from the witness. */
    public interface Exporter {
        EvidenceSource exportEvidence(List<StreamSeal> seals) throws IOException;
    }

    private final Gateway gateway;
    private final Workload workload;
    private final Exporter exporter;
    private final LoadSpec spec;
    private final Map<Integer, HttpEffectClient> latestConnectionsByLoop = new HashMap<>();
    private int clientCount;

    /** Takes ownership of {@code gateway}, which must have had no connection yet. */
    public GatewayStore(Gateway gateway, Workload workload, LoadSpec spec, Exporter exporter) {
        this.gateway = gateway;
        this.workload = workload;
        this.spec = spec;
        this.exporter = exporter;
    }

    /** Configures the only gateway of a run that has a new run id. */
    public static GatewayConfig createConfig(
            Workload workload, LoadSpec spec, List<List<Address>> shards, Credentials credentials) {
        Plan plan = workload.plan();
        RunDescription run = new RunDescription(
                "bench-" + UUID.randomUUID(),
                "bench",
                "bench",
                workload.seed(),
                plan.getManifest(),
                plan.getProfile(),
                1,
                spec.laneCount(),
                shards.size());
        return new GatewayConfig(
                run,
                plan,
                0,
                workload.stepTokens(),
                shards,
                credentials,
                TrafficLimits.UNLIMITED,
                spec.eventLoopCount());
    }

    /** Blocks until a shard has a majority, so that the witness's start-up is not part of the load. */
    public void awaitQuorum() {
        gateway.getRecorder().recordEvent(new LatencySample(0, 0, 0, 0));
        awaitWitness(gateway.getRecorder().flushRecords());
    }

    /** The gateway also takes its event loops in turn, so each loop of the load measures one lane of the gateway. */
    @Override
    public EffectStore.Client openClient(Context context, int loop) {
        int clientIndex = clientCount++;
        if (clientIndex / spec.eventLoopCount() % spec.pipelineDepth() == 0) {
            latestConnectionsByLoop.remove(loop);
        }
        Sender sender = new Sender(clientIndex % workload.plan().getProfile().hosts(), 1);
        return latestConnectionsByLoop.computeIfAbsent(
                loop,
                _ -> new HttpEffectClient(
                        ((ContextInternal) context).nettyEventLoop(),
                        URI.create(gateway.getUrl()),
                        gateway.issueCredential(sender)));
    }

    @Override
    public void readEffects(EffectChecker checker) throws IOException {
        EvidenceSource evidence = exporter.exportEvidence(awaitWitness(gateway.forceSeal()));
        List<String> defects = evidence.getRun().listStreams().parallelStream()
                .flatMap(stream -> checkStream(evidence, stream, checker).stream())
                .toList();
        if (!defects.isEmpty()) {
            throw new BenchmarkException("the sealed evidence is defective: " + defects);
        }
    }

    @Override
    public void close() {
        gateway.close().join();
    }

    /** Returns the defect of {@code stream}, if any. A run has few streams, so each is checked in parallel chunks. */
    private Optional<String> checkStream(EvidenceSource evidence, StreamId stream, EffectChecker checker) {
        List<EvidenceRecord> chunk = new ArrayList<>();
        Optional<String> defect = evidence.readStream(stream, record -> {
            chunk.add(record);
            if (chunk.size() == RECORDS_PER_CHUNK) {
                drainChunk(chunk, checker);
            }
        });
        drainChunk(chunk, checker);
        return defect;
    }

    private void drainChunk(List<EvidenceRecord> chunk, EffectChecker checker) {
        chunk.parallelStream().forEach(record -> checkRecord(record, checker));
        chunk.clear();
    }

    private void checkRecord(EvidenceRecord record, EffectChecker checker) {
        if (record.event() instanceof Attempt attempt) {
            checker.acceptRecord(
                    Math.toIntExact(record.id().sequence()),
                    new Effect(
                            workload.stepTokens().mintToken(attempt.step()),
                            attempt.logicalId(),
                            attempt.deliveryId(),
                            attempt.executionId(),
                            attempt.payload()));
        }
    }

    private static <T> T awaitWitness(CompletableFuture<T> result) {
        try {
            return result.orTimeout(QUORUM_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new BenchmarkException(
                    "the witness had no majority within " + Durations.format(QUORUM_TIMEOUT) + ": " + e.getCause(), e);
        }
    }
}
