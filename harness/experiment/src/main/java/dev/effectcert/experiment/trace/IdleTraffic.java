package dev.effectcert.experiment.trace;

import dev.effectcert.proxy.message.Message;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What the hosts of a cell send while they start, and while they have no workflow. Thread-safe. */
public final class IdleTraffic {
    private record Signature(Message.Kind kind, String shape, Message.Outcome outcome) {
        Signature(Message message) {
            this(message.kind(), message.shape(), message.outcome());
        }
    }

    private final Set<Signature> signatures = ConcurrentHashMap.newKeySet();
    private final Set<String> idleShapes = ConcurrentHashMap.newKeySet();

    private volatile boolean hasObservation;

    /** Adds a finished observation of other processes of the same build. */
    public void addObservation(IdleTraffic other) {
        signatures.addAll(other.signatures);
        idleShapes.addAll(other.idleShapes);
        hasObservation = true;
    }

    /** Returns whether {@link #addObservation} has been called. */
    public boolean hasObservation() {
        return hasObservation;
    }

    public void addStartupMessage(Message message) {
        signatures.add(new Signature(message));
    }

    public void addIdleMessage(Message message) {
        addStartupMessage(message);
        idleShapes.add(message.shape());
    }

    /** Returns whether a message of this shape and outcome occurs without a workflow. */
    public boolean containsMessage(Message message) {
        return signatures.contains(new Signature(message));
    }

    /** Returns the shapes that a ready host without a workflow sends, and that get a reply. */
    Stream<String> streamAnsweredShapes() {
        return signatures.stream()
                .filter(signature -> signature.kind() == Message.Kind.REPLY)
                .map(Signature::shape)
                .filter(idleShapes::contains);
    }

    /** Returns whether a ready host without a workflow sends {@code shape}, as it does a poll. */
    public boolean isIdleShape(String shape) {
        return idleShapes.contains(shape);
    }
}
