package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.SETUP_MS;
import static dev.effectcert.verdict.Reason.CONTROL_RACE_MISSED;
import static dev.effectcert.verdict.Reason.TOO_FEW_RACES;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.Requirement.EXCLUSIVE_CLAIM;
import static dev.effectcert.verdict.Requirement.RACE_CONTROL;
import static dev.effectcert.verdict.Requirement.RACE_PROVEN;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RaceProofTest {
    private final History history =
            History.create(Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT));
    private final Race wideRace = history.findRace(race -> race.hosts().size() == 4);
    private final Race narrowRace = history.findRace(race -> race.hosts().size() == 2);

    private Map<Integer, Integer> countProvenByWidth() {
        return history.judgeRun().coverage().provenRacesByWidth();
    }

    private void setRacerState(Race race, int dispatch, RacerState state) {
        history.replaceEvents(LockstepRound.class, round -> {
            var states = new TreeMap<>(round.racers());
            states.compute(dispatch, (_, current) -> round.race() == race.id() ? state : current);
            return new LockstepRound(round.step(), round.race(), round.round(), states);
        });
    }

    @Test
    void shouldAbsorbAnUnprovenRaceWithASpare() {
        setRacerState(narrowRace, 1, RacerState.TIMED_OUT);
        assertThat(countProvenByWidth()).isEqualTo(Map.of(2, 1, 4, 2));
        assertThat(history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldNarrowARaceByARacerThatARoundOmits() {
        setRacerState(wideRace, 3, null);
        assertThat(countProvenByWidth()).isEqualTo(Map.of(2, 2, 3, 1, 4, 1));
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(RACE_PROVEN, TOO_FEW_RACES, EXCLUSIVE_CLAIM, TOO_FEW_RACES));
    }

    @Test
    void shouldNotProveARaceWhoseWinnerLeftLockstep() {
        setRacerState(wideRace, 0, RacerState.TIMED_OUT);
        assertThat(countProvenByWidth()).isEqualTo(Map.of(2, 2, 4, 1));
    }

    @Test
    void shouldCountALockWaiterOnlyOnceItsReplyWasHeld() {
        setRacerState(narrowRace, 1, RacerState.AWAITING_SERVICE);
        assertThat(countProvenByWidth()).containsEntry(2, 1);

        int step = narrowRace.step();
        history.removeEvents(ClaimReported.class, result -> result.step() == step && !result.won())
                .addEvents(
                        SETUP_MS + 1,
                        narrowRace.group(),
                        new LockstepRound(step, narrowRace.id(), 2, Map.of(1, RacerState.REPLY_HELD)),
                        new ClaimReported(step, 1, new Sender(narrowRace.hosts().get(1), 1), false, true));
        assertThat(countProvenByWidth()).containsEntry(2, 2);
    }

    @Test
    void shouldNotProveARaceWhoseStepAlreadyHadAnEffect() {
        history.addEvents(
                SETUP_MS - 1, narrowRace.group(), new PassingRun(history).createAttempt(narrowRace.step(), A, "first"));
        assertThat(countProvenByWidth()).containsEntry(2, 1);
    }

    @Test
    void shouldNotCountARacerThatEnteredAfterTheRelease() {
        var entry = new ClaimEntered(
                narrowRace.step(), 1, new Sender(narrowRace.hosts().get(1), 1), "step" + narrowRace.step());
        history.removeEvents(ClaimEntered.class, entry::equals).addEvents(SETUP_MS + 1, narrowRace.group(), entry);
        assertThat(countProvenByWidth()).containsEntry(2, 1);
    }

    @Test
    void shouldNotProveARaceWithinOneHost() {
        history.replaceEvents(
                        ClaimEntered.class,
                        entry -> new ClaimEntered(entry.step(), entry.dispatch(), A, entry.logicalId()))
                .replaceEvents(
                        ClaimReported.class,
                        result -> new ClaimReported(result.step(), result.dispatch(), A, result.won(), true));
        assertThat(countProvenByWidth()).isEmpty();
    }

    @Test
    void shouldFailExclusiveClaimOnlyForARacedStep() {
        history.scriptLoadStep().sendEffect(A, "first", 10).sendEffect(B, "second", 20);
        assertThat(history.judgeReasons()).isEqualTo(Map.of(SINGLE_EFFECT, UNJUSTIFIED_REPEAT));

        var loser = new Sender(narrowRace.hosts().get(1), 2);
        history.removeEvents(Attempt.class, attempt -> attempt.step() == narrowRace.step());
        Stream.of("first", "second")
                .forEach(execution -> history.addEvents(
                        SETUP_MS + 5,
                        narrowRace.group(),
                        new PassingRun(history).createAttempt(narrowRace.step(), loser, execution)));
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(SINGLE_EFFECT, UNJUSTIFIED_REPEAT, EXCLUSIVE_CLAIM, UNJUSTIFIED_REPEAT));
    }

    @Test
    void shouldTolerateControlRacesThatTimedOutUnlessNoneOfTheGroupIsLeft() {
        List<Race> controls = history.plan.getControlRaces().stream()
                .filter(race -> race.group() == 1)
                .toList();
        controls.stream().skip(1).forEach(race -> setRacerState(race, 0, RacerState.TIMED_OUT));
        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().coverage().controls().racesCaught()).isEqualTo(5);

        setRacerState(controls.getFirst(), 0, RacerState.TIMED_OUT);
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(RACE_CONTROL, CONTROL_RACE_MISSED, EXCLUSIVE_CLAIM, CONTROL_RACE_MISSED));
        assertThat(history.judgeRun()
                        .getResult(RACE_CONTROL)
                        .findings()
                        .getFirst()
                        .records())
                .hasSize(4)
                .allMatch(id -> id.agent() == 1);
        assertThat(history.judgeRun()
                        .getResult(RACE_CONTROL)
                        .findings()
                        .getFirst()
                        .message())
                .startsWith("Host group 1 ");
    }

    @Test
    void shouldNotCountARacerThatReportedBeforeTheRelease() {
        int step = narrowRace.step();
        history.addEvents(
                SETUP_MS - 1,
                narrowRace.group(),
                new LockstepRound(step, narrowRace.id(), 1, Map.of(0, RacerState.REPLY_HELD, 1, RacerState.REPLY_HELD)),
                new ClaimReported(step, 1, new Sender(narrowRace.hosts().get(1), 1), false, true));
        assertThat(countProvenByWidth()).containsEntry(2, 1);
    }

    @Test
    void shouldNotCountARaceOfAnotherReleaseOrder() {
        new PassingRun(history).addRace(history.findRace(race -> race.order() == Race.Order.AFTER_CLAIM));
        assertThat(countProvenByWidth()).isEqualTo(Map.of(2, 2, 4, 2));
    }

    @Test
    void shouldStillCountARaceThatExposedTheEngine() {
        history.addEvents(
                SETUP_MS + 5,
                wideRace.group(),
                new PassingRun(history)
                        .createAttempt(
                                wideRace.step(), new Sender(wideRace.hosts().getLast(), 2), "second"));
        assertThat(history.judgeReasons())
                .containsEntry(EXCLUSIVE_CLAIM, UNJUSTIFIED_REPEAT)
                .doesNotContainKey(RACE_PROVEN);
    }

    @Test
    void shouldNotProveARaceByADispatchOutsideIt() {
        history.replaceEvents(
                Dispatched.class,
                event -> event.race() == narrowRace.id()
                        ? new Dispatched(event.step(), event.dispatch(), event.host(), -1)
                        : event);
        assertThat(countProvenByWidth()).isEqualTo(Map.of(2, 1, 4, 2));
    }

    @Test
    void shouldNotProveARaceByAReleaseOutsideIt() {
        history.replaceEvents(
                BarrierReleased.class,
                event -> event.race() == narrowRace.id()
                        ? new BarrierReleased(event.step(), -1, event.dispatches(), false)
                        : event);
        assertThat(countProvenByWidth()).isEqualTo(Map.of(2, 1, 4, 2));
    }
}
