package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.witness.reader.ShardClient;
import dev.effectcert.witness.replica.ReplicaState;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.StreamKey;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings that random faults rarely produce. */
class ReplicaScenarioTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final StreamKey KEY = new StreamKey(SimulatedCluster.RUN_ID, new StreamId(0, 0, 0));

    private final SimulatedCluster cluster = new SimulatedCluster(1, 1);
    private final SimulatedLane lane = new SimulatedLane(cluster, 0, 1);

    @Test
    void shouldNotCountAVoteThatPrecedesTheLossOfTheVotersDisk() throws IOException {
        cluster.clock.runFor(SECOND_NS);
        blockOnly("agent>node0", "agent>node2", "node1>node0", "node1>node2");
        lane.appendRecord();
        cluster.clock.runFor(SECOND_NS / 100);
        eraseDisk(1);
        blockOnly("agent>node0", "agent>node1", "agent>node2");
        cluster.clock.runFor(2 * SECOND_NS);
        blockOnly("agent>node1", "agent>node2", "node0>node1", "node0>node2", "node0>coordinator");
        cluster.clock.runFor(2 * SECOND_NS);

        assertThat(recoverRecords()).containsAll(lane.acknowledged);
    }

    @Test
    void shouldRelearnAFenceBeforeVotingWithAnEmptyDisk() throws IOException {
        cluster.clock.runFor(SECOND_NS);
        blockOnly("coordinator>node2", "node0>node2", "node1>node2");
        recoverRecords();
        eraseDisk(1);
        blockOnly("node0>node1", "node0>node2");
        lane.appendRecord();
        cluster.clock.runFor(5 * SECOND_NS);
        assertThat(cluster.nodes.get(1).replica.getState()).isEqualTo(ReplicaState.STALE);

        blockOnly();
        cluster.clock.runFor(5 * SECOND_NS);

        assertThat(lane.acknowledged).isEmpty();
        assertThat(lane.writer.seal().exceptionNow()).hasMessageContaining("fenced");
    }

    @Test
    void shouldNotCountAStaleReplicaTowardAFence() throws IOException {
        cluster.clock.runFor(SECOND_NS);
        blockOnly("agent>node2", "node0>node2", "node1>node2");
        lane.appendRecord();
        cluster.clock.runFor(SECOND_NS);
        eraseDisk(1);
        blockOnly("node0>node1", "node0>node2", "node0>coordinator");

        assertThatThrownBy(this::recoverRecords).hasMessageContaining("has not caught up");
        blockOnly();
        assertThat(recoverRecords()).hasSize(1).isEqualTo(lane.acknowledged);
    }

    @Test
    void shouldNotAcknowledgeWhileTwoDisksAreFull() {
        cluster.clock.runFor(SECOND_NS);
        cluster.nodes.get(0).disk.failureProbability = 1;
        cluster.nodes.get(1).disk.failureProbability = 1;
        lane.appendRecord();
        cluster.clock.runFor(5 * SECOND_NS);
        assertThat(lane.acknowledged).isEmpty();
        assertThat(lane.writer.getStallDurationNs()).isGreaterThan(4 * SECOND_NS);
        assertThat(cluster.nodes.get(0).replica.getState()).isEqualTo(ReplicaState.DISK_FAILING);

        cluster.nodes.get(1).disk.failureProbability = 0;
        cluster.clock.runFor(SECOND_NS / 10);

        assertThat(lane.acknowledged).hasSize(1);
        assertThat(lane.writer.getStallDurationNs()).isZero();
    }

    @Test
    void shouldNotRestoreADeletedRunFromAnOldDisk() throws IOException {
        lane.appending = true;
        cluster.clock.runFor(SECOND_NS);
        cluster.nodes.get(2).crashReplica(SECOND_NS, () -> {});

        cluster.createClient(0).deleteRun(SimulatedCluster.RUN_ID);
        cluster.clock.runFor(5 * SECOND_NS);

        assertThat(cluster.nodes)
                .allSatisfy(node -> assertThat(node.disk.listFiles()).containsExactly("run-1.deleted"));
    }

    @Test
    void shouldSyncWhatAKilledProcessLeftInThePageCache() throws IOException {
        String name = KEY + ".stream";
        SimulatedNode node = cluster.nodes.get(2);
        cluster.clock.runFor(SECOND_NS);
        node.crashReplica(2 * SECOND_NS, () -> {});
        lane.appendRecord();
        cluster.clock.runFor(SECOND_NS);
        byte[] content = cluster.nodes.get(0).disk.createSnapshot().get(name);
        node.disk.openFile(name).writeBytes(0, content);

        cluster.clock.runFor(2 * SECOND_NS);

        assertThat(node.disk.createSnapshot().get(name)).isEqualTo(content);
    }

    @Test
    void shouldNotBeCurrentBeforeItHasVerifiedACompleteStream() throws IOException {
        String name = KEY + ".stream";
        SimulatedNode node = cluster.nodes.get(2);
        cluster.clock.runFor(SECOND_NS);
        // Start-up reads only the first MiB of a complete stream.
        while (node.replica.describeStream(KEY).resultNow().ranges().stream()
                .noneMatch(range -> range.end() > 3 << 20)) {
            IntStream.range(0, 1000).forEach(_ -> lane.appendRecord());
            cluster.clock.runFor(SECOND_NS / 10);
        }
        var _ = lane.writer.seal();
        cluster.clock.runFor(SECOND_NS);
        byte[] intact = node.disk.readBytes(name, 2 << 20, 1);
        node.disk.openFile(name).writeBytes(2 << 20, new byte[] {(byte) ~intact[0]});

        node.crashReplica(0, () -> {});
        int elapsedMs = 0;
        do {
            cluster.clock.runFor(SECOND_NS / 1000);
        } while (node.replica.getState() != ReplicaState.CURRENT && ++elapsedMs < 10_000);

        assertThat(node.replica.getState()).isEqualTo(ReplicaState.CURRENT);
        assertThat(node.disk.readBytes(name, 2 << 20, 1)).isEqualTo(intact);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void shouldNotWaitForASlowReplica(int slowIndex) throws IOException {
        cluster.clock.runFor(SECOND_NS);
        while (cluster.nodes.getFirst().replica.describeStream(KEY).resultNow().ranges().stream()
                .noneMatch(range -> range.end() > 3 << 20)) {
            IntStream.range(0, 1000).forEach(_ -> lane.appendRecord());
            cluster.clock.runFor(SECOND_NS / 10);
        }
        StreamSeal seal = cluster.createClient(0).recoverStream(KEY);
        SimulatedProcess coordinator = new SimulatedProcess("coordinator", cluster.clock);
        List<ReplicaApi> links = new ArrayList<>(cluster.createLinks(coordinator, 0));
        AtomicInteger slowReadCount = new AtomicInteger();
        links.set(slowIndex, (ReplicaApi) Proxy.newProxyInstance(
                ReplicaApi.class.getClassLoader(), new Class<?>[] {ReplicaApi.class}, (_, method, arguments) -> {
                    CompletableFuture<?> response =
                            (CompletableFuture<?>) method.invoke(cluster.nodes.get(slowIndex).replica, arguments);
                    if (!method.getName().equals("readBatches")) {
                        return response;
                    }
                    slowReadCount.incrementAndGet();
                    CompletableFuture<Boolean> delay = new CompletableFuture<>();
                    cluster.clock.scheduleTask(60 * SECOND_NS, () -> delay.complete(true));
                    return delay.thenCompose(_ -> response);
                }));

        long startNs = cluster.clock.getNanoTime();
        StreamSeal copied =
                new ShardClient(coordinator, links, Duration.ofSeconds(30)).copyStream(KEY.runId(), seal, _ -> {});

        assertThat(copied).isEqualTo(seal);
        assertThat(cluster.clock.getNanoTime() - startNs).isLessThan(2 * SECOND_NS);
        assertThat(slowReadCount).hasValueLessThanOrEqualTo(1);
    }

    private List<EvidenceRecord> recoverRecords() throws IOException {
        List<EvidenceRecord> records = new ArrayList<>();
        ShardClient client = cluster.createClient(0);
        client.copyStream(KEY.runId(), client.recoverStream(KEY), batch -> batch.decodeRecords(records::add));
        return records;
    }

    private void eraseDisk(int nodeIndex) {
        SimulatedNode node = cluster.nodes.get(nodeIndex);
        node.crashReplica(0, () -> node.disk.restoreSnapshot(new TreeMap<>()));
    }

    private void blockOnly(String... directions) {
        cluster.network.blockedDirections.clear();
        for (String direction : directions) {
            String[] names = direction.split(">", 2);
            cluster.network.blockedDirections.add(new SimulatedNetwork.Direction(names[0], names[1]));
        }
    }
}
