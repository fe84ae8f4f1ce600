package dev.effectcert.evidence;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Makes background timers expire at multiples of their period on {@link System#nanoTime}. Those of hundreds of cells then share one
 * wake-up of their thread, which costs far more than their work.
 */
public final class TimerAlignment {
    private TimerAlignment() {}

    /** Runs {@code task} once per {@code period}, first within one period from now. */
    public static Future<?> schedulePeriodicTask(ScheduledExecutorService executor, Runnable task, Duration period) {
        return executor.scheduleAtFixedRate(
                task, alignDelay(Duration.ZERO, period).toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns the time until the first multiple of {@code period} that is more than {@code minDelay} away. */
    public static Duration alignDelay(Duration minDelay, Duration period) {
        return alignDelay(System.nanoTime(), minDelay, period);
    }

    static Duration alignDelay(long nowNs, Duration minDelay, Duration period) {
        return minDelay.plus(period).minusNanos(Math.floorMod(nowNs + minDelay.toNanos(), period.toNanos()));
    }
}
