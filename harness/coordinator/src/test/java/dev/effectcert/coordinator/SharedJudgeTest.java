package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedJudgeTest {
    private static final int BUDGET_MIB = 100;
    private static final Duration HOUR = Duration.ofHours(1);

    // Like the judge, its join ignores interrupts.
    private final CompletableFuture<String> endlessJudgment = new CompletableFuture<>();

    @AfterEach
    void endJudgment() {
        endlessJudgment.complete("");
    }

    @Test
    void shouldJudgeOtherRunsBesideJudgmentThatNeverEnds() throws Exception {
        SharedJudge judge = new SharedJudge(BUDGET_MIB, Duration.ofMillis(50));

        assertThatThrownBy(() -> judge.runJudgment(BUDGET_MIB, endlessJudgment::join, Duration.ofMillis(1)))
                .isInstanceOf(TimeoutException.class);

        assertThat(judge.runJudgment(BUDGET_MIB, () -> "next", HOUR)).isEqualTo("next");
    }

    @Test
    void shouldReturnOnInterruptButStayBusyUntilTheJudgmentEnds() throws Exception {
        SharedJudge judge = new SharedJudge(BUDGET_MIB, HOUR);
        Thread caller = Thread.currentThread();

        assertThatThrownBy(() -> judge.runJudgment(
                        BUDGET_MIB,
                        () -> {
                            caller.interrupt();
                            return endlessJudgment.join();
                        },
                        HOUR))
                .isInstanceOf(InterruptedException.class);

        AtomicBoolean hasRun = new AtomicBoolean();
        judge.runUnlessBusy(1, () -> hasRun.set(true), HOUR);
        assertThat(hasRun).isFalse();
        endJudgment();
        assertThat(judge.runJudgment(BUDGET_MIB, () -> "next", HOUR)).isEqualTo("next");
    }

    @Test
    void shouldRunJudgmentsAtOnceWhileTheyFitTheBudget() throws Exception {
        SharedJudge judge = new SharedJudge(BUDGET_MIB, HOUR);
        assertThatThrownBy(() -> judge.runJudgment(60, endlessJudgment::join, Duration.ofMillis(1)))
                .isInstanceOf(TimeoutException.class);

        assertThat(judge.runJudgment(40, () -> "small", HOUR)).isEqualTo("small");
        AtomicBoolean hasRun = new AtomicBoolean();
        judge.runUnlessBusy(41, () -> hasRun.set(true), HOUR);
        assertThat(hasRun).isFalse();
    }

    @Test
    void shouldRepeatAloneOnceAJudgmentThatFindsTheHeapFull() {
        SharedJudge judge = new SharedJudge(BUDGET_MIB, HOUR);
        List<Boolean> hasNeighborByAttempt = new CopyOnWriteArrayList<>();

        assertThatThrownBy(() -> judge.runJudgment(
                        1,
                        () -> {
                            AtomicBoolean hasRun = new AtomicBoolean();
                            assertThatCode(() -> judge.runUnlessBusy(1, () -> hasRun.set(true), HOUR))
                                    .doesNotThrowAnyException();
                            hasNeighborByAttempt.add(hasRun.get());
                            throw new HeapLimitedEvidence.HeapLimitError();
                        },
                        HOUR))
                .hasCauseInstanceOf(HeapLimitedEvidence.HeapLimitError.class);

        assertThat(hasNeighborByAttempt).containsExactly(true, false);
    }
}
