package dev.effectcert.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.evidence.stream.RecordCodec;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessNode;
import dev.effectcert.witness.WitnessTopology;
import dev.effectcert.witness.rpc.RemoteReplica;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.VertxScheduler;
import dev.effectcert.witness.writer.EvidenceWriter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BundleStoreTest {
    private static final RunDescription RUN = new RunDescription("run-1", "1", "sha256:0", 1, null, null, 2, 1, 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Vertx vertx = VertxRuntime.createVertx(2);
    private final List<PortReservation> ports =
            Stream.generate(PortReservation::reserve).limit(3).toList();
    private final List<AutoCloseable> resources = new ArrayList<>(ports);
    private final Credentials credentials = Credentials.generateRandom();
    private final WitnessTopology topology = new WitnessTopology(
            ports.stream().map(port -> Address.ofLoopback(port.getPort())).toList());
    private final AtomicLong usableBytes = new AtomicLong(Long.MAX_VALUE);
    private BundleStore store;
    private Bundle bundle;
    private Path completeStream;

    @TempDir
    Path directory;

    /** Exports a bundle in which agent 0 closed its stream, and agent 1 died. */
    @BeforeEach
    void exportBundle() throws Exception {
        store = startShard();
        StreamSeal closed = writeStream(0, true).getFirst();
        writeStream(1, false);
        StreamSeal recovered =
                store.witness().recoverStream(RUN.runId(), RUN.listStreams().getLast(), TIMEOUT);
        bundle = store.witness()
                .exportBundle(RUN, List.of(closed, recovered), directory.resolve("judged/evidence"), TIMEOUT);
        completeStream = bundle.getStreamPath(closed.stream());
    }

    @AfterEach
    void stopShard() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
        VertxRuntime.awaitResult(vertx.close());
    }

    @Test
    void shouldArchiveNoStreamThatTheWitnessHoldsAndRestoreEveryFile() throws Exception {
        String digest = store.storeBundle(bundle, directory.resolve("judged")).archiveDigest();
        store.archives().fetchFile(digest, directory.resolve("archive"));
        try (ZipFile archive = new ZipFile(directory.resolve("archive").toFile())) {
            assertThat(archive.stream().map(ZipEntry::getName)).noneMatch(name -> name.endsWith(".stream"));
            assertThat(archive.getEntry("evidence/agent1-lane0-shard0.stream.tail")
                            .getSize())
                    .isZero();
        }
        assertRestoresEveryFile(digest);
    }

    /** An aborted run's verdict waits for this archive. */
    @Test
    void shouldStoreAnAbortedRunWhoseEvidenceHasFilledTheDisks() throws Exception {
        RunDescription run = new RunDescription("run-2", "1", "sha256:0", 1, null, null, 1, 1, 1);
        StreamId stream = run.listStreams().getFirst();
        HashChain chain = new HashChain(run.runId(), stream);
        Random random = new Random(1);
        VertxScheduler scheduler = new VertxScheduler(vertx.getOrCreateContext());
        List<RemoteReplica> replicas = IntStream.range(0, 3)
                .mapToObj(index -> new RemoteReplica(
                        scheduler, credentials, topology.nodes().get(index), index))
                .toList();
        resources.addAll(replicas);
        List<Batch> batches = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            // Random text does not compress below half of its size.
            byte[] bytes = new byte[200_000];
            random.nextBytes(bytes);
            Attempt attempt = new Attempt(
                    index, new Sender(0, 1), "L", "D", "E", HexFormat.of().formatHex(bytes));
            batches.add(chain.createBatch(
                    1, List.of(RecordCodec.encodeRecord(new EvidenceRecord(new RecordId(0, index), 0, attempt)))));
        }
        // The witness has lost the last batch since the export.
        for (Batch batch : batches.subList(0, 7)) {
            for (RemoteReplica replica : replicas) {
                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> replica.appendBatch(new StreamKey(run.runId(), stream), batch)
                                .get()
                                .stored());
            }
        }
        PathUtils.deleteDirectory(directory.resolve("judged"));
        Bundle aborted = new BundleWriter(directory.resolve("judged/evidence"), run)
                .writeSealed(List.of(chain.toSeal()), (exported, _, sink) -> {
                    for (Batch batch : batches) {
                        exported.verifyBatch(batch);
                        sink.acceptBatch(batch);
                    }
                });
        usableBytes.set(ArchiveKind.RESULT.getReservedBytes() + 500_000);

        BundleStore.StoredBundle stored = store.storeBundle(aborted, directory.resolve("judged"));

        assertThat(stored.witnessBytes().get("run-2"))
                .isEqualTo(Map.of(stream, batches.getLast().getOffset()));
        assertRestoresEveryFile(stored.archiveDigest());
    }

    private void assertRestoresEveryFile(String digest) throws Exception {
        store.restoreBundle(digest, directory);

        String[] names = directory.resolve("judged/evidence").toFile().list();
        assertThat(directory.resolve("evidence").toFile().list()).containsExactlyInAnyOrder(names);
        assertThat(names)
                .allSatisfy(name -> assertThat(directory.resolve("evidence", name))
                        .hasSameBinaryContentAs(directory.resolve("judged/evidence", name)));
    }

    @Test
    void shouldRestoreNothingWhenEveryReplicaHasLostACompleteStream() throws Exception {
        String digest = store.storeBundle(bundle, directory.resolve("judged")).archiveDigest();
        deleteStreams();

        assertThatThrownBy(() -> store.restoreBundle(digest, directory))
                .hasMessage("no witness node supplied all of stream agent0-lane0-shard0 of run run-1");
        assertThat(directory.resolve("evidence")).doesNotExist();
    }

    @Test
    void shouldRefuseABundleThatDiffersFromTheWitnessCopy() throws IOException {
        Files.writeString(completeStream, "corrupt");
        Bundle corruptBundle = Bundle.open(directory.resolve("judged/evidence"));

        assertThatThrownBy(() -> store.storeBundle(corruptBundle, directory.resolve("judged")))
                .hasMessageContainingAll("changed after the export", "agent0-lane0-shard0.stream");
    }

    @Test
    void shouldArchiveACompleteStreamThatTheShardLostAfterTheExport() throws Exception {
        deleteStreams();

        BundleStore.StoredBundle stored = store.storeBundle(bundle, directory.resolve("judged"));

        assertThat(stored.witnessBytes()).isEqualTo(Map.of(RUN.runId(), Map.of()));
        assertThat(store.restoreBundle(stored.archiveDigest(), directory).findAlterations())
                .isEmpty();
    }

    @Test
    void shouldRestoreARunWhoseSecondShardWasRemovedBeforeItsVerdict() throws Exception {
        PathUtils.deleteDirectory(directory.resolve("judged"));
        RunDescription run = new RunDescription("run-2", "1", "sha256:0", 1, null, null, 1, 1, 2);
        Bundle judged = new BundleWriter(directory.resolve("judged/evidence"), run).writeClosed(Map.of());

        assertRestoresEveryFile(
                store.storeBundle(judged, directory.resolve("judged")).archiveDigest());
    }

    private void deleteStreams() throws IOException {
        store.deleteStreams(RUN.runId());
        await().atMost(TIMEOUT)
                .until(() -> store.witness()
                        .exportBundle(RUN, bundle.listCompleteSeals(), directory.resolve("probe"), TIMEOUT)
                        .listCompleteSeals()
                        .isEmpty());
    }

    private BundleStore startShard() throws IOException {

        for (int index = 0; index < ports.size(); index++) {
            JsonServer server =
                    new JsonServer(vertx, credentials, topology.nodes().get(index));
            resources.add(
                    WitnessNode.start(vertx, credentials, server, topology, index, directory.resolve("node-" + index)));
            resources.add(
                    new ArchiveReplica(server, directory.resolve("archives-" + index), () -> true, usableBytes::get));
            resources.add(server);
            server.start();
        }
        return new BundleStore(
                new ArchiveStore(vertx, credentials, topology.nodes()),
                new WitnessClient(vertx, credentials, topology),
                TIMEOUT,
                directory.resolve("scratch"));
    }

    /** Stores one record, and returns the stream's seal if {@code isClosed}. */
    private List<StreamSeal> writeStream(int agent, boolean isClosed) throws Exception {
        Context context = vertx.getOrCreateContext();
        VertxScheduler eventLoop = new VertxScheduler(context);
        EvidenceWriter writer = store.witness().openWriter(context, RUN, agent, 0);
        resources.add(() -> eventLoop.execute(writer::close));
        CompletableFuture<EvidenceWriter> durable = new CompletableFuture<>();
        EvidenceRecord record = new EvidenceRecord(new RecordId(agent, 0), 0, new RunEvent.Sealed());
        eventLoop.execute(() -> writer.append(record, () -> durable.complete(writer)));
        durable.get();
        return isClosed
                ? durable.thenComposeAsync(EvidenceWriter::seal, eventLoop).get()
                : List.of();
    }
}
