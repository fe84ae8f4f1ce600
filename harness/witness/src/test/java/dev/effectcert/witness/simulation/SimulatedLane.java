package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.writer.QuorumWriter;
import dev.effectcert.witness.writer.RecordGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drives a production writer, and remembers what it appended and what was acknowledged. */
final class SimulatedLane {
    final int lane;
    final SimulatedProcess process;
    final QuorumWriter writer;
    final Set<EvidenceRecord> appended = new HashSet<>();
    final List<EvidenceRecord> acknowledged = new ArrayList<>();
    final Map<EvidenceRecord, Integer> pinnedShards = new HashMap<>();
    boolean appending;
    boolean pinsRecords = true;
    long maxUnpinnedLatencyNs;
    private final SimulatedCluster cluster;
    private final int instance;
    private long lastAcknowledgedSequence = -1;

    SimulatedLane(SimulatedCluster cluster, int lane, int instance) {
        this.cluster = cluster;
        this.lane = lane;
        this.instance = instance;
        process = new SimulatedProcess("agent", cluster.clock);
        writer = QuorumWriter.start(
                new QuorumWriter.Identity(SimulatedCluster.RUN_ID, 0, lane, instance),
                IntStream.range(0, cluster.shardCount)
                        .mapToObj(shard -> cluster.createLinks(process, shard))
                        .toList(),
                lane % cluster.shardCount,
                process,
                () -> {});
        process.execute(this::appendRecords);
    }

    List<StreamSeal> sealStreams(boolean recoversOnFailure) throws IOException {
        appending = false;
        var seals = writer.seal();
        cluster.clock.runUntil(seals::isDone);
        return recoversOnFailure && seals.isCompletedExceptionally() ? recoverStreams() : seals.join();
    }

    List<StreamSeal> recoverStreams() throws IOException {
        List<StreamSeal> seals = new ArrayList<>();
        for (int shard = 0; shard < cluster.shardCount; shard++) {
            seals.add(cluster.createClient(shard)
                    .recoverStream(new StreamKey(SimulatedCluster.RUN_ID, new StreamId(0, lane, shard))));
        }
        return seals;
    }

    private void appendRecords() {
        for (int count = cluster.random.nextInt(4); appending && count > 0; count--) {
            if (count == 3) {
                appendGroup(2);
            } else {
                appendRecord();
            }
        }
        process.scheduleTask(Duration.ofNanos(cluster.random.nextLong(20_000_000)), this::appendRecords);
    }

    void appendRecord() {
        EvidenceRecord record = createRecord();
        if (pinsRecords && cluster.random.nextInt(10) == 0) {
            pinnedShards.put(record, cluster.random.nextInt(cluster.shardCount));
            writer.appendToShard(pinnedShards.get(record), record, () -> acknowledged.add(record));
        } else {
            writer.append(record, () -> acknowledgeUnpinned(record));
        }
    }

    void appendGroup(int recordCount) {
        List<EvidenceRecord> records =
                Stream.generate(this::createRecord).limit(recordCount).toList();
        RecordGroup group = new RecordGroup();
        records.forEach(group::addRecord);
        writer.appendGroup(group, () -> records.forEach(this::acknowledgeUnpinned));
    }

    private EvidenceRecord createRecord() {
        int sequence = appended.size();
        var record = new EvidenceRecord(
                new RecordId(0, sequence),
                process.getNanoTime(),
                new Attempt(sequence, new Sender(lane, instance), "l", "d", "e", ""));
        appended.add(record);
        return record;
    }

    private void acknowledgeUnpinned(EvidenceRecord record) {
        assertThat(record.id().sequence()).as("ack order").isGreaterThan(lastAcknowledgedSequence);
        lastAcknowledgedSequence = record.id().sequence();
        maxUnpinnedLatencyNs = Math.max(maxUnpinnedLatencyNs, process.getNanoTime() - record.timeNs());
        acknowledged.add(record);
    }
}
