package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.util.HashSet;
import java.util.Set;

/** Drops the host's next request of each shape. A heartbeat that an idle host also sends is no point, so nothing else drops it. */
final class DropNextRequests implements Action {
    private final ActionContext context;
    private final Stopwatch age;
    private final Set<String> droppedShapes = new HashSet<>();

    DropNextRequests(ActionContext context) {
        this.context = context;
        age = context.startStopwatch();
    }

    @Override
    public Decision interceptMessage(Message message) {
        boolean isDropped = message.kind() == Message.Kind.REQUEST
                && message.host() == context.getHost()
                && droppedShapes.add(message.shape());
        return isDropped ? DropMessage.recordDrop(context) : Decision.PASS;
    }

    @Override
    public Status confirmAction() {
        if (!droppedShapes.isEmpty()) {
            return Status.APPLIED;
        }
        return isReadyToHeal() ? Status.INAPPLICABLE : Status.PENDING;
    }

    @Override
    public boolean isReadyToHeal() {
        return age.hasReached(context.times().getRenewalBound());
    }

    @Override
    public boolean healAction() {
        return true;
    }
}
