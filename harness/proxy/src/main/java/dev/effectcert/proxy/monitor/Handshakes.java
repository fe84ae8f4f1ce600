package dev.effectcert.proxy.monitor;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** Learns which requests only ever begin a connection, and which ids they introduce. Thread-safe. */
final class Handshakes {
    private static final int MAX_INTRODUCTION_COUNT = 65_536;

    private record Introduction(String shape, long id) {}

    private final Set<String> laterShapes = new HashSet<>();
    private final SequencedMap<Introduction, Boolean> isRepeatedByIntroduction = new LinkedHashMap<>();

    /** Adds the ids in the first request of a connection and in its reply. */
    synchronized void addFirstExchange(String shape, Set<Long> ids) {
        for (long id : ids) {
            Introduction introduction = new Introduction(shape, id);
            isRepeatedByIntroduction.putLast(introduction, isRepeatedByIntroduction.containsKey(introduction));
            if (isRepeatedByIntroduction.size() > MAX_INTRODUCTION_COUNT) {
                isRepeatedByIntroduction.pollFirstEntry();
            }
        }
    }

    synchronized void addLaterRequest(String shape) {
        if (laterShapes.size() < ServiceDelayMonitor.MAX_SHAPES) {
            laterShapes.add(shape);
        }
    }

    synchronized boolean isHandshake(String shape) {
        return laterShapes.size() < ServiceDelayMonitor.MAX_SHAPES && !laterShapes.contains(shape);
    }

    /** Returns whether exactly one handshake of {@code shape} has carried {@code id}. A key or a host's id recurs. */
    synchronized boolean identifiesConnection(String shape, long id) {
        return isHandshake(shape) && !isRepeatedByIntroduction.getOrDefault(new Introduction(shape, id), true);
    }
}
