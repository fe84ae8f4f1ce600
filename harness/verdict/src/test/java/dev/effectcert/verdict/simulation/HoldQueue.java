package dev.effectcert.verdict.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** Defers actions while any hold is active, as a pause, a stall or a partition does. */
final class HoldQueue {
    private final Queue<Runnable> actions = new ArrayDeque<>();
    private int holdCount;

    void runAction(Runnable action) {
        if (isHeld()) {
            actions.add(action);
        } else {
            action.run();
        }
    }

    boolean isHeld() {
        return holdCount > 0;
    }

    void addHold() {
        holdCount++;
    }

    void removeHold() {
        holdCount--;
        while (!isHeld() && !actions.isEmpty()) {
            actions.remove().run();
        }
    }
}
