package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import java.util.Optional;

/** Answers 503 to an attempt and to all of its retries. */
final class RefuseRetries implements Action {
    private final RetrySeries retries;

    RefuseRetries(ActionContext context) {
        retries = new RetrySeries(context);
    }

    @Override
    public Optional<Refusal> chooseRefusal(Attempt attempt) {
        return retries.addAttempt(attempt) ? Optional.of(Refusal.UNAVAILABLE) : Optional.empty();
    }

    @Override
    public Status confirmAction() {
        return Status.APPLIED;
    }

    @Override
    public boolean isReadyToHeal() {
        return retries.hasEnded();
    }

    @Override
    public boolean healAction() {
        retries.endSeries();
        return true;
    }
}
