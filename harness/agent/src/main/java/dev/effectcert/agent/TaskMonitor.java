package dev.effectcert.agent;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends a task that an outage of the lab has spoiled, and applies its drain deadline. It needs no coordinator. Thread-safe. */
final class TaskMonitor {
    // A profile may have a barrierTimeout as short as the interval between two samples.
    private static final Duration MIN_CRITICAL_OUTAGE = Duration.ofSeconds(5);

    /**
     * The state of a task.
     *
     * @param interval the time since the previous sample
     * @param hasCanaryLapsed the only sign of an outage of the witness while the task records nothing else
     * @param awaitsQuiet false while the seal is prepared, and for a task that seals without a window
     * @param deductedStallCount the stalls of the lab so far whose time has accrued no quiet
     */
    record Sample(
            Duration interval,
            Duration storageDelay,
            boolean hasCanaryLapsed,
            boolean awaitsQuiet,
            long deductedStallCount,
            Duration accruedQuiet) {}

    private final Plan plan;
    private final Duration outageTimeout;
    private final BooleanSupplier isTimeCritical;
    private final Consumer<String> failureHandler;
    private final Runnable deadlineHandler;
    private final Duration criticalOutage;
    private final Duration toleratedOutage;
    /** Null before the quiet window. */
    private volatile @Nullable DrainTimer drainTimer;

    private final AtomicBoolean hasNewOutage = new AtomicBoolean();
    // The thread that takes the samples owns these three.
    private long deductedStallCount;
    private boolean isPastDrainDeadline;
    private Duration canaryLapse = Duration.ZERO;

    /** {@code deadlineHandler} must stop the hosts. */
    TaskMonitor(
            Plan plan,
            Duration outageTimeout,
            BooleanSupplier isTimeCritical,
            Consumer<String> failureHandler,
            Runnable deadlineHandler) {
        this.plan = plan;
        this.outageTimeout = outageTimeout;
        this.isTimeCritical = isTimeCritical;
        this.failureHandler = failureHandler;
        this.deadlineHandler = deadlineHandler;
        Profile.Windows windows = plan.getProfile().windows();
        criticalOutage = Collections.max(List.of(windows.barrierTimeout(), MIN_CRITICAL_OUTAGE));
        // A canary comes every so often, so a delay of less than canaryLapse can already make it lapse.
        toleratedOutage = windows.canaryLapse().dividedBy(2);
    }

    void startDrainDeadline() {
        drainTimer = new DrainTimer(plan, plan.getDrainDeadline());
    }

    void acceptSample(Sample sample) {
        DrainTimer timer = sample.awaitsQuiet() ? drainTimer : null;
        boolean hasLapsed = timer != null && sample.hasCanaryLapsed();
        canaryLapse = hasLapsed ? canaryLapse.plus(sample.interval()) : Duration.ZERO;
        if (hasLapsed || sample.deductedStallCount() != deductedStallCount) {
            hasNewOutage.set(true);
        }
        deductedStallCount = sample.deductedStallCount();
        noteOutage(sample.interval(), "it did not run");
        noteOutage(sample.storageDelay(), "it reached no witness majority");
        if (Collections.max(List.of(sample.storageDelay(), canaryLapse)).compareTo(outageTimeout) > 0) {
            failureHandler.accept(
                    "no majority of witness nodes stored a record within " + Durations.format(outageTimeout));
        }
        boolean isLabRunning = !hasLapsed
                && Collections.max(List.of(sample.interval(), sample.storageDelay()))
                                .compareTo(toleratedOutage)
                        <= 0;
        if (timer == null || !isLabRunning) {
            return;
        }
        if (hasNewOutage.getAndSet(false)) {
            timer.noteStall();
        }
        switch (timer.advanceTime(sample.interval(), sample.accruedQuiet())) {
            case IN_TIME -> {}
            case ENGINE_LATE -> passDeadline();
            // If the engine is the cause, it misses the deadline again in the next task.
            case LAB_UNSTABLE ->
                failureHandler.accept(
                        "repeated stalls of the lab delayed the quiet window far beyond the drain deadline");
        }
    }

    /** An outage of {@code barrierTimeout} expires the harness's own waits in an experiment, which would block the run. */
    void noteOutage(Duration duration, String problem) {
        if (duration.compareTo(toleratedOutage) > 0) {
            hasNewOutage.set(true);
        }
        if (duration.compareTo(criticalOutage) >= 0 && isTimeCritical.getAsBoolean()) {
            failureHandler.accept(problem + " for " + duration.toMillis() + " ms");
        }
    }

    private void passDeadline() {
        if (isPastDrainDeadline) {
            failureHandler.accept("the quiet window did not accrue although every host was stopped");
        } else {
            isPastDrainDeadline = true;
            drainTimer = new DrainTimer(plan, plan.getDrainDeadline().plus(outageTimeout));
            deadlineHandler.run();
        }
    }
}
