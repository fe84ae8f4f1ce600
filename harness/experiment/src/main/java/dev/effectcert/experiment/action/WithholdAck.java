package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.gateway.PendingResponse;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies an effect and withholds its ack. A retry is acknowledged. */
final class WithholdAck implements Action {
    private final ActionContext context;
    private @Nullable ProcessFault fault;
    private @Nullable PendingResponse withheldAck;

    WithholdAck(ActionContext context) {
        this.context = context;
    }

    @Override
    public boolean takeAck(Attempt attempt, PendingResponse ack) {
        if (fault != null) {
            return false;
        }
        withheldAck = ack;
        fault = new ProcessFault(context.cell().withholdAck(attempt.sender(), attempt.step(), ack));
        return true;
    }

    @Override
    public Status confirmAction() {
        return Objects.requireNonNull(fault).confirmAction();
    }

    /** If {@code ackTimeout} is understated, closing the connection early would bypass the engine's timeout path. */
    @Override
    public boolean isReadyToHeal() {
        return !Objects.requireNonNull(withheldAck).isConnectionOpen()
                || context.workflow().isCompleted();
    }

    @Override
    public boolean healAction() {
        return Objects.requireNonNull(fault).healAction();
    }
}
