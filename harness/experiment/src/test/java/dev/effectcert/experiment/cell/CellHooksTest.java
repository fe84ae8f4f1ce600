package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.CellListener;
import dev.effectcert.experiment.race.FakeResponse;
import dev.effectcert.gateway.PendingResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CellHooksTest {
    private final FakeRecorder recorder = new FakeRecorder();

    @Test
    void shouldRecordNoOpeningOfAGateThatTheListenerAnswers() {
        enterGate(PendingResponse::sendResponse);

        assertThat(recorder.events).filteredOn(GateOpened.class::isInstance).isEmpty();
    }

    @Test
    void shouldRecordTheOpeningOfAHeldGate() {
        List<PendingResponse> heldGates = new ArrayList<>();
        enterGate(heldGates::add);
        heldGates.getFirst().sendResponse();

        assertThat(recorder.events).filteredOn(GateOpened.class::isInstance).hasSize(1);
    }

    @Test
    void shouldRecordAnOpeningByAnotherThreadBeforeTheListenerHasReturned() {
        enterGate(gate -> CompletableFuture.runAsync(gate::sendResponse, Thread::startVirtualThread)
                .join());

        assertThat(recorder.events).filteredOn(GateOpened.class::isInstance).hasSize(1);
    }

    private void enterGate(Consumer<PendingResponse> gateHandler) {
        CellHooks hooks = new CellHooks(recorder);
        hooks.setListener(new CellListener() {
            @Override
            public void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
                gateHandler.accept(response);
            }
        });
        hooks.onGateEntry(new Sender(0, 1), 0, "execution", new FakeResponse());
    }
}
