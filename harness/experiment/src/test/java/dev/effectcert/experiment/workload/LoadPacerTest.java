package dev.effectcert.experiment.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.workflow.CallListener.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class LoadPacerTest {
    private static final int HOST_COUNT = 200;
    private static final int MAX_IN_FLIGHT = 16 * HOST_COUNT;

    private long timeNs;
    private int inFlightCount;
    private final LoadPacer pacer = new LoadPacer(HOST_COUNT, 16, Duration.ofMillis(100), () -> timeNs);

    @Test
    void shouldReachTheProfileLimitOnAFastMachine() {
        assertThat(runIntervals(10, count -> count / 100))
                .startsWith(HOST_COUNT)
                .endsWith(MAX_IN_FLIGHT)
                .isSorted();
    }

    @Test
    void shouldNotSlowDownForLatencyThatDoesNotDependOnTheLoad() {
        assertThat(runIntervals(10, _ -> 400)).endsWith(MAX_IN_FLIGHT);
    }

    @Test
    void shouldNotTakeTheSlowerStartOfALongWorkflowForADelay() {
        pacer.onCallAnswered(Call.START, 5, 0);
        pacer.onCallAnswered(Call.START, 400, MILLISECONDS.toNanos(200));

        assertThat(runIntervals(2, _ -> 1)).containsExactly(HOST_COUNT, HOST_COUNT * 3 / 2);
    }

    @Test
    void shouldKeepTheQueueingDelayOfASmallMachineNearHalfTheThreshold() {
        pacer.onCallAnswered(Call.STATUS, 5, 0);

        // 1,000 workflows in flight give a delay of 50 ms.
        assertThat(runIntervals(60, count -> count / 20).subList(10, 60))
                .allMatch(count -> count > 650 && count < 1150);
    }

    @Test
    void shouldContinueUnderExternalNoiseAndRecoverAfterIt() {
        runIntervals(10, _ -> 1);

        assertThat(runIntervals(30, _ -> 500)).endsWith(HOST_COUNT / 2);
        assertThat(runIntervals(50, _ -> 1)).endsWith(MAX_IN_FLIGHT);
    }

    @Test
    void shouldNotRaiseALimitThatWasNeverReached() {
        for (int interval = 0; interval < 10; interval++) {
            endInterval(1);
        }

        assertThat(runIntervals(1, _ -> 1)).containsExactly(HOST_COUNT);
    }

    /** Replaces all workflows in each interval, and returns how many were in flight. */
    private List<Integer> runIntervals(int intervalCount, IntToLongFunction latencyMsByCount) {
        List<Integer> counts = new ArrayList<>();
        for (int interval = 0; interval < intervalCount; interval++) {
            for (; inFlightCount > 0; inFlightCount--) {
                pacer.releaseSlot();
            }
            while (pacer.tryAcquireSlot()) {
                inFlightCount++;
            }
            counts.add(inFlightCount);
            endInterval(latencyMsByCount.applyAsLong(inFlightCount));
        }
        return counts;
    }

    private void endInterval(long latencyMs) {
        timeNs += MILLISECONDS.toNanos(300);
        pacer.onCallAnswered(Call.STATUS, 5, MILLISECONDS.toNanos(latencyMs));
    }
}
