package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies an effect and withholds its ack. A retry is acknowledged. */
final class WithholdAck implements Action {
    private final ActionContext context;
    private @Nullable ProcessFault fault;
    private @Nullable PendingResponse withheldAck;
    private int step;
    private boolean hasRetry;

    WithholdAck(ActionContext context) {
        this.context = context;
    }

    @Override
    public boolean takeAck(Attempt attempt, PendingResponse ack) {
        if (fault != null) {
            hasRetry |= attempt.step() == step;
            return false;
        }
        withheldAck = ack;
        step = attempt.step();
        fault = new ProcessFault(context.cell().withholdAck(attempt.sender(), attempt.step(), ack));
        return true;
    }

    @Override
    public Status confirmAction() {
        return Objects.requireNonNull(fault).confirmAction();
    }

    /**
     * If {@code ackTimeout} is understated, closing the connection early would bypass the engine's timeout path. A completion
     * does not show that the wait is over, since an outbox can send after it.
     */
    @Override
    public boolean isReadyToHeal() {
        return !Objects.requireNonNull(withheldAck).isConnectionOpen()
                || (hasRetry && context.workflow().isCompleted());
    }

    /** A sender that has timed out on an open connection may retry as late as this. */
    @Override
    public Duration getMinimumTimeout() {
        Timings timings = context.times().getTimings();
        return timings.ackTimeout()
                .plus(timings.redeliveryHorizon())
                .plus(context.times().getReactionTime());
    }

    @Override
    public boolean healAction() {
        return Objects.requireNonNull(fault).healAction();
    }
}
