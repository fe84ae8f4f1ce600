package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.reader.IntactRuns;
import dev.effectcert.witness.reader.StreamInspector;
import dev.effectcert.witness.replica.ReplicaState;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.StreamKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shard stores three finished runs, whose streams together need several listings. */
class StoredStreamsTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final List<String> RUN_IDS = List.of("first", "second", "third");
    private static final int STREAMS_PER_RUN = ReplicaApi.MAX_LISTED_STREAMS + 10;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 1);
    private final StreamInspector inspector = new StreamInspector(List.of(cluster.createClient(0)), () -> {});
    private final IntactRuns intactRuns = new IntactRuns();
    private final List<StreamKey> keys = new ArrayList<>();

    @BeforeEach
    void storeRuns() throws IOException {
        waitUntilCurrent();
        for (String runId : RUN_IDS) {
            for (int lane = 0; lane < STREAMS_PER_RUN; lane++) {
                StreamKey key = new StreamKey(runId, new StreamId(0, lane, 0));
                keys.add(key);
                Batch batch = new HashChain(runId, key.stream()).createCloseBatch(1);
                cluster.nodes.forEach(node -> {
                    var _ = node.replica.appendBatch(key, batch);
                });
            }
        }
        cluster.clock.runFor(2 * SECOND_NS);
        intactRuns.forgetAffectedRuns(inspector);
        RUN_IDS.forEach(intactRuns::addRun);
    }

    @Test
    void shouldListNoStreamAndRecheckNoRunWhileIdle() throws IOException {
        assertThat(cluster.network.listedStreamCount).isGreaterThan(keys.size());
        cluster.network.listedStreamCount = 0;

        cluster.clock.runFor(60 * SECOND_NS);

        assertThat(cluster.network.listedStreamCount).isZero();
        assertThat(listIntactRuns()).isEqualTo(RUN_IDS);
    }

    @Test
    void shouldRefillAnEmptyDiskAlthoughAPeerRestartsDuringItsListing() throws IOException {
        SimulatedNode node = cluster.nodes.get(0);
        cluster.createClient(0).recoverStream(keys.getLast());
        cluster.clock.runFor(2 * SECOND_NS);
        cluster.nodes.get(2).crashReplica(SECOND_NS, () -> {});
        node.crashReplica(0, () -> node.disk.restoreSnapshot(new TreeMap<>()));
        waitUntil(() -> node.process.isAlive()
                && node.replica.describeStream(keys.getFirst()).resultNow().writerId() == 1);
        assertThat(node.replica.describeStream(keys.getLast()).resultNow().writerId())
                .isZero();
        cluster.nodes.get(1).crashReplica(0, () -> {});

        waitUntilCurrent();

        assertThat(keys)
                .allMatch(key -> node.replica.describeStream(key).resultNow().containsOffset(0));
        assertThat(node.replica.describeStream(keys.getLast()).resultNow().fenced())
                .isTrue();
    }

    @Test
    void shouldRepairAnUnchangedStreamThatTheScrubFindsCorruptAndRecheckOnlyItsRun() throws IOException {
        SimulatedNode node = cluster.nodes.get(0);
        String name = keys.get(STREAMS_PER_RUN) + ".stream";
        byte[] intact = node.disk.readBytes(name, 0, Batch.MIN_BYTES);
        node.disk.openFile(name).writeBytes(0, new byte[Batch.MIN_BYTES]);

        cluster.clock.runFor(keys.size() * SECOND_NS / 2);

        assertThat(node.disk.readBytes(name, 0, Batch.MIN_BYTES)).isEqualTo(intact);
        assertThat(listIntactRuns()).containsExactly("first", "third");
    }

    @Test
    void shouldRetryAFenceOfAPeerThatTheDiskFailedToWrite() {
        SimulatedNode node = cluster.nodes.get(0);
        node.disk.failureProbability = 1;
        var _ = cluster.nodes.get(1).replica.fenceStream(keys.getFirst());
        cluster.clock.runFor(5 * SECOND_NS);

        node.disk.failureProbability = 0;
        cluster.clock.runFor(2 * SECOND_NS);

        assertThat(node.disk.createSnapshot()).containsKey(keys.getFirst() + ".fenced");
    }

    @Test
    void shouldRecheckOnlyADeletedRun() throws IOException {
        cluster.createClient(0).deleteRun("second");
        cluster.clock.runFor(2 * SECOND_NS);

        assertThat(listIntactRuns()).containsExactly("first", "third");
        assertThat(hasRun("second")).isFalse();
        assertThat(hasRun("third")).isTrue();
    }

    @Test
    void shouldRecheckEveryRunAfterARestoreOfAllDisks() throws IOException {
        cluster.nodes.forEach(node -> node.crashReplica(0, () -> {
            var snapshot = node.disk.createSnapshot();
            snapshot.remove(keys.getLast() + ".stream");
            node.disk.restoreSnapshot(snapshot);
        }));
        waitUntilCurrent();

        assertThat(listIntactRuns()).isEmpty();
        assertThat(hasRun("second")).isTrue();
        assertThat(hasRun("third")).isFalse();
    }

    @Test
    void shouldRecheckEveryRunOnceWhenAReplicaBecomesSilent() throws IOException {
        cluster.nodes.get(0).process.kill();
        assertThat(listIntactRuns()).isEmpty();

        intactRuns.addRun("first");

        assertThat(listIntactRuns()).containsExactly("first");
    }

    @Test
    void shouldCountOnlyTheBytesThatAMajorityHoldsFromTheExpectedWriter() throws IOException {
        StreamKey key = new StreamKey("aborted", new StreamId(0, 0, 0));
        HashChain chain = new HashChain(key.runId(), key.stream());
        cluster.nodes.get(0).disk.failureProbability = 1;
        Batch first = chain.createBatch(1, List.of());
        cluster.nodes.forEach(node -> {
            var _ = node.replica.appendBatch(key, first);
        });
        cluster.clock.runFor(SECOND_NS);
        cluster.nodes.get(1).disk.failureProbability = 1;
        var _ = cluster.nodes.get(2).replica.appendBatch(key, chain.createBatch(1, List.of()));
        cluster.clock.runFor(SECOND_NS / 100);

        assertThat(inspector.hasStreams(key.runId(), Map.of(key.stream(), chain.getEndOffset())))
                .isTrue();
        assertThat(inspector.measureReplicatedBytes(key.runId(), Map.of(key.stream(), 1L)))
                .isEqualTo(Map.of(key.stream(), first.getEndOffset()));
        assertThat(inspector.measureReplicatedBytes(key.runId(), Map.of(key.stream(), 3L)))
                .isEqualTo(Map.of(key.stream(), 0L));
    }

    private boolean hasRun(String runId) throws IOException {
        return inspector.hasStreams(
                runId,
                keys.stream().filter(key -> key.runId().equals(runId)).collect(Collectors.toMap(StreamKey::stream, _ ->
                        (long) Batch.MIN_BYTES)));
    }

    private List<String> listIntactRuns() throws IOException {
        intactRuns.forgetAffectedRuns(inspector);
        return RUN_IDS.stream().filter(intactRuns::containsRun).toList();
    }

    private void waitUntilCurrent() {
        waitUntil(() -> cluster.nodes.stream()
                .allMatch(node -> node.process.isAlive() && node.replica.getState() == ReplicaState.CURRENT));
    }

    private void waitUntil(BooleanSupplier condition) {
        for (long deadlineNs = cluster.clock.getNanoTime() + 60 * SECOND_NS;
                !condition.getAsBoolean();
                cluster.clock.runFor(50_000)) {
            assertThat(cluster.clock.getNanoTime()).isLessThan(deadlineNs);
        }
    }
}
