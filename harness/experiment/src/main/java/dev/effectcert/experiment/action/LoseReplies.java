package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.plan.Fault;

/** Discards the replies that follow the point and resets their connections, so the host cannot know what it has committed. */
final class LoseReplies implements Action {
    private final ActionContext context;
    private final ProcessFault fault;
    private final Stopwatch age;

    LoseReplies(ActionContext context) {
        this.context = context;
        fault = new ProcessFault(context.injectFault(Fault.Kind.LOST_REPLY, null));
        age = context.startStopwatch();
    }

    @Override
    public Status confirmAction() {
        return fault.confirmAction();
    }

    @Override
    public boolean holdsOwners() {
        return false;
    }

    @Override
    public boolean isReadyToHeal() {
        return context.workflow().isCompleted()
                || age.hasReached(context.times().getExpiryTime());
    }

    @Override
    public boolean healAction() {
        return fault.healAction();
    }
}
