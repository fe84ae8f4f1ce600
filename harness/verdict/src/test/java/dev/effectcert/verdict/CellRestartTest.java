package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import org.junit.jupiter.api.Test;

/** A host misses its {@code startTimeout} after a crash, so its cell is stopped. Another cell repeats the experiment. */
class CellRestartTest {
    private static final Experiment CRASH = CellScript.createExperiment(ActionKind.CRASH_HOST);

    @Test
    void knownIssueOneMissedStartTimeoutDeniesAPass() {
        History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
        CellScript stoppedCell = new CellScript(history, 0).requireExperiments(CRASH);
        crashOwner(new CellScript(history, 1).advanceTime(3000)).restartOwner().endExperiment();
        assertThat(history.judgeReasons()).isEmpty();

        crashOwner(stoppedCell)
                .addEvents(new HostStarting(History.RESTARTED_A))
                .completeWorkflow()
                .advanceTime(2000)
                .addEvents(new CellStopped("host 0 was not ready within its startTimeout"));
        var reasons = history.judgeReasons();

        assertThatThrownBy(() -> assertThat(reasons).isEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(Reason.NEVER_QUIET.toString());
    }

    private static CellScript crashOwner(CellScript cell) {
        return cell.startExperiment(CRASH)
                .crashOwner()
                .addEvents(new HostExited(History.A, 137, true))
                .sendEffect(History.B, "first");
    }
}
