package dev.effectcert.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Outcome;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows the violations that no judge can fail: a correct engine leaves the same records, at the same nanoseconds. */
class TwinTest {
    private static final int SEED_COUNT = 1000;

    /** Those that consult the {@link LossGuard}. */
    private static final Set<Mutation> GUARDED_MUTATIONS = EnumSet.of(
            Mutation.NO_HEARTBEAT,
            Mutation.HEARTBEATS_STOP_ON_DRAIN,
            Mutation.COMPLETION_LOST,
            Mutation.STARTUP_ADOPTION,
            Mutation.LEAKED_RUNNING_ENTRY,
            Mutation.PREMATURE_TAKEOVER,
            Mutation.DOUBLE_RECOVERY,
            Mutation.UNCHECKED_RERUN,
            Mutation.RESUBMISSION_RESETS,
            Mutation.WAIT_ENDS_TWICE,
            Mutation.UNFENCED_WAIT,
            Mutation.RETRY_STARTS_TWICE,
            Mutation.ABANDONMENT_WITHOUT_CAUSE);

    private record TwinPair(JudgedHistory mutant, JudgedHistory twin, boolean hasEqualRecords) {
        static TwinPair judgePair(long seed) {
            Simulation mutant = Simulation.runSimulation(seed);
            Simulation twin = Simulation.runTwin(seed);
            return new TwinPair(
                    JudgedHistory.judgeSimulation(mutant),
                    JudgedHistory.judgeSimulation(twin),
                    mutant.context.log().getEntries().equals(twin.context.log().getEntries()));
        }

        boolean hasHiddenViolation() {
            return hasEqualRecords && mutant.hasViolation() && !twin.hasViolation();
        }
    }

    /** A twin is correct under every seed, and not only under those on which it equals its mutant. */
    @Test
    void shouldFindNoViolationInAnyTwin() {
        assertThat(LongStream.rangeClosed(1, SEED_COUNT)
                        .filter(seed -> GUARDED_MUTATIONS.contains(
                                EngineDesign.drawDesign(new RandomSource(seed)).mutation()))
                        .mapToObj(seed -> JudgedHistory.judgeSimulation(Simulation.runTwin(seed))))
                .isNotEmpty()
                .noneMatch(twin -> twin.hasViolation() || twin.getOutcome() == Outcome.FAIL);
    }

    /** Between them, these seeds have an exit, a stop, a pause, a held message, a slow store, a reset, an outage and a failed attempt. */
    @Test
    void shouldHaveATwinForAPassingViolationOfEachGuardedMutation() {
        assertThat(LongStream.of(
                                12, 123, 138, 570, 782, 1922, 1984, 2029, 2484, 3442, 3715, 6469, 8100, 9406, 9432,
                                9688)
                        .mapToObj(TwinPair::judgePair))
                .allMatch(pair -> pair.hasHiddenViolation() && pair.mutant().getOutcome() == Outcome.PASS)
                .map(pair -> pair.mutant().design().mutation())
                .containsAll(GUARDED_MUTATIONS);
    }

    /** In turn, the twin prefetches the step, assigns it to a host that is then lost, and, in two cases, claims it ahead. */
    @ParameterizedTest
    @CsvSource({
        "181184, WAIT_ENDS_TWICE, BLOCKED",
        "203, ABANDONMENT_WITHOUT_CAUSE, PASS",
        "195104, WAIT_ENDS_TWICE, BLOCKED",
        "420, UNFENCED_WAIT, BLOCKED"
    })
    void shouldHaveATwinForEachLimit(long seed, Mutation mutation, Outcome expected) {
        TwinPair pair = TwinPair.judgePair(seed);

        assertThat(pair.mutant().design().mutation()).isEqualTo(mutation);
        assertThat(pair.hasHiddenViolation()).isTrue();
        assertThat(pair.mutant().getOutcome()).isEqualTo(expected);
    }

    /** Equal records get different verdicts once the manifest says which engine left them. */
    @ParameterizedTest
    @CsvSource({
        "181184, true, PASS",
        "181184, false, BLOCKED",
        "195104, true, BLOCKED",
        "195104, false, FAIL",
        "420, true, PASS",
        "420, false, BLOCKED"
    })
    void shouldSeparateTwinsByClaimsAhead(long seed, boolean claimsAhead, Outcome expected) {
        Simulation simulation =
                Simulation.runSimulation(seed, new Simulation.Options(false, claimsAhead, false, false));
        assertThat(JudgedHistory.judgeSimulation(simulation).getOutcome()).isEqualTo(expected);
    }
}
