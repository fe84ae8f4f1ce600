package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One fault, which its constructor begins to apply. No method blocks, and the interpreter makes one call at a time.
 *
 * <p>The message, attempt or ack at the action's point is offered to it first. If the action does not take it, the
 * interpreter holds it until the action is confirmed, so that the host cannot get past the point before the fault.
 */
public interface Action {
    enum Status {
        PENDING,
        APPLIED,
        /** The engine gave the action nothing to act on. */
        INAPPLICABLE,
        /** The target was down, or under another fault. */
        FAILED
    }

    /** Called until it returns another status than {@code PENDING}. */
    Status confirmAction();

    /** Lists the records that name no workflow, but prove that this action is applied. Held messages attribute their own. */
    default List<Event> listEvents() {
        return List.of();
    }

    /** Returns false while the action has more to do, whatever its release. The hold timeout overrides it. */
    default boolean isReadyToHeal() {
        return true;
    }

    /** Returns false if the action was applied, but no traffic has come for it to act on. It then was inapplicable. */
    default boolean hasActed() {
        return true;
    }

    /** Called, whatever the status was, until it returns true: the fault has then ended and is recorded. */
    boolean healAction();

    /** Returns whether the healing has let the host continue. Its health check may still be pending. */
    default boolean isReverted() {
        return true;
    }

    /** Returns false if the executions at their gates must continue into the fault, as soon as it is confirmed. */
    default boolean holdsOwners() {
        return true;
    }

    /** Returns false if, of several executions of a step at their gates, only the latest counts as an owner. */
    default boolean holdsPredecessors() {
        return true;
    }

    /** Returns whether every execution must wait at its gate for now. Not called once the action is healed. */
    default boolean holdsGates() {
        return false;
    }

    default Decision interceptMessage(Message message) {
        return Decision.PASS;
    }

    default Optional<Refusal> chooseRefusal(Attempt attempt) {
        return Optional.empty();
    }

    /** Returns whether the action takes over {@code ack}. */
    default boolean takeAck(Attempt attempt, PendingResponse ack) {
        return false;
    }

    /** Returns the least time for which the action stays in effect while it is not ready to heal. */
    default Duration getMinimumTimeout() {
        return Duration.ZERO;
    }
}
