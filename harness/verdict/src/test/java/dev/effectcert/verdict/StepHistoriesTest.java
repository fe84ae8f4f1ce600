package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.REMOTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.verdict.history.StepHistories;
import dev.effectcert.verdict.history.StepHistory;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepHistoriesTest {
    private final StepScript script = History.create().scriptLoadStep();

    private List<StepHistory.Entry> loadEntries(int step) {
        return StepHistories.loadHistories(script.history.toEvidence(), script.history.plan, List.of(0, step))
                .get(step)
                .entries();
    }

    @Test
    void shouldMergeAStepsRecordsWithTheDisturbancesOfItsExecutors() {
        script.claimStep(A, true, 1, 2)
                .holdAtGate(B, "first", 3, 4)
                .injectFault(PAUSE, A, 20, 3000)
                .stallHost(B, 100, 900)
                .sendEffect(REMOTE, "first", 2000)
                .injectFault(CRASH, REMOTE, 4000, 5000)
                .injectFault(CRASH, C, 20, 3000)
                .stallHost(A, 70_000, 71_000);

        assertThat(loadEntries(script.step))
                .filteredOn(entry -> entry.timeNs() > History.readClockNs(0, 0))
                .extracting(entry -> entry.record().event().getClass().getSimpleName())
                .containsExactly(
                        "Dispatched",
                        "ClaimEntered",
                        "ClaimReported",
                        "GateEntered",
                        "GateOpened",
                        "FaultStarted",
                        "FaultLanded",
                        "HostStalled",
                        "Attempt",
                        "FaultHealed",
                        "FaultStarted",
                        "FaultLanded",
                        "FaultHealed",
                        "WorkflowCompleted");
    }

    @Test
    void shouldIncludeTheFaultsThatWereAnchoredOnTheStep() {
        assertThat(loadEntries(script.history.plan.getFaults().getLast().step()))
                .anyMatch(entry -> entry.record().event() instanceof FaultSkipped);
    }

    @Test
    void shouldGiveTheUncertaintyOfAnotherAgentsRecord() {
        script.sendEffect(REMOTE, "first", 2000);
        Supplier<StepHistory.Entry> attempt = () -> loadEntries(script.step).stream()
                .filter(entry -> entry.record().event() instanceof Attempt)
                .findFirst()
                .orElseThrow();

        assertThat(attempt.get().uncertaintyNs()).isBetween(10_000_000L, 11_000_000L);
        assertThat(attempt.get().timeNs()).isBetween(History.readClockNs(0, 1999), History.readClockNs(0, 2001));
        script.history.removeEvents(ClockMarker.class, _ -> true);
        assertThat(attempt.get().uncertaintyNs()).isEqualTo(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 834})
    void shouldRefuseAStepOutsideThePlan(int step) {
        assertThatThrownBy(() -> loadEntries(step))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("0 to 833");
    }

    @Test
    void shouldLoadTheFirstStep() {
        assertThat(loadEntries(0))
                .anyMatch(entry -> entry.record().event() instanceof Attempt attempt && attempt.step() == 0);
    }
}
