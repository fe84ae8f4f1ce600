package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.rpc.ByteRange;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.writer.QuorumWriter;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Failover and back-pressure, in virtual time. The lane prefers shard 0. */
class WriterScenarioTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);
    private final SimulatedLane lane = new SimulatedLane(cluster, 0, 1);

    @Test
    void shouldNotWaitForOneReplicaAfterAnotherHasRejoined() {
        startLoad();
        cluster.nodes
                .get(0)
                .crashReplica(
                        1000 * MILLISECOND_NS, () -> cluster.nodes.get(0).disk.restoreSnapshot(new TreeMap<>()));
        assertThat(measureMaxStallMs(1100)).isLessThan(5);

        cluster.nodes.get(1).process.pauseFor(5000 * MILLISECOND_NS);
        assertThat(measureMaxStallMs(2000)).isLessThan(5);
    }

    @Test
    void shouldLeaveAPausedShardAndReturnToIt() {
        startLoad();
        cluster.listNodes(0).forEach(node -> node.process.pauseFor(2000 * MILLISECOND_NS));
        assertThat(measureMaxStallMs(8000))
                .as("stall while only pinned records wait")
                .isLessThanOrEqualTo(30);
        assertThat(lane.maxUnpinnedLatencyNs / MILLISECOND_NS).isBetween(15L, 30L);

        lane.pinsRecords = false;
        measureMaxStallMs(10);
        List<ByteRange> fallbackRanges = listRanges(1);
        List<ByteRange> preferredRanges = listRanges(0);
        measureMaxStallMs(1000);
        assertThat(listRanges(1)).isEqualTo(fallbackRanges);
        assertThat(listRanges(0)).isNotEqualTo(preferredRanges);
    }

    @Test
    void shouldSetNoTimerWhileIdleAndStillLeaveAPausedShard() {
        SimulatedProcess process = new SimulatedProcess("idle-agent", cluster.clock);
        QuorumWriter writer = QuorumWriter.start(
                new QuorumWriter.Identity(SimulatedCluster.RUN_ID, 0, 1, 1),
                List.of(cluster.createLinks(process, 0), cluster.createLinks(process, 1)),
                0,
                process,
                () -> {});
        cluster.clock.runFor(10_000 * MILLISECOND_NS);
        int timerCount = process.timerCount;
        cluster.clock.runFor(10_000 * MILLISECOND_NS);
        assertThat(process.timerCount).isEqualTo(timerCount);

        AtomicInteger durableCount = new AtomicInteger();
        cluster.listNodes(0).forEach(node -> node.process.pauseFor(2000 * MILLISECOND_NS));
        writer.append(createRecord(1), durableCount::incrementAndGet);
        cluster.clock.runFor(40 * MILLISECOND_NS);
        assertThat(durableCount).hasValue(1);
    }

    @Test
    void shouldApplyBackPressureUntilAMajorityReturns() {
        AtomicInteger drainCount = new AtomicInteger();
        AtomicInteger pendingCount = new AtomicInteger();
        lane.writer.setDrainHandler(drainCount::incrementAndGet);
        cluster.nodes.forEach(node -> node.process.pauseFor(2000 * MILLISECOND_NS));
        while (!lane.writer.isFull()) {
            assertThat(pendingCount.incrementAndGet()).isLessThan(200);
            lane.writer.append(createRecord(100_000), pendingCount::decrementAndGet);
        }
        assertThat(measureMaxStallMs(1000)).isGreaterThan(990);
        assertThat(drainCount).hasValue(0);

        measureMaxStallMs(3000);
        assertThat(lane.writer.isFull()).isFalse();
        assertThat(drainCount).hasValue(1);
        assertThat(pendingCount).hasValue(0);
    }

    @Test
    void shouldCountEachRecordOfAGroupTowardBackPressure() {
        lane.pinsRecords = false;
        while (!lane.writer.isFull()) {
            lane.appendRecord();
        }
        SimulatedLane groupingLane = new SimulatedLane(cluster, 1, 1);
        while (!groupingLane.writer.isFull()) {
            groupingLane.appendGroup(100);
        }

        assertThat(groupingLane.appended.size() - lane.appended.size()).isBetween(0, 99);
    }

    @Test
    void shouldRefuseAnOversizedRecordAndARecordAfterTheSeal() {
        assertThatThrownBy(() -> lane.writer.append(createRecord(Batch.MAX_BYTES), () -> {}))
                .hasMessageContaining("above the limit");
        var seals = lane.writer.seal();
        assertThatThrownBy(lane::appendRecord).hasMessageContaining("after the seal");

        cluster.clock.runUntil(seals::isDone);
        assertThat(seals.join()).hasSize(2).allMatch(StreamSeal::closedByWriter);
    }

    private static EvidenceRecord createRecord(int byteCount) {
        return new EvidenceRecord(new RecordId(0, 0), 0, new RunEvent.HarnessFailed("x".repeat(byteCount)));
    }

    private void startLoad() {
        measureMaxStallMs(1000);
        lane.appending = true;
        measureMaxStallMs(1000);
    }

    private long measureMaxStallMs(int durationMs) {
        long maxStallNs = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            cluster.clock.runFor(MILLISECOND_NS);
            maxStallNs = Math.max(maxStallNs, lane.writer.getStallDurationNs());
        }
        return maxStallNs / MILLISECOND_NS;
    }

    private List<ByteRange> listRanges(int shard) {
        StreamKey key = new StreamKey(SimulatedCluster.RUN_ID, new StreamId(0, 0, shard));
        return cluster.listNodes(shard)
                .getFirst()
                .replica
                .describeStream(key)
                .resultNow()
                .ranges();
    }
}
