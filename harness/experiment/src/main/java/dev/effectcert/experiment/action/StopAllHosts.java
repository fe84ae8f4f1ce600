package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.plan.Fault;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stops every host gracefully, well after the point. Within the reaction time after completion, the judge could not tell
 * a repeat by the shutdown code from a slow retry after an earlier loss.
 */
final class StopAllHosts implements Action {
    private final ActionContext context;
    private final Stopwatch age;
    private @Nullable Action stop;

    StopAllHosts(ActionContext context) {
        this.context = context;
        age = context.startStopwatch();
    }

    @Override
    public Status confirmAction() {
        if (stop == null && age.hasReached(context.times().getReactionTime().multipliedBy(2))) {
            stop = new FaultOnHosts(context, Fault.Kind.STOP, context.cell()::isHostAvailable);
        }
        return stop == null ? Status.PENDING : stop.confirmAction();
    }

    @Override
    public List<Event> listEvents() {
        return Objects.requireNonNull(stop).listEvents();
    }

    @Override
    public boolean healAction() {
        return stop == null || stop.healAction();
    }
}
