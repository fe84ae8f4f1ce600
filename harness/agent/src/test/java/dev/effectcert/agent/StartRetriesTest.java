package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.RunEvent.StartFailed;
import dev.effectcert.supervisor.engine.EngineStartException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times are in nanoseconds: a round takes 10, the stall threshold is 1, and the outage timeout is 100. */
class StartRetriesTest {
    private final List<StartFailed> events = new ArrayList<>();
    private final List<Long> roundStartsNs = new ArrayList<>();
    private long nowNs = 1000;
    private long stallEndNs;
    private int stopCount;
    private int minRoundCount = 1;
    private Runnable buildCheck = () -> {};

    @Test
    void shouldGiveUpAfterOneUndisturbedRound() {
        assertThatThrownBy(() -> runStart(Long.MAX_VALUE)).isInstanceOf(EngineStartException.class);

        assertThat(roundStartsNs).hasSize(1);
        assertThat(events).containsExactly(new StartFailed(12));
    }

    @Test
    void shouldGiveTheMinimumOfRoundsWithoutAStall() {
        minRoundCount = 2;

        runStart(nowNs + 1);

        assertThat(roundStartsNs).hasSize(2);
        assertThat(events).isEmpty();
    }

    @Test
    void shouldStartAgainOnceTheStallHasEnded() {
        stallEndNs = 1050;

        runStart(stallEndNs);

        assertThat(roundStartsNs).hasSize(2).last().matches(startNs -> startNs > stallEndNs);
        assertThat(stopCount).isOne();
        assertThat(events).isEmpty();
    }

    @Test
    void shouldReportOnlyTheUndisturbedRoundOfAnEngineThatCannotStart() {
        stallEndNs = 1005;

        assertThatThrownBy(() -> runStart(Long.MAX_VALUE)).isInstanceOf(EngineStartException.class);

        assertThat(events).containsExactly(new StartFailed(12));
        assertThat(roundStartsNs).hasSize(2);
    }

    @Test
    void shouldGiveUpIfTheStallNeverEnds() {
        stallEndNs = Long.MAX_VALUE;

        assertThatThrownBy(() -> runStart(Long.MAX_VALUE)).isInstanceOf(EngineStartException.class);

        assertThat(roundStartsNs).hasSize(StartRetries.MAX_ROUND_COUNT);
        assertThat(events).containsExactly(new StartFailed(110));
    }

    @Test
    void shouldNotBlameTheEngineForAMissingBuild() {
        buildCheck = () -> {
            throw new IllegalStateException("missing");
        };

        assertThatThrownBy(() -> runStart(Long.MAX_VALUE)).isInstanceOf(IllegalStateException.class);
    }

    private void runStart(long earliestSuccessNs) {
        StartRetries policy = new StartRetries(
                () -> nowNs,
                duration -> nowNs += duration.toNanos(),
                () -> Math.min(nowNs, stallEndNs),
                buildCheck,
                events::add,
                Duration.ofNanos(1),
                Duration.ofNanos(100),
                minRoundCount);
        policy.runStart(
                () -> {
                    roundStartsNs.add(nowNs);
                    nowNs += 10;
                    if (roundStartsNs.getLast() < earliestSuccessNs) {
                        throw new EngineStartException("not ready");
                    }
                },
                () -> stopCount++);
    }
}
