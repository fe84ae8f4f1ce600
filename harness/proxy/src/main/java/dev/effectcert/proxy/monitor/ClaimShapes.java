package dev.effectcert.proxy.monitor;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The shapes of the requests that named a workflow on a claim link, which carries only claims. Thread-safe. */
public final class ClaimShapes {
    /** A claim can refer to the handshake of its session. */
    final Handshakes handshakes = new Handshakes();

    private final Set<String> shapes = ConcurrentHashMap.newKeySet();

    void addShape(String shape) {
        if (shapes.size() < ServiceDelayMonitor.MAX_SHAPES) {
            shapes.add(shape);
        }
    }

    List<String> selectClaims(Set<String> candidates) {
        return candidates.stream().filter(shapes::contains).toList();
    }

    boolean isClaim(String shape) {
        return shapes.contains(shape);
    }
}
