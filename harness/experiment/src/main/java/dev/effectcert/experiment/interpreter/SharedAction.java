package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.experiment.action.Action;
import dev.effectcert.experiment.action.ActionContext;
import dev.effectcert.plan.experiment.Point;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One experiment's part in a shared fault. It is pending until its {@link Rendezvous} applies the fault. Not thread-safe. */
final class SharedAction implements Action {
    private final ActionContext context;
    private @Nullable Action fault;
    private boolean isCancelled;
    private boolean isReleaseDue;
    private boolean hasAwaitedEvent;
    private boolean isReleased;

    SharedAction(ActionContext context) {
        this.context = context;
    }

    ActionContext getContext() {
        return context;
    }

    /** Returns whether no timeout of the engine runs while the workflow is parked. */
    boolean canWait() {
        return context.point().kind() == Point.Kind.GATE || context.point().equals(Point.COMPLETION);
    }

    boolean isWaiting() {
        return fault == null && !isCancelled && canWait();
    }

    void setFault(Action fault) {
        this.fault = fault;
    }

    void cancelAction() {
        isCancelled = true;
    }

    /** Returns whether the fault is released, which the experiments decide together. */
    boolean requestRelease(boolean isDue, boolean hasAwaitedEvent) {
        isReleaseDue = isDue;
        this.hasAwaitedEvent = hasAwaitedEvent;
        return isReleased;
    }

    boolean isReleaseDue() {
        return isReleaseDue;
    }

    boolean hasAwaitedEvent() {
        return hasAwaitedEvent;
    }

    void releaseFault() {
        isReleased = true;
    }

    @Override
    public Status confirmAction() {
        if (fault == null) {
            return isCancelled ? Status.FAILED : Status.PENDING;
        }
        return fault.confirmAction();
    }

    @Override
    public List<Event> listEvents() {
        return fault == null ? List.of() : fault.listEvents();
    }

    @Override
    public boolean healAction() {
        return fault == null || fault.healAction();
    }

    @Override
    public boolean isReverted() {
        return fault == null || fault.isReverted();
    }

    @Override
    public boolean holdsOwners() {
        return fault == null ? !isCancelled : fault.holdsOwners();
    }
}
