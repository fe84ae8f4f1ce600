package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CrashSyncingServicesTest {
    private final FakeCell cell = new FakeCell(
            new Injection(Point.atStep(Point.Kind.EFFECT, 1), ActionKind.CRASH_SYNCING_SERVICES, Release.AT_ONCE));

    @BeforeEach
    void reachPoint() {
        cell.storeEffect(1, 0);
        cell.storeEffect(1, 1);
        cell.advanceClock(2000);
        assertThat(cell.calls).doesNotContain("crash services");
    }

    @Test
    void shouldCrashAfterTheCompletionAndReleaseNoSyncBeforeTheCrash() {
        cell.faultApplication = new CompletableFuture<>();
        cell.isCompleted = true;
        cell.advanceClock(1000);
        assertThat(cell.calls).contains("crash services");
        assertThat(cell.syncHold.isReleased).isFalse();

        cell.faultApplication.complete(true);
        cell.advanceClock(10);
        assertThat(cell.syncHold.isReleased).isTrue();
        assertThat(cell.calls).contains("heal crash services");
    }

    @Test
    void shouldGiveASlowEngineAllOfRecoveryDeadlineToReportTheCompletion() {
        cell.advanceClock(7990);
        assertThat(cell.calls).doesNotContain("crash services");

        cell.advanceClock(10);

        assertThat(cell.calls).contains("crash services");
    }
}
