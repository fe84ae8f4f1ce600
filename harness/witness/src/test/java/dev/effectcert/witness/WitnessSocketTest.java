package dev.effectcert.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.DeliveryEvent;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.transport.Credentials;
import dev.effectcert.witness.reader.ShardUnavailableException;
import dev.effectcert.witness.rpc.VertxScheduler;
import dev.effectcert.witness.writer.EvidenceWriter;
import dev.effectcert.witness.writer.QuorumWriter;
import io.vertx.core.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WitnessSocketTest {
    private static final RunDescription RUN = new RunDescription("run-1", "1", "sha256:0", 1, null, null, 1, 1, 1);
    private static final StreamId STREAM = new StreamId(0, 0, 0);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String PAYLOAD = "p".repeat(1000);

    @TempDir
    Path directory;

    private final List<EvidenceRecord> appended = new ArrayList<>();
    private LoopbackShard shard;
    private WitnessClient client;
    private VertxScheduler eventLoop;
    private QuorumWriter writer;

    @BeforeEach
    void startShard() throws IOException {
        shard = new LoopbackShard(directory);
        client = new WitnessClient(shard.vertx, shard.credentials, shard.topology);
        Context context = shard.vertx.getOrCreateContext();
        eventLoop = new VertxScheduler(context);
        writer = client.openWriter(context, RUN, 0, 0);
    }

    @AfterEach
    void stopShard() throws IOException {
        eventLoop.execute(writer::close);
        shard.close();
    }

    @Test
    void shouldSurviveASecondFailureAfterADiskReplacement() throws Exception {
        CountDownLatch durable = appendRecords(5000);
        shard.stopNode(0);
        durable.await();
        shard.startNode(0, "replacement");
        appendRecords(1000).await();
        shard.awaitCurrent();
        shard.stopNode(1);
        appendRecords(1000).await();

        assertThat(exportRecords(sealWriter())).isEmpty();
    }

    @Test
    void shouldNotWaitForAReplicaThatNeverResponds() throws Exception {
        shard.stopNode(2);
        try (var _ = new ServerSocket(shard.topology.nodes().get(2).port(), 50, InetAddress.getLoopbackAddress())) {
            appendRecords(30_000).await();

            assertThat(exportRecords(sealWriter())).isEmpty();
        }
    }

    @Test
    void shouldRepairATornTailAFlippedBitAndARemovedFile() throws Exception {
        appendRecords(3000).await();
        assertThat(exportRecords(sealWriter())).isEmpty();
        awaitThreeCopies();
        byte[] content = Files.readAllBytes(getStreamFile(0));

        shard.stopNode(0);
        Files.write(getStreamFile(0), Arrays.copyOf(content, content.length - 100));
        content[1000] ^= 1;
        Files.write(getStreamFile(1), content);
        shard.startNode(0, "node0");
        awaitThreeCopies();

        Files.delete(getStreamFile(2));
        awaitThreeCopies();
    }

    @Test
    void shouldRepairACompleteStreamThatStartUpDoesNotScan() throws Exception {
        appendRecords(3000).await();
        assertThat(exportRecords(sealWriter())).isEmpty();
        await().atMost(TIMEOUT)
                .until(() -> Files.exists(getStreamFile(0).resolveSibling("run-1." + STREAM + ".complete")));

        shard.stopNode(0);
        byte[] content = Files.readAllBytes(getStreamFile(0));
        content[content.length - 1] ^= 1;
        Files.write(getStreamFile(0), content);
        shard.startNode(0, "node0");
        awaitThreeCopies();
    }

    @Test
    void shouldKeepAFenceWhenAllNodesRestart() throws Exception {
        appendRecords(10).await();
        StreamSeal seal = client.recoverStream(RUN.runId(), STREAM, TIMEOUT);
        IntStream.range(0, 3).forEach(shard::stopNode);
        for (int index = 0; index < 3; index++) {
            shard.startNode(index, "node" + index);
        }

        assertThat(exportRecords(List.of(seal)).orElseThrow()).contains("not closed by its writer");
        assertThatThrownBy(this::sealWriter).hasMessageContaining("fenced");
    }

    @Test
    void shouldStallWithoutAMajority() throws Exception {
        shard.stopNode(0);
        shard.stopNode(1);
        CountDownLatch durable = appendRecords(1);

        await().atMost(TIMEOUT)
                .until(() ->
                        writer.getStallDurationNs() > Duration.ofMillis(300).toNanos());
        assertThat(durable.getCount()).isEqualTo(1);
        assertThatThrownBy(() -> client.recoverStream(RUN.runId(), STREAM, Duration.ZERO))
                .hasMessageContaining("on a majority");
    }

    @Test
    void shouldNotReportAnUnreachableStreamAsLost() throws Exception {
        appendRecords(10).await();
        List<StreamSeal> seals = sealWriter();
        IntStream.range(0, 3).forEach(shard::stopNode);
        shard.startNode(0, "replacement");

        assertThatThrownBy(() -> client.exportBundle(RUN, seals, directory.resolve("evidence"), Duration.ofMillis(200)))
                .isInstanceOf(ShardUnavailableException.class);

        shard.startNode(1, "node1");
        shard.startNode(2, "node2");
        assertThat(exportRecords(seals)).isEmpty();
    }

    /** The third replica had a second writer, and a replaced disk has copied that one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void shouldExportTheSealedWriterAlthoughTwoReplicasHaveAnother(int otherBatchCount) throws Exception {
        appendRecords(10).await();
        List<StreamSeal> seals = sealWriter();
        exportRecords(seals);
        awaitThreeCopies();
        IntStream.range(0, 3).forEach(shard::stopNode);
        HashChain otherChain = new HashChain(RUN.runId(), STREAM);
        ByteArrayOutputStream otherBatches = new ByteArrayOutputStream();
        for (int index = 0; index < otherBatchCount; index++) {
            otherBatches.write(otherChain.createBatch(2, List.of()).getBytes());
        }
        for (int index : List.of(1, 2)) {
            Files.deleteIfExists(getStreamFile(index).resolveSibling("run-1." + STREAM + ".complete"));
            Files.write(getStreamFile(index), otherBatches.toByteArray());
        }
        for (int index = 0; index < 3; index++) {
            shard.startNode(index, "node" + index);
        }
        shard.awaitCurrent();

        assertThat(exportRecords(seals)).isEmpty();
    }

    @Test
    void shouldReportEachCommitBeforeItsRecordsAreAcknowledged() throws Exception {
        AtomicLong committedCount = new AtomicLong();
        eventLoop.execute(() -> writer.setCommitListener((_, batchCount) -> committedCount.set(batchCount)));
        CompletableFuture<Long> countAtAck = new CompletableFuture<>();
        var record = new EvidenceRecord(new RecordId(0, 0), 0, new RunEvent.Sealed());
        eventLoop.execute(() -> writer.append(record, () -> countAtAck.complete(committedCount.get())));

        assertThat(countAtAck.get())
                .isEqualTo(client.recoverStream(RUN.runId(), STREAM, TIMEOUT).batchCount());
    }

    @Test
    void shouldDeleteARunOnlyWithTheToken() throws Exception {
        appendRecords(10).await();
        List<StreamSeal> seals = sealWriter();
        var unauthorized = new WitnessClient(shard.vertx, Credentials.generateRandom(), shard.topology);
        assertThatThrownBy(() -> unauthorized.deleteRun(RUN.runId(), Duration.ZERO))
                .hasMessageContaining("token");
        assertThatThrownBy(() -> client.deleteRun("../run-1", TIMEOUT)).hasMessageContaining("runId");
        assertThat(exportRecords(seals)).isEmpty();

        client.deleteRun(RUN.runId(), TIMEOUT);

        await().atMost(TIMEOUT)
                .until(() -> IntStream.range(0, 3).allMatch(index -> Files.notExists(getStreamFile(index))));
        appended.clear();
        assertThat(exportRecords(seals).orElseThrow()).contains("did not supply");
    }

    @Test
    void shouldDeleteEveryTaskOfARunAndNoOtherRun() throws Exception {
        for (String runId : List.of("run-1-t0", "run-1-t100000", "run-1-attempt2-t0", "run-10-t0")) {
            client.recoverStream(runId, STREAM, TIMEOUT);
        }
        Path streams = directory.resolve("node2/streams");
        await().atMost(TIMEOUT).until(() -> listFences(streams).size() == 4);
        shard.stopNode(2);

        client.deleteRun("run-1", TIMEOUT);
        shard.startNode(2, "node2");

        for (Path replica : List.of(directory.resolve("node0/streams"), streams)) {
            await().atMost(TIMEOUT).until(() -> listFences(replica).equals(Set.of("run-1-attempt2-t0", "run-10-t0")));
        }
        assertThatThrownBy(() -> client.recoverStream("run-1-t5", STREAM, Duration.ZERO))
                .hasMessageContaining("deleted");
    }

    private static Set<String> listFences(Path streamDirectory) {
        return Stream.of(streamDirectory.toFile().list((_, name) -> name.endsWith(".fenced")))
                .map(name -> name.substring(0, name.indexOf('.')))
                .collect(Collectors.toSet());
    }

    @Test
    void shouldRefuseADataDirectoryThatIsInUseOrOfAnUnknownFormat() throws IOException {
        shard.stopNode(0);
        Files.writeString(directory.resolve("node0/format"), "effectcert-witness 2\n");

        assertThatThrownBy(() -> shard.startNode(0, "node1")).hasMessageContaining("in use");
        assertThatThrownBy(() -> shard.startNode(0, "node0")).hasMessageContaining("has format 'effectcert-witness 2'");
    }

    private CountDownLatch appendRecords(int count) {
        CountDownLatch durable = new CountDownLatch(count);
        for (int index = 0; index < count; index++) {
            var record = new EvidenceRecord(
                    new RecordId(0, appended.size()),
                    index,
                    new DeliveryEvent.Attempt(index, new Sender(0, 1), "l", "d", "e", PAYLOAD));
            appended.add(record);
            eventLoop.execute(() -> writer.append(record, durable::countDown));
        }
        return durable;
    }

    private List<StreamSeal> sealWriter() throws Exception {
        return CompletableFuture.completedFuture(writer)
                .thenComposeAsync(EvidenceWriter::seal, eventLoop)
                .get();
    }

    /** Checks that the bundle holds exactly the appended records, and returns its defect. */
    private Optional<String> exportRecords(List<StreamSeal> seals) throws IOException {
        List<EvidenceRecord> records = new ArrayList<>();
        Optional<String> defect = client.exportBundle(RUN, seals, directory.resolve("evidence"), TIMEOUT)
                .readStream(STREAM, records::add);
        assertThat(records).isEqualTo(appended);
        return defect;
    }

    private void awaitThreeCopies() {
        Path exported = directory.resolve("evidence/" + STREAM + ".stream");
        for (Path copy : IntStream.range(0, 3).mapToObj(this::getStreamFile).toList()) {
            await().atMost(TIMEOUT).until(() -> Files.exists(copy) && Files.mismatch(copy, exported) == -1);
        }
    }

    private Path getStreamFile(int nodeIndex) {
        return directory.resolve("node" + nodeIndex + "/streams/run-1." + STREAM + ".stream");
    }
}
