package dev.effectcert.witness.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.verdict.Status;
import dev.effectcert.witness.simulation.Simulation.LaneResult;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code -Dsimulation.seed=N} replays one seed, and {@code -Dsimulation.seedCount=N} runs seeds 1 to N. */
class WitnessSimulationTest {
    private static final Long REPLAYED_SEED = Long.getLong("simulation.seed");
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 300);

    @Test
    void shouldKeepEveryAcknowledgedRecordWhenOneDiskIsLostAtATime() {
        List<LaneResult> results = runSeeds(listSeeds(), seed -> new Simulation(seed, false));

        if (REPLAYED_SEED == null) {
            assertThat(results).extracting(LaneResult::ending).contains(Simulation.Ending.values());
            assertThat(results)
                    .allMatch(result -> result.acknowledgedCount() > 100)
                    .anyMatch(result -> result.movedCount() > 0);
        }
    }

    @Test
    void shouldReportADefectWhenManyLostDisksLoseARecord() {
        List<LaneResult> results = runSeeds(listSeeds(), seed -> new Simulation(seed, true));

        if (REPLAYED_SEED == null) {
            assertThat(results)
                    .anyMatch(result -> result.ending() == Simulation.Ending.SEALED && result.lostCount() > 0);
        }
    }

    @Test
    void shouldJudgeExactlyOrReportIncompleteEvidence() {
        Set<Status> statuses = ConcurrentHashMap.newKeySet();
        // A seed costs several times as much here.
        listSeeds()
                .limit(Math.ceilDiv(SEED_COUNT, 6))
                .parallel()
                .forEach(seed -> assertThatCode(
                                () -> statuses.add(new JudgedSimulation(seed, seed % 2 == 0).runAndCheckVerdict()))
                        .as("-Dsimulation.seed=%s", seed)
                        .doesNotThrowAnyException());

        if (REPLAYED_SEED == null) {
            assertThat(statuses).containsExactlyInAnyOrder(Status.MET, Status.RUNNER_BLOCKED);
        }
    }

    @Test
    void shouldReplayASeedExactly() {
        assertThat(runSeeds(LongStream.rangeClosed(1, 10), seed -> new Simulation(seed, true)))
                .isEqualTo(runSeeds(LongStream.rangeClosed(1, 10), seed -> new Simulation(seed, true)));
    }

    @Test
    void shouldDetectAnAckBeforeFsync() {
        assertThatThrownBy(() -> runSeeds(LongStream.rangeClosed(1, 10), seed -> {
                    Simulation simulation = new Simulation(seed, false);
                    simulation.cluster.nodes.forEach(node -> node.disk.ignoresFsync = true);
                    return simulation;
                }))
                .cause()
                .hasMessageContaining("acknowledged records missing");
    }

    private static LongStream listSeeds() {
        return REPLAYED_SEED == null ? LongStream.rangeClosed(1, SEED_COUNT) : LongStream.of(REPLAYED_SEED);
    }

    private static List<LaneResult> runSeeds(LongStream seeds, LongFunction<Simulation> factory) {
        var failures = new ConcurrentSkipListMap<Long, Throwable>();
        List<LaneResult> results = seeds.parallel()
                .boxed()
                .flatMap(seed -> {
                    try {
                        return factory.apply(seed).runToEnd().stream();
                    } catch (IOException | RuntimeException | AssertionError e) {
                        failures.put(seed, e);
                        return Stream.empty();
                    }
                })
                .toList();
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    failures.size() + " seeds failed; replay the first with -Dsimulation.seed=" + failures.firstKey(),
                    failures.firstEntry().getValue());
        }
        return results;
    }
}
