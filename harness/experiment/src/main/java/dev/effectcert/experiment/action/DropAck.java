package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.gateway.PendingResponse;

/** Applies an effect and closes its connection at once, as a receiver does that crashes. A retry is acknowledged. */
final class DropAck implements Action {
    private boolean hasDropped;

    @Override
    public boolean takeAck(Attempt attempt, PendingResponse ack) {
        if (hasDropped) {
            return false;
        }
        hasDropped = true;
        ack.dropAck();
        return true;
    }

    @Override
    public Status confirmAction() {
        return Status.APPLIED;
    }

    @Override
    public boolean healAction() {
        return true;
    }
}
