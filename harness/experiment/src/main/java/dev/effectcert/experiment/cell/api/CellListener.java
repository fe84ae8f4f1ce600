package dev.effectcert.experiment.cell.api;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.PendingResponse;
import java.util.Optional;

/** Receives the gateway requests of a cell's hosts. Methods are called concurrently on event loops, and must not block. */
public interface CellListener {
    /** Called after the entry is recorded. The executor claims {@code step} once {@code release} has run. */
    default void onClaimEntry(Sender sender, int step, Runnable release) {
        release.run();
    }

    /** Called after the entry is recorded. If {@code response} is sent after this call, the cell records the opening. */
    default void onGateEntry(Sender sender, int step, String executionId, PendingResponse response) {
        response.sendResponse();
    }

    /** Called before {@code attempt} is recorded. The gateway records a refused attempt as such, and it is no effect. */
    default Optional<Refusal> chooseRefusal(Attempt attempt) {
        return Optional.empty();
    }

    /** Called once the effect of {@code attempt} is stored. */
    default void onAttemptStored(Attempt attempt, PendingResponse ack) {
        ack.sendResponse();
    }

    /** Called after the ack was written to an open connection. */
    default void onAttemptAcked(Attempt attempt) {}
}
