package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.util.Objects;

/** Follows the retries of the attempt at a point, until its sender stops retrying. */
final class RetrySeries {
    private final ActionContext context;
    private final Stopwatch silence;
    private boolean hasEnded;

    RetrySeries(ActionContext context) {
        this.context = context;
        silence = context.startStopwatch();
    }

    /** Returns whether {@code attempt} continues the series. Any other attempt of the same step ends it. */
    boolean addAttempt(Attempt attempt) {
        if (context.trigger().isAttemptOrRetry(attempt)) {
            silence.restart();
            return !hasEnded;
        }
        hasEnded |= attempt.step()
                == Objects.requireNonNull(context.trigger().attempt()).step();
        return false;
    }

    boolean hasEnded() {
        return hasEnded || silence.hasReached(context.times().getTimings().redeliveryHorizon());
    }

    void endSeries() {
        hasEnded = true;
    }
}
