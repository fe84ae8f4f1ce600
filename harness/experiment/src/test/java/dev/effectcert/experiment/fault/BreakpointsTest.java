package dev.effectcert.experiment.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.Fault;
import org.junit.jupiter.api.Test;

class BreakpointsTest {
    private static final Sender OWNER = new Sender(0, 1);
    private static final Sender RIVAL = new Sender(1, 1);
    private final FakeRecorder recorder = new FakeRecorder();
    private final Breakpoints breakpoints = new Breakpoints(recorder);
    private final Breakpoint gate = breakpoints.addBreakpoint(Fault.Anchor.AFTER_CLAIM, 7);

    private static final class FakeResponse implements PendingResponse {
        int responseCount;
        boolean isOpen = true;

        @Override
        public boolean isConnectionOpen() {
            return isOpen;
        }

        @Override
        public void sendResponse() {
            responseCount++;
        }

        @Override
        public void closeConnection() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void refuseRequest(String problem) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void shouldHoldOnlyTheFirstExecution() {
        FakeResponse first = enterGate(OWNER, "a");
        FakeResponse second = enterGate(RIVAL, "b");
        assertThat(gate.awaitHit()).contains(OWNER);
        assertThat(first.responseCount).isZero();
        assertThat(second.responseCount).isOne();

        gate.releaseRequest();
        gate.releaseRequest();
        assertThat(first.responseCount).isOne();
        assertThat(recorder.events)
                .containsExactly(
                        new GateEntered(7, OWNER, "a"), new GateEntered(7, RIVAL, "b"), new GateOpened(7, OWNER, "a"));
    }

    @Test
    void shouldNotHoldRequestThatArrivesAfterDisarming() {
        gate.disarmBreakpoint();
        assertThat(enterGate(OWNER, "a").responseCount).isOne();
        assertThat(gate.awaitHit()).isEmpty();
    }

    @Test
    void shouldKeepHoldingRequestThatArrivedBeforeDisarming() {
        enterGate(OWNER, "a");
        gate.disarmBreakpoint();
        assertThat(gate.awaitHit()).contains(OWNER);
        assertThat(gate.isSenderWaiting()).isTrue();
    }

    @Test
    void shouldHoldRetriesOfAStoredEffectAfterTheFirstAttemptTimedOut() {
        Breakpoint delivery = breakpoints.addBreakpoint(Fault.Anchor.EFFECT_STORED, 7);
        storeAttempt(OWNER).isOpen = false;
        assertThat(delivery.isSenderWaiting()).isFalse();

        FakeResponse retry = storeAttempt(OWNER);
        assertThat(retry.responseCount).isZero();
        assertThat(delivery.isSenderWaiting()).isTrue();
        assertThat(storeAttempt(RIVAL).responseCount).isOne();

        delivery.releaseRequest();
        assertThat(retry.responseCount).isOne();
    }

    private FakeResponse storeAttempt(Sender sender) {
        FakeResponse ack = new FakeResponse();
        breakpoints.onAttemptStored(new Attempt(7, sender, "step", "delivery", "execution", "payload"), ack);
        return ack;
    }

    private FakeResponse enterGate(Sender sender, String executionId) {
        FakeResponse response = new FakeResponse();
        breakpoints.onGateEntry(sender, 7, executionId, response);
        return response;
    }
}
