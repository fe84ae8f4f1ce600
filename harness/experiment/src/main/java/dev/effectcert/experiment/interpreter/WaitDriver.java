package dev.effectcert.experiment.interpreter;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedSchedule;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.WaitKind;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The client's part in a workflow that waits: when to send its signal, and when to delete a schedule. Not thread-safe. */
final class WaitDriver {
    private final @Nullable WaitKind kind;
    private final HoldTimes times;
    private final TestedWorkflow workflow;
    private final InjectionSequence injections;
    private final Stopwatch sinceFirstEffect;
    private final Stopwatch sinceLatestEffect;
    private boolean hasEffect;
    private boolean isScheduleHealed;

    WaitDriver(
            @Nullable WaitKind kind,
            HoldTimes times,
            TestedWorkflow workflow,
            InjectionSequence injections,
            Recorder clock) {
        this.kind = kind;
        this.times = times;
        this.workflow = workflow;
        this.injections = injections;
        sinceFirstEffect = new Stopwatch(clock);
        sinceLatestEffect = new Stopwatch(clock);
    }

    void observeEffect() {
        sinceLatestEffect.restart();
        if (!hasEffect) {
            hasEffect = true;
            sinceFirstEffect.restart();
        }
    }

    /** Returns whether the heartbeats of {@code step} are points. */
    boolean needsTracedHeartbeats(int step) {
        return kind == null || (kind != WaitKind.TICK && step > 0);
    }

    boolean isAtWaitPoint() {
        return hasWaited(times.getWaitPointTime(kind));
    }

    /** A timer begins after the latest effect, and the next tick is due about a period after it. */
    boolean isAtWaitEnd() {
        return isAtWaitPoint()
                && sinceLatestEffect.hasReached(times.getWaitTime(kind).minus(times.getSettleTime()));
    }

    /** Returns how long the workflow may show no progress. A recovery may start a timer again. */
    Duration getProgressTimeout() {
        return times.getHoldTimeout().plus(times.getLongestWait(kind));
    }

    /** Returns by how much the wait can postpone the event that releases the next injection. A recovery may start a timer again. */
    Duration getReleaseDelay() {
        if (injections.hasLaterPoint(Point.WAIT) || injections.hasLaterPoint(Point.WAIT_END)) {
            return times.getLongestWait(kind);
        }
        return kind == WaitKind.TICK || injections.isNextAction(ActionKind.HOLD_STEP)
                ? Duration.ZERO
                : times.getWaitTime(kind);
    }

    /** Returns how long after an effect the next one is overdue. */
    Duration getStatusTimeout() {
        return Collections.max(
                List.of(times.getHoldTimeout(), times.getLongestWait(kind).plus(times.getExpiryTime())));
    }

    void advanceClient() {
        if (workflow instanceof TestedSchedule schedule) {
            advanceSchedule(schedule);
        } else if (kind == WaitKind.SIGNAL && isSignalDue()) {
            workflow.advanceSignal();
        }
    }

    /** The engine first gets time to begin the wait. Status requests mean that step 0 may have been abandoned. */
    private boolean isSignalDue() {
        return !injections.isApplying()
                && injections
                        .findNextPoint()
                        .filter(List.of(Point.WAIT, Point.WAIT_END)::contains)
                        .isEmpty()
                && (hasEffect ? hasWaited(times.getReactionTime().multipliedBy(2)) : workflow.hasPolledStatus());
    }

    private void advanceSchedule(TestedSchedule schedule) {
        boolean awaitsPoint = injections.findNextPoint().isPresent() && !hasWaited(getProgressTimeout());
        boolean wasHealed = isScheduleHealed;
        isScheduleHealed = !awaitsPoint && injections.streamStarted().allMatch(ActiveInjection::isHealed);
        // A fault can begin and be healed between two calls.
        if (!wasHealed || !isScheduleHealed) {
            schedule.resetFinalTicks();
        } else if (injections.streamStarted().allMatch(ActiveInjection::isFinished)
                && schedule.isHealedFor(chooseRetryTimeout(schedule))
                && (injections.countApplied() == 0 || schedule.isHealedFor(times.getScheduleHorizon()))) {
            schedule.advanceDeletion();
        }
    }

    /** Later ticks can overtake the retry of a faulted one, and a deletion would cancel that retry. */
    private Duration chooseRetryTimeout(TestedSchedule schedule) {
        if (schedule.hasInterruptedTick()) {
            return times.getHoldTimeout();
        }
        if (injections.countApplied() == 0 || schedule.hasRetriedTick()) {
            return Duration.ZERO;
        }
        // A tick can have had its effect, and have lost its owner or its completion write.
        return injections.hasCrashedHost() ? times.getHoldTimeout() : times.getExpiryTime();
    }

    private boolean hasWaited(Duration duration) {
        return hasEffect && sinceFirstEffect.hasReached(duration);
    }
}
