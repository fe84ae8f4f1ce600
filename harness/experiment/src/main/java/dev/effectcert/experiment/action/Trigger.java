package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.proxy.message.Message;
import org.jspecify.annotations.Nullable;

/** The event that reached a point: the process, and its message or attempt if the point is one. */
public record Trigger(
        Sender sender, @Nullable Message message, @Nullable Attempt attempt) {
    public Trigger(Sender sender) {
        this(sender, null, null);
    }

    boolean isMessage(Message other) {
        return message != null && message.id() == other.id();
    }

    /** Returns whether {@code other} is this attempt, or a retry of it by the same process. */
    boolean isAttemptOrRetry(Attempt other) {
        return attempt != null
                && attempt.step() == other.step()
                && attempt.sender().equals(other.sender())
                && attempt.executionId().equals(other.executionId());
    }
}
