package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedJudgeTest {
    private static final Duration HOUR = Duration.ofHours(1);

    // Like the judge, its join ignores interrupts.
    private final CompletableFuture<String> endlessJudgment = new CompletableFuture<>();

    @AfterEach
    void endJudgment() {
        endlessJudgment.complete("");
    }

    @Test
    void shouldJudgeOtherRunsBesideJudgmentThatNeverEnds() throws Exception {
        SharedJudge judge = new SharedJudge(Duration.ofMillis(50));

        assertThatThrownBy(() -> judge.runJudgment(endlessJudgment::join, Duration.ofMillis(1)))
                .isInstanceOf(TimeoutException.class);

        assertThat(judge.runJudgment(() -> "next", HOUR)).isEqualTo("next");
    }

    @Test
    void shouldReturnOnInterruptButStayBusyUntilTheJudgmentEnds() throws Exception {
        SharedJudge judge = new SharedJudge(HOUR);
        Thread caller = Thread.currentThread();

        assertThatThrownBy(() -> judge.runJudgment(
                        () -> {
                            caller.interrupt();
                            return endlessJudgment.join();
                        },
                        HOUR))
                .isInstanceOf(InterruptedException.class);

        AtomicBoolean hasRun = new AtomicBoolean();
        judge.runUnlessBusy(() -> hasRun.set(true), HOUR);
        assertThat(hasRun).isFalse();
        endJudgment();
        assertThat(judge.runJudgment(() -> "next", HOUR)).isEqualTo("next");
    }
}
