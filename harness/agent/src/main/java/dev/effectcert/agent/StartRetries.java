package dev.effectcert.agent;

import dev.effectcert.evidence.event.RunEvent.StartFailed;
import dev.effectcert.supervisor.engine.EngineStartException;
import dev.effectcert.supervisor.task.StartPolicy;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Repeats a failed start during which the lab stalled. A stall of any length can use up the rest of a {@code startTimeout}, or
 * make a host exit, so only an undisturbed round shows that the engine cannot start.
 *
 * @param buildCheck throws if a file of the build is missing
 * @param outageTimeout limits the wait for the end of a stall
 * @param minRoundCount how many rounds a start gets even without a stall
 */
record StartRetries(
        LongSupplier clockNs,
        Consumer<Duration> sleeper,
        LongSupplier lastStallNs,
        Runnable buildCheck,
        Consumer<StartFailed> recorder,
        Duration stallThreshold,
        Duration outageTimeout,
        int minRoundCount)
        implements StartPolicy {
    static final int MAX_ROUND_COUNT = 3;

    @Override
    public void runStart(Runnable start, Runnable stop) {
        for (int round = 1; ; round++) {
            long startNs = clockNs.getAsLong();
            try {
                start.run();
                return;
            } catch (EngineStartException e) {
                buildCheck.run();
                awaitEndOfStalls();
                if ((lastStallNs.getAsLong() < startNs && round >= minRoundCount) || round == MAX_ROUND_COUNT) {
                    // The judge compares this period with the stalls, also those of other agents.
                    recorder.accept(new StartFailed(clockNs.getAsLong() - startNs));
                    throw e;
                }
                stop.run();
            }
        }
    }

    /** A stall is first recorded once it has passed the threshold, and then repeatedly while it lasts. */
    private void awaitEndOfStalls() {
        long deadlineNs = clockNs.getAsLong() + outageTimeout.toNanos();
        long waitStartNs;
        do {
            waitStartNs = clockNs.getAsLong();
            sleeper.accept(stallThreshold.multipliedBy(2));
        } while (lastStallNs.getAsLong() >= waitStartNs && clockNs.getAsLong() < deadlineNs);
    }
}
