package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A fault on processes that begins only some time after its point. */
final class DelayedAction implements Action {
    private final Stopwatch age;
    private final Duration delay;
    private final Supplier<Action> factory;
    private @Nullable Action action;

    DelayedAction(Stopwatch age, Duration delay, Supplier<Action> factory) {
        this.age = age;
        this.delay = delay;
        this.factory = factory;
    }

    @Override
    public Status confirmAction() {
        if (action == null && age.hasReached(delay)) {
            action = factory.get();
        }
        return action == null ? Status.PENDING : action.confirmAction();
    }

    @Override
    public boolean healAction() {
        return action == null || action.healAction();
    }
}
