package dev.effectcert.experiment.interpreter.state;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.TickPeriods;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A schedule under test. It has no status, and is complete once it is deleted. Not thread-safe. */
public final class TestedSchedule extends TestedWorkflow {
    /** The first tick can have been created before a fault, so only the second shows that the schedule has survived. */
    private static final int FINAL_TICK_COUNT = 2;

    private final Cell cell;

    /** The cell-wide steps of the ticks, in the order in which they began. An engine may skip any tick. */
    private final List<Integer> tickSteps = new ArrayList<>();

    /** The ticks that have entered their gate since their last effect. */
    private final BitSet runningTicks = new BitSet();

    private final Duration period;
    private final Stopwatch sinceHealing;
    private final Stopwatch finalTickAge;
    /** The ticks that began before the last fault was healed, and so may run again. */
    private int faultedTickCount;

    private int firstFinalTick;
    private int finalTickCount;
    private boolean hasRetriedTick;
    private @Nullable Submission deletion;

    TestedSchedule(Cell cell, HoldTimes times, @Nullable String timeZone) {
        super(
                cell,
                times,
                WorkflowShape.createSchedule(TickPeriods.chooseTickCount(times.getTimings()), timeZone),
                /* awaitsDispatch= */ false);
        this.cell = cell;
        period = times.getWaitTime(WaitKind.TICK);
        sinceHealing = new Stopwatch(cell.getRecorder());
        finalTickAge = new Stopwatch(cell.getRecorder());
    }

    /** Disregards the ticks so far for {@link #advanceDeletion}. */
    public void resetFinalTicks() {
        faultedTickCount = tickSteps.size();
        sinceHealing.restart();
        restartFinalTicks();
    }

    private void restartFinalTicks() {
        firstFinalTick = tickSteps.size();
        finalTickCount = 0;
        finalTickAge.restart();
    }

    /** Returns whether a tick that began before the healing has had no effect since it last entered its gate. */
    public boolean hasInterruptedTick() {
        return !runningTicks.get(0, faultedTickCount).isEmpty();
    }

    public boolean hasRetriedTick() {
        return hasRetriedTick;
    }

    public boolean isHealedFor(Duration duration) {
        return sinceHealing.hasReached(duration);
    }

    @Override
    public Gate holdGate(int step, Sender sender, PendingResponse response) {
        Gate gate = super.holdGate(step, sender, response);
        runningTicks.set(step);
        hasRetriedTick |= gate.isRepeat();
        return gate;
    }

    /** Deletes the schedule once its final ticks have had their effects, or repeats a deletion that failed. */
    public void advanceDeletion() {
        if (deletion != null) {
            deletion.retryIfFailed();
        } else if (finalTickCount >= FINAL_TICK_COUNT && isAccepted() && haveFinalPeriodsPassed()) {
            deletion = new Submission(cell, FIRST_HOST, host -> cell.deleteSchedule(getDeclaration(), host));
        }
    }

    /** An engine may run its missed ticks all at once, ahead of one that a retried tick has created again. */
    private boolean haveFinalPeriodsPassed() {
        return faultedTickCount == 0 || finalTickAge.hasReached(period.multipliedBy(FINAL_TICK_COUNT));
    }

    @Override
    public int toStepIndex(int step) {
        if (!tickSteps.contains(step)) {
            tickSteps.add(step);
        }
        return tickSteps.indexOf(step);
    }

    @Override
    public int toCellStep(int stepIndex) {
        return tickSteps.isEmpty() ? super.toCellStep(0) : tickSteps.get(stepIndex);
    }

    @Override
    public boolean addEffect(int step) {
        boolean isFirst = super.addEffect(step);
        if (step < faultedTickCount && runningTicks.get(step)) {
            // A tick may create the next one whenever it runs.
            restartFinalTicks();
        } else if (isFirst && step >= firstFinalTick) {
            finalTickCount++;
        }
        runningTicks.clear(step);
        return isFirst;
    }

    /** Every tick sends the same messages, so the first occurrence of each stands for all. */
    @Override
    public int getEffectCount() {
        return 0;
    }

    @Override
    public void pollStatus(IntPredicate isExcluded) {}

    /** The messages of the deletion are no points, like those of a status request. */
    @Override
    public boolean hasPolledStatus() {
        return deletion != null;
    }

    @Override
    public boolean isCompleted() {
        return deletion != null && deletion.isAccepted();
    }
}
