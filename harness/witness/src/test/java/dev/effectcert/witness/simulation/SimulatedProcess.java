package dev.effectcert.witness.simulation;

import dev.effectcert.witness.rpc.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One incarnation of a process. Its tasks wait while it is paused, and are dropped once it is killed. */
final class SimulatedProcess implements Scheduler {
    final String name;
    int timerCount;
    private final SimulatedClock clock;
    private boolean alive = true;
    private long resumeNs;

    SimulatedProcess(String name, SimulatedClock clock) {
        this.name = name;
        this.clock = clock;
    }

    boolean isAlive() {
        return alive;
    }

    void kill() {
        alive = false;
    }

    void pauseFor(long durationNs) {
        resumeNs = clock.getNanoTime() + durationNs;
    }

    @Override
    public long getNanoTime() {
        return clock.getNanoTime();
    }

    @Override
    public void execute(Runnable task) {
        scheduleTask(Duration.ZERO, task);
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
        timerCount++;
        clock.scheduleTask(delay.toNanos(), () -> {
            if (alive && resumeNs > clock.getNanoTime()) {
                scheduleTask(Duration.ofNanos(resumeNs - clock.getNanoTime()), task);
            } else if (alive) {
                task.run();
            }
        });
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) {
        clock.runUntil(future::isDone);
    }
}
