package dev.effectcert.experiment.interpreter;

import static dev.effectcert.experiment.interpreter.InterpreterTest.CLAIM;
import static dev.effectcert.experiment.interpreter.InterpreterTest.GATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Rejectability;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectRequestsTest {
    private static final String CLAIM_REQUEST = "claim workflow-0";

    @Test
    void shouldRejectOnlyTheRequestAtThePoint() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.REJECT_REQUEST, Release.AT_ONCE));

        assertThat(cell.sendRequest(2, CLAIM_REQUEST)).isEqualTo(Decision.REJECT);
        assertThat(cell.sendRequest(2, CLAIM_REQUEST)).isEqualTo(Decision.PASS);
        cell.advanceClock(100);
        assertThat(cell.listEvents(RejectionsEnded.class)).isEmpty();
    }

    @Test
    void shouldRejectTheEqualRequestsOfOneHostUntilTheRelease() {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.REJECT_EQUAL_REQUESTS, Release.PAST_TIMEOUTS));
        assertThat(cell.sendRequest(2, CLAIM_REQUEST)).isEqualTo(Decision.REJECT);
        cell.advanceClock(9900);

        assertThat(cell.sendRequest(2, CLAIM_REQUEST)).isEqualTo(Decision.REJECT);
        assertThat(cell.sendRequest(2, "renew")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(1, CLAIM_REQUEST)).isEqualTo(Decision.PASS);
        cell.advanceClock(200);
        assertThat(cell.sendRequest(2, CLAIM_REQUEST)).isEqualTo(Decision.PASS);
        assertThat(cell.listEvents(RejectionsEnded.class))
                .singleElement()
                .matches(end -> "claim".equals(end.request()) && end.durationNs() >= 10_000_000_000L);
    }

    @Test
    void shouldRejectOneRenewalThatComesLongAfterTheDeclaredLease() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.REJECT_NEXT_REQUEST, Release.AT_ONCE));
        FakeCell.Response gate = cell.enterGate(1, 0);
        cell.advanceClock(4900);

        assertThat(cell.sendRequest(1, "poll")).isEqualTo(Decision.PASS);
        assertThat(cell.sendRequest(1, "renew")).isEqualTo(Decision.REJECT);
        assertThat(cell.sendRequest(1, "renew")).isEqualTo(Decision.PASS);
        cell.advanceClock(5000);
        assertThat(gate.state).isEqualTo("held");
        assertThat(cell.listEvents(RejectionsEnded.class)).isEmpty();
    }

    @Test
    void shouldRecordNoHoldIfTheHostSentNothing() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.REJECT_ALL_REQUESTS, Release.PAST_TIMEOUTS));
        cell.enterGate(1, 0);

        cell.advanceClock(10_500);

        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(1);
        assertThat(cell.listEvents(RejectionsEnded.class)).isEmpty();
    }

    @Test
    void shouldStopEveryHostOnlyWellAfterThePoint() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.STOP_ALL_HOSTS, Release.AT_ONCE));
        cell.enterGate(1, 0);

        cell.advanceClock(2 * (int) cell.getStallThreshold().toMillis() - 10);
        assertThat(cell.calls).noneMatch(call -> call.startsWith("stop"));
        cell.advanceClock(10);
        assertThat(cell.calls).contains("stop 0", "stop 1", "stop 2");
    }

    /** An attempt that is neither applied nor inapplicable is repeated. */
    @ParameterizedTest
    @CsvSource({"NEVER, 1", "PARTLY_FORWARDED, 0"})
    void shouldNotApplyToARequestThatCannotBeRejected(Rejectability rejectability, int expectedInapplicableCount) {
        FakeCell cell = new FakeCell(new Injection(CLAIM, ActionKind.REJECT_REQUEST, Release.AT_ONCE));
        cell.rejectability = rejectability;

        assertThat(cell.sendRequest(2, CLAIM_REQUEST)).isNotEqualTo(Decision.REJECT);
        cell.advanceClock(100);

        assertThat(cell.listEvents(ActionApplied.class)).isEmpty();
        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(expectedInapplicableCount);
    }
}
