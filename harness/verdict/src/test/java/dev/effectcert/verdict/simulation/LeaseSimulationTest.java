package dev.effectcert.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.simulation.Incidents.Exposure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/**
 * Compares the judge with the truth of simulated histories. The system properties {@code simulation.count} and {@code
 * simulation.firstSeed} select the seeds, and {@code simulation.print} prints the history of one seed.
 */
class LeaseSimulationTest {
    private static final int DEFAULT_COUNT = 10_000;
    private static final double REFERENCE_COUNT = 50_000;
    private static final double MARGIN_IN_STANDARD_ERRORS = 3;
    private static final int MAX_PRINTED_HISTORIES = 3;

    private static List<JudgedHistory> histories;

    @BeforeAll
    static void judgeHistories() {
        histories = JudgedHistory.judgeSeeds(
                Long.getLong("simulation.firstSeed", 1),
                Integer.getInteger("simulation.count", DEFAULT_COUNT),
                Simulation::runSimulation);
        System.out.println(new SummaryTable(histories).formatSummary());
        Long printedSeed = Long.getLong("simulation.print");
        if (printedSeed != null) {
            System.out.println(HistoryPrinter.formatHistory(JudgedHistory.judgeSeed(printedSeed)));
        }
    }

    @Test
    void shouldGiveNoWrongVerdict() {
        assertNoWrongVerdict(histories);
    }

    /** The first two once failed a permitted repeat. The others passed a skipped wait, twice, and a rerun after completion. */
    @Test
    void shouldGiveNoWrongVerdictOnRareSeeds() {
        assertNoWrongVerdict(LongStream.of(18366, 86063, 93900, 99779, 68675)
                .mapToObj(JudgedHistory::judgeSeed)
                .toList());
    }

    /** A watch that was open during the next step once counted as a late grant of the abandoned one. */
    @Test
    void shouldFailAnAbandonmentThatOnlyAWatchAccompanied() {
        assertNoWrongVerdict(List.of(JudgedHistory.judgeSimulation(
                Simulation.runSimulation(5035816, new Simulation.Options(false, false, false, true)))));
    }

    /** Those closes are noise then, which the oracle lets excuse nothing. */
    @Test
    void shouldGiveNoWrongVerdictIfClaimsAheadIsDeclaredAndTheStoreClosesConnections() {
        assertNoWrongVerdictWithClaimsAhead(/* storeClosesConnections= */ true, /* holdsSuccessors= */ false);
    }

    /** An execution can then meet noise long after an earlier delay that it survived. */
    @Test
    void shouldGiveNoWrongVerdictIfClaimsAheadIsDeclaredAndSuccessorsAreSlow() {
        assertNoWrongVerdictWithClaimsAhead(/* storeClosesConnections= */ false, /* holdsSuccessors= */ true);
    }

    private static void assertNoWrongVerdictWithClaimsAhead(boolean storeClosesConnections, boolean holdsSuccessors) {
        List<JudgedHistory> declared =
                JudgedHistory.judgeSeeds(Long.getLong("simulation.firstSeed", 1), histories.size() / 2, seed -> {
                    boolean claimsAhead =
                            EngineDesign.drawDesign(new RandomSource(seed)).keepsLeaseInWait();
                    return Simulation.runSimulation(
                            seed, new Simulation.Options(false, claimsAhead, storeClosesConnections, holdsSuccessors));
                });
        System.out.println(new SummaryTable(declared).formatSummary());
        assertNoWrongVerdict(declared);
    }

    static void assertNoWrongVerdict(List<JudgedHistory> judgedHistories) {
        List<JudgedHistory> wrong = judgedHistories.stream()
                .filter(history -> !history.errors().isEmpty())
                .toList();
        wrong.stream()
                .limit(MAX_PRINTED_HISTORIES)
                .map(HistoryPrinter::formatHistory)
                .forEach(System.out::println);
        assertThat(wrong.stream().map(JudgedHistory::seed))
                .as("seeds with a wrong verdict")
                .isEmpty();
    }

    @Test
    void shouldFailEveryMutant() {
        assertThat(histories.stream()
                        .filter(history -> history.hasViolation() && history.getOutcome() == Outcome.FAIL)
                        .map(history -> history.design().mutation())
                        .distinct())
                .containsAll(Mutation.listPlainMutations().stream()
                        .filter(mutation -> mutation != Mutation.NONE && mutation != Mutation.UNFENCED_WAIT)
                        .toList())
                .doesNotContain(Mutation.NONE);
        // This one leaves the records of a correct engine that claims steps ahead.
        assertThat(histories.stream()
                        .filter(history -> history.hasViolation() && history.getOutcome() == Outcome.BLOCKED)
                        .map(history -> history.design().mutation()))
                .contains(Mutation.UNFENCED_WAIT);
    }

    /** A judge that blocked every repeat would give no wrong verdict. */
    @Test
    void shouldPassMostRepeatsAndAbandonmentsOfCorrectEnginesUnderFaults() {
        List<Outcome> outcomes = histories.stream()
                .filter(history -> history.isCorrectEngine() && (history.hasRepeat() || history.hasMissingEffect()))
                .filter(history -> !history.hasOnlyNoise())
                .map(JudgedHistory::getOutcome)
                .toList();
        assertThat(outcomes).hasSizeGreaterThan(histories.size() / 10);
        // The others lost their step to noise, or to a hold that was shorter than its timeout.
        assertShareAtMost(outcomes, outcome -> outcome != Outcome.PASS, 0.025);
    }

    @Test
    void shouldPassNearlyAllRepeatsOfCorrectEnginesWithoutNoise() {
        List<Outcome> outcomes = listOutcomesWithoutNoise();
        assertThat(outcomes).hasSizeGreaterThan(histories.size() / 40);
        assertShareAtMost(outcomes, outcome -> outcome != Outcome.PASS, 0.006);
    }

    /** The oracle permits any outcome for one violation beside a fault, so their shares show a lenient rule too. */
    @Test
    void shouldFailMostViolationsBesideAFault() {
        List<Outcome> outcomes = listOutcomesBesideAFault();

        assertShareAtMost(outcomes, outcome -> outcome != Outcome.FAIL, 0.54);
        assertShareAtMost(outcomes, outcome -> outcome == Outcome.PASS, 0.21);
    }

    /** Fixed seeds have no sampling error, so their counts show a change of a few histories. */
    @Test
    @DisabledIfSystemProperty(named = "simulation.count", matches = ".*")
    @DisabledIfSystemProperty(named = "simulation.firstSeed", matches = ".*")
    void shouldDoNoWorseOnTheDefaultSeeds() {
        // Together, the two bounds require that more than 99% pass.
        assertThat(listOutcomesWithoutNoise())
                .hasSizeGreaterThan(400)
                .filteredOn(outcome -> outcome != Outcome.PASS)
                .hasSizeLessThanOrEqualTo(4);

        List<Outcome> outcomes = listOutcomesBesideAFault();

        assertThat(Collections.frequency(outcomes, Outcome.FAIL)).isGreaterThanOrEqualTo(460);
        assertThat(Collections.frequency(outcomes, Outcome.PASS)).isLessThanOrEqualTo(179);
        assertThat(histories.stream()
                        .filter(history -> history.isCorrectEngine() && history.getOutcome() != Outcome.PASS))
                .hasSizeLessThanOrEqualTo(260);
        assertThat(histories.stream()
                        .filter(history ->
                                history.hasViolationWith(Exposure.NOISE) && history.getOutcome() == Outcome.FAIL)
                        .count())
                .isGreaterThanOrEqualTo(411);
    }

    /** Such a violation leaves the records of a permitted repeat. */
    @Test
    void limitSomeViolationsBesideAFaultPass() {
        assertThatThrownBy(() -> assertThat(Collections.frequency(listOutcomesBesideAFault(), Outcome.PASS))
                        .as("passing violations")
                        .isZero())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("passing violations");
    }

    private static List<Outcome> listOutcomesWithoutNoise() {
        return histories.stream()
                .filter(history -> !history.hasViolation() && history.hasRepeat() && !history.hasNoise())
                .map(JudgedHistory::getOutcome)
                .toList();
    }

    private static List<Outcome> listOutcomesBesideAFault() {
        return histories.stream()
                .filter(history -> history.hasViolationWith(Exposure.FAULT))
                .map(JudgedHistory::getOutcome)
                .toList();
    }

    /** {@code share} was measured on seeds 2,000,001 to 2,050,000. The margin is the sampling error of both ranges. */
    private static void assertShareAtMost(List<Outcome> outcomes, Predicate<Outcome> condition, double share) {
        double margin = MARGIN_IN_STANDARD_ERRORS
                * Math.sqrt(share * (1 - share) / outcomes.size() * (1 + histories.size() / REFERENCE_COUNT));

        assertThat((double) outcomes.stream().filter(condition).count() / outcomes.size())
                .isLessThanOrEqualTo(share + margin);
    }

    @Test
    void shouldHaveViolationsWithEveryExposure() {
        assertThat(Exposure.values())
                .allSatisfy(exposure -> assertThat(histories.stream()
                                .filter(history ->
                                        history.design().isEffectivelyOnce() && history.hasViolationWith(exposure)))
                        .isNotEmpty());
    }

    @Test
    void shouldApplyEveryKindOfFault() {
        List<String> expected = new ArrayList<>(List.of(
                Fault.Role.SERVICES.name(),
                JudgedHistory.UNCONFIRMED_FAULT,
                JudgedHistory.HELD_MESSAGE,
                JudgedHistory.FAILED_BODY));
        EnumSet.complementOf(EnumSet.of(Fault.Kind.PARTITION)).forEach(kind -> expected.add(kind.name()));
        EnumSet.allOf(UnplannedFaults.Kind.class).forEach(kind -> expected.add(kind.name()));
        for (Partition.Target target : Partition.Target.values()) {
            for (Partition.Direction direction : Partition.Direction.values()) {
                expected.add(new Partition(target, direction).toString());
            }
        }
        Set<String> applied = histories.stream()
                .flatMap(history -> history.faultNames().stream())
                .collect(Collectors.toSet());
        assertThat(applied).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void shouldReachNoPassAndNoFailThroughNoise() {
        List<JudgedHistory> decided = histories.stream()
                .filter(history -> history.design().isEffectivelyOnce()
                        && history.hasRepeat()
                        && history.getOutcome() != Outcome.BLOCKED)
                .limit(histories.size() / 25)
                .toList();

        assertThat(decided).isNotEmpty().allSatisfy(history -> {
            for (double share : new double[] {0.5, 1}) {
                Simulation simulation = Simulation.runSimulation(history.seed());
                simulation.deleteNoise(share);
                assertThat(JudgedHistory.judgeSimulation(simulation).getOutcome())
                        .as("seed %s without a share of %s of its noise", history.seed(), share)
                        .isEqualTo(history.getOutcome());
            }
        });
    }

    @Test
    void shouldReproduceAHistoryFromItsSeed() {
        for (JudgedHistory history : histories.subList(0, 20)) {
            assertThat(Simulation.runSimulation(history.seed()).context.log().getEntries())
                    .isEqualTo(Simulation.runSimulation(history.seed())
                            .context
                            .log()
                            .getEntries());
        }
    }
}
