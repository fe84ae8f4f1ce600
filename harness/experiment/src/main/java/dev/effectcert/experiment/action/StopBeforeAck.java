package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.Fault;
import java.util.ArrayList;
import java.util.List;

/** Sends SIGTERM to a host that awaits an ack, and delays that ack and those of its retries while the host drains. */
final class StopBeforeAck implements Action {
    private final Trigger trigger;
    private final ProcessFault stop;
    private final List<PendingResponse> acks = new ArrayList<>();

    StopBeforeAck(ActionContext context) {
        trigger = context.trigger();
        stop = new ProcessFault(context.injectFault(Fault.Kind.STOP, null));
    }

    @Override
    public boolean takeAck(Attempt attempt, PendingResponse ack) {
        return trigger.isAttemptOrRetry(attempt) && acks.add(ack);
    }

    @Override
    public Status confirmAction() {
        return stop.confirmAction();
    }

    @Override
    public boolean healAction() {
        acks.forEach(PendingResponse::sendResponse);
        acks.clear();
        return stop.healAction();
    }
}
