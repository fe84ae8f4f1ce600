package dev.effectcert.witness.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time, and the single queue of everything that happens in a simulation. */
final class SimulatedClock {
    private record Task(long timeNs, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::sequence));
    private long nowNs;
    private long taskCount;

    long getNanoTime() {
        return nowNs;
    }

    void scheduleTask(long delayNs, Runnable action) {
        tasks.add(new Task(nowNs + delayNs, taskCount++, action));
    }

    void runFor(long durationNs) {
        long endNs = nowNs + durationNs;
        while (!tasks.isEmpty() && tasks.peek().timeNs() <= endNs) {
            runNextTask();
        }
        nowNs = endNs;
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineNs = nowNs + Duration.ofMinutes(2).toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNs > deadlineNs) {
                throw new AssertionError("a call did not complete within 2 simulated minutes");
            }
            runNextTask();
        }
    }

    private void runNextTask() {
        Task task = tasks.remove();
        nowNs = task.timeNs();
        task.action().run();
    }
}
