package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.interpreter.FakeCell.Response;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TracedRecoveryTest {
    @ParameterizedTest
    @CsvSource({"true, sent", "false, held"})
    void shouldHoldOneGateForTheHeartbeatsOfASuccessor(boolean repeatsBody, String expectedState) {
        FakeCell cell = traceCrash(InterpreterTest.EFFECT);
        cell.enterGate(0, 0);
        cell.storeEffect(0, 0);
        cell.advanceClock(100);
        if (repeatsBody) {
            Response successor = cell.enterGate(1, 0);
            cell.advanceClock(2200);
            assertThat(successor.state).isEqualTo("held");
            cell.advanceClock(100);
            cell.storeEffect(1, 0);
        }

        Response next = cell.enterGate(1, 1);
        cell.advanceClock(100);

        assertThat(next.state).isEqualTo(expectedState);
    }

    @Test
    void shouldHoldTheNextGateUntilAnOutboxHasSentTheRecoveredEffect() {
        FakeCell cell = traceCrash(InterpreterTest.GATE);
        cell.enterGate(0, 0);
        cell.advanceClock(100);
        cell.enterGate(1, 0);
        cell.advanceClock(2300);

        Response next = cell.enterGate(1, 1);
        cell.advanceClock(100);
        assertThat(next.state).isEqualTo("held");
        cell.storeEffect(1, 0);
        cell.advanceClock(100);

        assertThat(next.state).isEqualTo("sent");
    }

    private static FakeCell traceCrash(Point point) {
        return FakeCell.traceFault(new Injection(point, ActionKind.CRASH_HOST, Release.COMPLETION));
    }
}
