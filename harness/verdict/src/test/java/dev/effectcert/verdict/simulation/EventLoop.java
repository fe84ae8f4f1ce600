package dev.effectcert.verdict.simulation;

import java.util.PriorityQueue;
import java.util.Queue;

/** The true clock and the pending actions of one simulation. */
final class EventLoop {
    private record Timer(long timeNs, long sequence, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return timeNs == other.timeNs ? Long.compare(sequence, other.sequence) : Long.compare(timeNs, other.timeNs);
        }
    }

    private final Queue<Timer> timers = new PriorityQueue<>();
    private long nowNs;
    private long nextSequence;

    long getTimeNs() {
        return nowNs;
    }

    void scheduleAction(long delayNs, Runnable action) {
        timers.add(new Timer(nowNs + delayNs, nextSequence++, action));
    }

    void repeatAction(long intervalNs, Runnable action) {
        action.run();
        scheduleAction(intervalNs, () -> repeatAction(intervalNs, action));
    }

    /** Requires a repeating action, so that the timers never run out. */
    void runFor(long durationNs) {
        long endNs = nowNs + durationNs;
        while (nowNs < endNs) {
            Timer timer = timers.remove();
            nowNs = timer.timeNs();
            timer.action().run();
        }
    }
}
