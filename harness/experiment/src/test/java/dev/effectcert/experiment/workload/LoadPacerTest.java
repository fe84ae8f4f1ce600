package dev.effectcert.experiment.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.workflow.CallListener.Call;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPacerTest {
    private static final int HOST_COUNT = 200;
    private static final int MAX_IN_FLIGHT = 16 * HOST_COUNT;

    private long timeNs;
    private int inFlightCount;
    private double noisyShare;
    private LoadPacer pacer = createPacer(Guarantee.EXACTLY_ONCE);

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

        assertThat(runIntervals(3, _ -> 1)).endsWith(HOST_COUNT, HOST_COUNT * 3 / 2);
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
    void shouldGrowAtFullSpeedAfterTheNoiseOfAColdStart() {
        noisyShare = 1;
        assertThat(runIntervals(10, _ -> 1)).endsWith(HOST_COUNT / 2);

        noisyShare = 0;
        assertThat(runIntervals(11, _ -> 1)).endsWith(MAX_IN_FLIGHT);
    }

    @Test
    void shouldGrowSlowlyOnlyNearTheLastCongestion() {
        assertThat(runIntervals(3, _ -> 1)).endsWith(300);
        assertThat(runIntervals(1, _ -> 500)).containsExactly(450);

        assertThat(runIntervals(12, _ -> 1))
                .containsExactly(315, 347, 382, 420, 462, 508, 559, 614, 676, 1013, 1520, 2279);
    }

    @Test
    void shouldReturnMoreSlowlyToALimitWithNoise() {
        runIntervals(5, _ -> 1);
        noisyShare = 1;
        int noisyCount = runIntervals(1, _ -> 1).getFirst();

        noisyShare = 0;
        assertThat(runIntervals(15, _ -> 1)).isSorted().allMatch(count -> count < noisyCount);
        assertThat(runIntervals(25, _ -> 1)).endsWith(MAX_IN_FLIGHT);
    }

    @Test
    void shouldNotRaiseALimitThatWasNeverReached() {
        for (int interval = 0; interval < 10; interval++) {
            endInterval(1);
        }

        assertThat(runIntervals(1, _ -> 1)).containsExactly(HOST_COUNT);
    }

    @ParameterizedTest
    @CsvSource({
        "EXACTLY_ONCE, 0.0002, 0.035",
        "EXACTLY_ONCE, 0.001, 0.035",
        "EXACTLY_ONCE, 0.005, 0.035",
        "EFFECTIVELY_ONCE, 0.0002, 0.012",
        "EFFECTIVELY_ONCE, 0.001, 0.012",
        "EFFECTIVELY_ONCE, 0.005, 0.012"
    })
    void shouldKeepNoiseRareWhenOnlyTheClaimsAreCongested(
            Guarantee guarantee, double sharePerExcessWorkflow, double maxMeanShare) {
        pacer = createPacer(guarantee);
        DoubleSummaryStatistics shares = new DoubleSummaryStatistics();
        IntSummaryStatistics counts = new IntSummaryStatistics();
        for (int interval = 0; interval < 500; interval++) {
            replaceWorkflows(60);
            noisyShare = Math.clamp((inFlightCount - 600) * sharePerExcessWorkflow, 0, 1);
            shares.accept(noisyShare);
            counts.accept(inFlightCount);
            endInterval(1);
        }

        assertThat(shares.getAverage()).isBetween(0.001, maxMeanShare);
        assertThat(counts.getAverage()).isGreaterThan(450);
    }

    @Test
    void shouldGrowNoFasterThanWorkflowsComplete() {
        for (int interval = 0; interval < 10; interval++) {
            replaceWorkflows(20);
            endInterval(1);
        }

        assertThat(inFlightCount).isEqualTo(HOST_COUNT + 8 * 20);
    }

    @Test
    void shouldKeepTheLoadUnderOccasionalStallsOfTheMachine() {
        runIntervals(20, _ -> 1);

        for (int stall = 0; stall < 10; stall++) {
            noisyShare = 1;
            runIntervals(2, _ -> 1);
            noisyShare = 0;
            assertThat(runIntervals(20, _ -> 1)).endsWith(MAX_IN_FLIGHT);
        }
    }

    @Test
    void shouldRecoverAfterLastingNoise() {
        runIntervals(10, _ -> 1);
        noisyShare = 1;
        assertThat(runIntervals(200, _ -> 1)).endsWith(HOST_COUNT / 2);

        noisyShare = 0;
        assertThat(runIntervals(80, _ -> 1)).endsWith(MAX_IN_FLIGHT);
    }

    private LoadPacer createPacer(Guarantee guarantee) {
        return new LoadPacer(HOST_COUNT, 16, guarantee, Duration.ofMillis(100), () -> noisyShare, () -> timeNs);
    }

    private void replaceWorkflows(int completionCount) {
        for (int index = 0; index < completionCount && inFlightCount > 0; index++) {
            pacer.releaseSlot();
            inFlightCount--;
        }
        while (pacer.tryAcquireSlot()) {
            inFlightCount++;
        }
    }

    /** Replaces all workflows in each interval, and returns how many were in flight. */
    private List<Integer> runIntervals(int intervalCount, IntToLongFunction latencyMsByCount) {
        List<Integer> counts = new ArrayList<>();
        for (int interval = 0; interval < intervalCount; interval++) {
            replaceWorkflows(inFlightCount);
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
