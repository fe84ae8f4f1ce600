package dev.effectcert.experiment.interpreter;

import dev.effectcert.plan.experiment.Point;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What an {@link Interpreter} knows of the other experiments in its {@link Round}. The defaults describe one that runs alone. */
interface Siblings {
    Siblings NONE = new Siblings() {};

    default @Nullable Integer getBatchIndex() {
        return null;
    }

    /** Returns empty unless the injection at {@code injectionIndex} shares its fault. */
    default Optional<Participant> findParticipant(int injectionIndex) {
        return Optional.empty();
    }

    /** Returns whether any experiment has a fault in effect, which may keep this one's workflow from making progress. */
    default boolean hasActiveFault() {
        return false;
    }

    default boolean affectsHost(int host) {
        return false;
    }

    /** Called for each message and each event of the workflow, with the points that it matches. */
    default void observeEvent(List<Point> points) {}
}
