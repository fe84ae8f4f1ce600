package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RecordId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs the production writer, replica, recovery and reader under seeded faults. A fault period and a liveness check
 * come first. Then, during a second fault period, each lane is sealed or recovered and its evidence is checked.
 */
final class Simulation {
    static final int LANE_COUNT = 3;
    private static final long PERIOD_NS = 1_500_000_000;

    enum Ending {
        SEALED,
        WRITER_KILLED,
        LIVE_WRITER_FENCED,
        SECOND_WRITER
    }

    /** What became of a lane. Equal seeds give equal results. */
    record LaneResult(Ending ending, List<StreamSeal> exported, int acknowledgedCount, int movedCount, int lostCount) {}

    final SimulatedCluster cluster;
    private final boolean losesManyDisks;
    private final FaultInjector faults;

    Simulation(long seed, boolean losesManyDisks) {
        this.cluster = new SimulatedCluster(seed, 1 + Math.floorMod(seed, 2));
        this.losesManyDisks = losesManyDisks;
        this.faults = new FaultInjector(cluster, losesManyDisks);
    }

    List<LaneResult> runToEnd() throws IOException {
        List<Throwable> uncaught = new ArrayList<>();
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> uncaught.add(failure));
        try {
            return runPeriods();
        } finally {
            Thread.currentThread().setUncaughtExceptionHandler(null);
            assertThat(uncaught).isEmpty();
        }
    }

    private List<LaneResult> runPeriods() throws IOException {
        List<SimulatedLane> lanes = IntStream.range(0, LANE_COUNT)
                .mapToObj(lane -> new SimulatedLane(cluster, lane, 1))
                .toList();
        lanes.forEach(lane -> lane.appending = true);
        faults.schedulePeriod(PERIOD_NS);
        cluster.clock.runFor(PERIOD_NS);
        lanes.forEach(lane -> lane.appending = false);
        cluster.clock.runFor(2 * FaultInjector.MAX_FAULT_NS);
        waitUntil(
                "every record is acknowledged",
                () -> lanes.stream().allMatch(lane -> lane.acknowledged.size() == lane.appended.size()));
        waitUntil("every batch has three copies", cluster::hasThreeCopies);

        lanes.forEach(lane -> lane.appending = true);
        faults.schedulePeriod(PERIOD_NS);
        List<LaneResult> results = new ArrayList<>();
        for (SimulatedLane lane : lanes) {
            cluster.clock.runFor(cluster.random.nextLong(PERIOD_NS / 2));
            results.add(endLane(lane, Ending.values()[cluster.random.nextInt(Ending.values().length)]));
        }
        return results;
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
            assertThat(pollCount)
                    .as("100 ms intervals after healing until %s", description)
                    .isLessThan(200);
            cluster.clock.runFor(100_000_000);
        }
    }

    private LaneResult endLane(SimulatedLane lane, Ending ending) throws IOException {
        List<SimulatedLane> writers = new ArrayList<>(List.of(lane));
        if (ending == Ending.WRITER_KILLED) {
            lane.process.kill();
        } else if (ending == Ending.SECOND_WRITER) {
            writers.add(new SimulatedLane(cluster, lane.lane, 2));
            writers.getLast().appending = true;
            cluster.clock.runFor(PERIOD_NS / 4);
        }
        List<StreamSeal> seals = ending == Ending.SEALED || ending == Ending.SECOND_WRITER
                ? lane.sealStreams(losesManyDisks)
                : lane.recoverStreams();
        // A fenced or second writer gets time to collect acks that the seal does not cover.
        cluster.clock.runFor(cluster.random.nextLong(PERIOD_NS / 2));
        return checkEvidence(ending, writers, seals);
    }

    private LaneResult checkEvidence(Ending ending, List<SimulatedLane> writers, List<StreamSeal> seals)
            throws IOException {
        List<EvidenceRecord> stored = new ArrayList<>();
        List<StreamSeal> exported = new ArrayList<>();
        for (StreamSeal seal : seals) {
            int shard = seal.stream().shard();
            List<EvidenceRecord> records = new ArrayList<>();
            exported.add(cluster.createClient(shard)
                    .copyStream(SimulatedCluster.RUN_ID, seal, batch -> batch.decodeRecords(records::add)));
            assertThat(records.stream().map(EvidenceRecord::id).distinct().count())
                    .as("distinct ids in a stream")
                    .isEqualTo(records.size());
            assertThat(records)
                    .allMatch(record -> writers.getFirst().pinnedShards.getOrDefault(record, shard) == shard);
            stored.addAll(records);
        }
        assertThat(stored).allMatch(record -> writers.stream().anyMatch(writer -> writer.appended.contains(record)));
        Set<EvidenceRecord> distinct = new HashSet<>(stored);
        List<EvidenceRecord> acknowledged =
                writers.stream().flatMap(writer -> writer.acknowledged.stream()).toList();
        List<RecordId> lost = acknowledged.stream()
                .filter(record -> !distinct.contains(record))
                .map(EvidenceRecord::id)
                .toList();
        boolean defective = !exported.equals(seals) || !seals.stream().allMatch(StreamSeal::closedByWriter);
        if (!losesManyDisks || !defective) {
            assertThat(lost)
                    .as("acknowledged records missing from the evidence after %s", ending)
                    .isEmpty();
        }
        if (!losesManyDisks && (ending == Ending.SEALED || ending == Ending.SECOND_WRITER)) {
            assertThat(defective).as("sealed evidence is defective").isFalse();
        }
        return new LaneResult(ending, exported, acknowledged.size(), stored.size() - distinct.size(), lost.size());
    }
}
