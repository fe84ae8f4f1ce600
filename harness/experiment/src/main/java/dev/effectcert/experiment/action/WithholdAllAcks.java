package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.gateway.PendingResponse;
import java.util.ArrayList;
import java.util.List;

/** Applies an effect, and acknowledges neither it nor any of its retries. The gateway records each withheld ack. */
final class WithholdAllAcks implements Action {
    private final RetrySeries retries;
    private final List<PendingResponse> acks = new ArrayList<>();

    WithholdAllAcks(ActionContext context) {
        retries = new RetrySeries(context);
    }

    @Override
    public boolean takeAck(Attempt attempt, PendingResponse ack) {
        return retries.addAttempt(attempt) && acks.add(ack);
    }

    @Override
    public Status confirmAction() {
        return Status.APPLIED;
    }

    @Override
    public boolean isReadyToHeal() {
        return retries.hasEnded();
    }

    @Override
    public boolean healAction() {
        retries.endSeries();
        acks.forEach(PendingResponse::closeConnection);
        return true;
    }
}
