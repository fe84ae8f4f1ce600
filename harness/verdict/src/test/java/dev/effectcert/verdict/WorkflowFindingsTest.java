package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.experiment.WorkflowFindings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkflowFindingsTest {
    @ParameterizedTest
    @CsvSource({
        "true, true, false, true",
        // The repeat is unjustified, absent or explained.
        "false, true, false, false",
        "true, false, false, false",
        "true, true, true, false"
    })
    void shouldReportOnlyARepeatThatAWaitLeavesUndetermined(
            boolean hasWait, boolean hasRepeat, boolean hasCrash, boolean isExpected) {
        History history = CellScript.createHistory(Guarantee.EFFECTIVELY_ONCE);
        Duration lease = history.run.manifest().timings().takeoverTimeout();
        long waitNs = lease.dividedBy(2).toNanos();
        CellScript script = new CellScript(history, 0)
                .startExperiment(CellScript.createExperiment(ActionKind.CRASH_HOST))
                .sendEffect(A, "first")
                .advanceTime(lease.toMillis());
        if (hasWait) {
            script.addEvents(new ServiceDelayed(A, "renew", waitNs, waitNs));
        }
        if (hasCrash) {
            script.crashOwner();
        }
        script.advanceTime(lease.toMillis());
        if (hasRepeat) {
            script.sendEffect(B, "second");
        }
        script.endExperiment();
        CellEvidence cell = CellEvidence.readCells(history.toEvidence()).getFirst();
        ExperimentAttempt attempt = ExperimentAttempt.listAttempts(cell.getRecords(), history.plan.getStallThreshold())
                .getLast();

        assertThat(WorkflowFindings.hasRepeatInDoubtByWait(cell, attempt)).isEqualTo(isExpected);
    }
}
