package dev.effectcert.verdict.simulation;

import dev.effectcert.plan.topology.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One process of the store. It keeps no state of its own, so only its connections end with it. */
final class Member {
    final NodeId id;
    final HoldQueue pauses = new HoldQueue();

    /** The hosts with which it has ever had a connection. Its faults touch no other. */
    final Set<Integer> contactedHosts = new HashSet<>();

    /** Whether a fault is active. A member is under one fault at a time. */
    boolean isReserved;

    private final List<Runnable> crashListeners = new ArrayList<>();
    private boolean isUp = true;

    Member(int index) {
        id = NodeId.ofMember("store", index);
    }

    boolean isUp() {
        return isUp;
    }

    /** Runs {@code listener} at every later crash. */
    void addCrashListener(Runnable listener) {
        crashListeners.add(listener);
    }

    void crashMember() {
        isUp = false;
        List.copyOf(crashListeners).forEach(Runnable::run);
    }

    void restartMember() {
        isUp = true;
    }
}
