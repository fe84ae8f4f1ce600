package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.topology.NodeId;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeferredFaultsTest {
    private final FakeCell scanCell = new FakeCell(
            Precondition.LATE_SUBMISSION,
            new Injection(
                    new Point(Point.Kind.REPLY, 0, "scan", Point.Filter.ANY),
                    ActionKind.PAUSE_HOST,
                    Release.SUCCESSOR_AT_GATE),
            new Injection(Point.PREVIOUS_FAULT, ActionKind.CRASH_ALL_HOSTS, Release.AT_ONCE),
            new Injection(Point.atStep(Point.Kind.GATE, 0), ActionKind.HOLD_STEP, Release.PAST_TIMEOUTS));

    @Test
    void shouldSubmitOnlyAfterTheScanIsInterruptedAndTheOtherHostsHaveCrashed() {
        scanCell.advanceClock(5000);
        assertThat(scanCell.calls).isEmpty();

        scanCell.sendReply(2, "scan");
        scanCell.advanceClock(200);
        assertThat(scanCell.calls).containsSubsequence("pause 2", "crash 0", "crash 1", "submit 0 to 0");
    }

    @Test
    void shouldResumeTheScanBeforeABlockedStartTimesOut() {
        int startTimeoutMs = (int) scanCell.getManifest().host().startTimeout().toMillis();
        scanCell.faultHealing = new CompletableFuture<>();
        scanCell.advanceClock(10);
        scanCell.sendReply(2, "scan");

        scanCell.advanceClock(startTimeoutMs / 2 - 100);
        assertThat(scanCell.calls).doesNotContain("heal pause 2");
        scanCell.advanceClock(200);
        assertThat(scanCell.calls).contains("heal pause 2");
    }

    @Test
    void shouldRunTheWorkflowWithoutFaultsIfTheScanDoesNotCome() {
        scanCell.advanceClock(10_100);
        scanCell.sendReply(2, "scan");
        scanCell.advanceClock(200);

        assertThat(scanCell.calls).containsOnly("submit 0 to 0", "status");
    }

    @Test
    void shouldApplyAnImmediateFaultToTheHostOfThePreviousOne() {
        FakeCell cell = new FakeCell(
                new Injection(
                        new Point(Point.Kind.REPLY, 0, "claim", Point.Filter.ANY),
                        ActionKind.DELAY_MESSAGE,
                        Release.COMPLETION),
                new Injection(Point.PREVIOUS_FAULT, ActionKind.PAUSE_HOST, Release.COMPLETION));
        cell.advanceClock(10);
        cell.sendReply(2, "claim");
        cell.advanceClock(100);

        assertThat(cell.calls).contains("pause 2").doesNotContain("pause 0");
    }

    @Test
    void shouldPauseAFurtherMemberOnlyAfterTheRecoveryDeadline() {
        FakeCell cell = new FakeCell(new Injection(
                Point.SUBMISSION,
                ActionKind.PAUSE_RECOVERED_MEMBER,
                Release.RECOVERY_DEADLINE,
                NodeId.ofMember("store", 1)));

        cell.advanceClock(9900);
        assertThat(cell.calls).isEmpty();
        cell.advanceClock(200);
        assertThat(cell.calls).startsWith("PAUSE of member 1");
    }
}
