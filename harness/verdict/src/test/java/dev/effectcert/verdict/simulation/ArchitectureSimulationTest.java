package dev.effectcert.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Outcome;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link LeaseSimulationTest}, and with its system properties, for engines with pools, members and pushing servers. */
class ArchitectureSimulationTest {
    private static final int DEFAULT_COUNT = 1000;

    /** A judge that blocked every repeat would give no wrong verdict, so the shares that pass and fail have bounds too. */
    @ParameterizedTest
    @CsvSource({"POOLED, 0.85", "MEMBERS, 0.85", "PUSHED_LEASES, 0.75", "OPEN_CALLS, 0.75"})
    void shouldGiveNoWrongVerdict(Architecture architecture, double minPassingShare) {
        List<JudgedHistory> histories = JudgedHistory.judgeSeeds(
                Long.getLong("simulation.firstSeed", 1),
                Integer.getInteger("simulation.count", DEFAULT_COUNT),
                createSimulator(architecture));
        System.out.println(architecture + ": " + new SummaryTable(histories).formatSummary());

        LeaseSimulationTest.assertNoWrongVerdict(histories);
        assertThat(computeShare(
                        histories.stream()
                                .filter(JudgedHistory::isCorrectEngine)
                                .toList(),
                        Outcome.PASS))
                .isGreaterThan(minPassingShare);
        assertThat(computeShare(
                        histories.stream().filter(JudgedHistory::hasViolation).toList(), Outcome.FAIL))
                .isGreaterThan(0.4);
    }

    /** Each seed once failed a correct engine, or excused a repeat by a member that had not yet served its owner. */
    @ParameterizedTest
    @CsvSource({"POOLED, 2036", "OPEN_CALLS, 564", "OPEN_CALLS, 1973"})
    void shouldGiveNoWrongVerdictOnRareSeeds(Architecture architecture, long seed) {
        LeaseSimulationTest.assertNoWrongVerdict(JudgedHistory.judgeSeeds(seed, 1, createSimulator(architecture)));
    }

    /** Both defects act only beside a fault, which the oracle lets excuse anything. */
    @Test
    void shouldFailTheMutantsWhoseFaultCannotHaveCausedTheRepeat() {
        for (Mutation mutation : List.of(Mutation.STALE_ATTEMPT_ERROR, Mutation.ORPHANS_REQUEUED)) {
            assertThat(LongStream.rangeClosed(1, 10_000)
                            .filter(seed -> EngineDesign.drawDesign(new RandomSource(seed), Architecture.PUSHED_LEASES)
                                    .hasMutation(mutation))
                            .mapToObj(createSimulator(Architecture.PUSHED_LEASES))
                            .map(JudgedHistory::judgeSimulation)
                            .filter(history -> history.hasViolationWith(Incidents.Exposure.FAULT))
                            .anyMatch(history -> history.getOutcome() == Outcome.FAIL))
                    .as("a history of %s fails", mutation)
                    .isTrue();
        }
    }

    private static LongFunction<Simulation> createSimulator(Architecture architecture) {
        return seed -> Simulation.runSimulation(seed, new Simulation.Options(false, null, false, false, architecture));
    }

    private static double computeShare(List<JudgedHistory> histories, Outcome outcome) {
        return (double) histories.stream()
                        .filter(history -> history.getOutcome() == outcome)
                        .count()
                / histories.size();
    }
}
