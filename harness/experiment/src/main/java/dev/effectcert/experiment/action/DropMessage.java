package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;

/** Discards one message and resets its connection, which leaves the host unsure whether its request took effect. */
final class DropMessage implements Action {
    private final ActionContext context;

    DropMessage(ActionContext context) {
        this.context = context;
    }

    @Override
    public Decision interceptMessage(Message message) {
        return context.trigger().isMessage(message) ? recordDrop(context) : Decision.PASS;
    }

    /** Returns the decision that the interceptor must give for a message of the host at the point. */
    static Decision recordDrop(ActionContext context) {
        context.cell()
                .getRecorder()
                .recordEvent(new ConnectionsReset(context.trigger().sender(), 1, 0));
        return Decision.RESET;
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
