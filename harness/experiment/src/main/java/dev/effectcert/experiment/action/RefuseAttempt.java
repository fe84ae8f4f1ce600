package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import java.util.Optional;

/** Refuses one attempt, without applying its effect. */
final class RefuseAttempt implements Action {
    private final Trigger trigger;
    private final Refusal refusal;
    private boolean hasRefused;

    RefuseAttempt(ActionContext context, Refusal refusal) {
        this.refusal = refusal;
        trigger = context.trigger();
    }

    @Override
    public Optional<Refusal> chooseRefusal(Attempt attempt) {
        if (hasRefused || !trigger.isAttemptOrRetry(attempt)) {
            return Optional.empty();
        }
        hasRefused = true;
        return Optional.of(refusal);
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
