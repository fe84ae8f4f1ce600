package dev.effectcert.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessNode;
import dev.effectcert.witness.WitnessTopology;
import dev.effectcert.witness.rpc.VertxScheduler;
import dev.effectcert.witness.writer.EvidenceWriter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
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
    void shouldArchiveOnlyDefectiveStreamsAndRestoreEveryFile() throws Exception {
        String digest = store.storeBundle(bundle, directory.resolve("judged")).archiveDigest();
        store.archives().fetchFile(digest, directory.resolve("archive"));
        try (ZipFile archive = new ZipFile(directory.resolve("archive").toFile())) {
            assertThat(archive.stream().map(ZipEntry::getName).filter(name -> name.endsWith(".stream")))
                    .containsExactly("evidence/agent1-lane0-shard0.stream");
        }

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

        assertThat(stored.witnessSeals()).isEmpty();
        assertThat(store.restoreBundle(stored.archiveDigest(), directory).findAlterations())
                .isEmpty();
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
        Credentials credentials = Credentials.generateRandom();
        WitnessTopology topology = new WitnessTopology(
                ports.stream().map(port -> Address.ofLoopback(port.getPort())).toList());
        for (int index = 0; index < ports.size(); index++) {
            JsonServer server =
                    new JsonServer(vertx, credentials, topology.nodes().get(index));
            resources.add(
                    WitnessNode.start(vertx, credentials, server, topology, index, directory.resolve("node-" + index)));
            resources.add(new ArchiveReplica(server, directory.resolve("archives-" + index), () -> true));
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
