package dev.effectcert.proxy;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** How the traffic of one race's hosts refers to its step. Thread-safe. */
public final class RacedStep {
    private final List<String> names;
    /** The shapes of the requests that did not name the step, but whose replies did. */
    private final Set<String> pollShapes = ConcurrentHashMap.newKeySet();

    /** The presence of one of {@code names} in a request or a reply ties it to the step. */
    public RacedStep(Set<String> names) {
        // Traffic is searched as ISO 8859-1, in which each byte is one character.
        this.names = names.stream()
                .map(name -> new String(name.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1))
                .toList();
    }

    boolean isNamedIn(String text) {
        return names.stream().anyMatch(text::contains);
    }

    void addPollShape(String shape) {
        pollShapes.add(shape);
    }

    boolean hasPollShape(Set<String> shapes) {
        return !Collections.disjoint(shapes, pollShapes);
    }
}
