package dev.effectcert.agent;

import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends a task that an outage of the lab has spoiled, and applies its drain deadline. It needs no coordinator. Thread-safe. */
final class TaskMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    // A profile may have a barrierTimeout as short as SAMPLE_INTERVAL.
    private static final Duration MIN_CRITICAL_OUTAGE = Duration.ofSeconds(5);

    private final RunContext context;
    private final TaskWork work;
    private final Duration outageTimeout;
    private final Consumer<String> failureHandler;
    private final Duration criticalOutage;
    private final Duration harmlessOutage;
    /** Null before the quiet window. */
    private volatile @Nullable DrainTimer drainTimer;

    private volatile boolean isQuietDisturbed;
    private boolean isPastDrainDeadline;

    TaskMonitor(RunContext context, TaskWork work, Duration outageTimeout, Consumer<String> failureHandler) {
        this.context = context;
        this.work = work;
        this.outageTimeout = outageTimeout;
        this.failureHandler = failureHandler;
        Profile.Windows windows = context.plan().getProfile().windows();
        criticalOutage = Collections.max(List.of(windows.barrierTimeout(), MIN_CRITICAL_OUTAGE));
        // A canary comes every so often, so a delay of less than canaryLapse can already make it lapse.
        harmlessOutage = windows.canaryLapse().dividedBy(2);
    }

    void startDrainDeadline() {
        drainTimer = new DrainTimer(context.plan(), context.plan().getDrainDeadline());
    }

    /** Blocks until the calling thread is interrupted. */
    void monitorTask() {
        Gateway gateway = context.gateway();
        long lastSampleNs = System.nanoTime();
        while (true) {
            Waits.sleepFor(SAMPLE_INTERVAL);
            Duration interval = Duration.ofNanos(System.nanoTime() - lastSampleNs);
            lastSampleNs += interval.toNanos();
            Duration storageDelay = Duration.ofMillis(gateway.getCounters().storageDelayMs());
            noteOutage(interval, "it did not run");
            noteOutage(storageDelay, "it reached no witness majority");
            if (storageDelay.compareTo(outageTimeout) > 0) {
                failureHandler.accept(
                        "no majority of witness nodes stored a record within " + Durations.format(outageTimeout));
            }
            // No task with this record can pass, whichever part recorded it.
            gateway.findHarnessFailure().ifPresent(failureHandler);
            boolean isLabRunning =
                    Collections.max(List.of(interval, storageDelay)).compareTo(harmlessOutage) <= 0;
            if (isLabRunning && !gateway.isSealPrepared() && !work.isStopped()) {
                checkDrainDeadline(interval);
            }
        }
    }

    /** An outage of {@code barrierTimeout} expires the harness's own waits in an experiment, which would block the run. */
    void noteOutage(Duration duration, String problem) {
        if (drainTimer != null && duration.compareTo(harmlessOutage) > 0) {
            isQuietDisturbed = true;
        }
        if (duration.compareTo(criticalOutage) >= 0 && work.isTimeCritical()) {
            failureHandler.accept(problem + " for " + duration.toMillis() + " ms");
        }
    }

    private void checkDrainDeadline(Duration interval) {
        DrainTimer timer = drainTimer;
        if (timer == null || !timer.advanceTime(interval, context.gateway().getAccruedQuiet())) {
            return;
        }
        if (isPastDrainDeadline) {
            failureHandler.accept("the quiet window did not accrue although every host was stopped");
        } else if (isQuietDisturbed || context.gateway().isQuietDelayed()) {
            // If the engine is the cause, it misses the deadline again in the next task.
            failureHandler.accept("a stall of the lab may have delayed the quiet window beyond the drain deadline");
        } else {
            isPastDrainDeadline = true;
            drainTimer = new DrainTimer(
                    context.plan(), context.plan().getDrainDeadline().plus(outageTimeout));
            context.recordEvent(new DrainDeadlinePassed());
            context.tasks().startTask(() -> context.tasks().runInParallel(work.listHosts(), Host::shutDownProcess));
        }
    }
}
