package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.UNDECLARED_SETTING;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static dev.effectcert.verdict.RepeatScripts.rerunAtGate;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.RepeatScripts.shiftClock;
import static dev.effectcert.verdict.RepeatScripts.skewClock;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockSkewRuleTest {
    @Test
    void shouldNameTheOmittedToleranceForATakeoverUnderTheSkewOfAnyHost() {
        Finding finding = skewClock(rerunAtGate(scriptStep(), B, 200, 3000), 20).getRepeat();
        assertThat(finding.reason()).isEqualTo(UNDECLARED_SETTING);
        assertThat(finding.message()).contains("declare timings.clockSkewTolerance");
    }

    @Test
    void shouldFailATakeoverUnderTheDeclaredSkew() {
        Manifest manifest =
                changeManifest(fields -> fields.withObject("timings").put("clockSkewTolerance", "PT1S"));
        skewClock(rerunAtGate(History.create(manifest).scriptLoadStep(), B, 200, 3000), 20)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"-6000", "300"})
    void shouldFailATakeoverOutsideTheExperimentThatSkewsAClock(long skewMs) {
        skewClock(rerunAtGate(scriptStep(), B, 200, 3000), skewMs).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, UNJUSTIFIED_REPEAT", "1, UNDECLARED_SETTING"})
    void shouldTakeTheActionAtAPointOfABatchFromItsOwnExperiment(int batchIndex, Reason expected) {
        List<Experiment> batch = List.of(
                CellScript.createExperiment(ActionKind.SUBMIT_AGAIN),
                CellScript.createExperiment(ActionKind.SKEW_CLOCK_AHEAD));

        skewClock(rerunAtGate(scriptStep(), B, 200, 3000), -6000)
                .addEvent(19, new BatchStarted(batch))
                .addEvent(20, new PointReached(0, History.C.host(), batchIndex))
                .addEvent(5020, new ExperimentEnded())
                .assertRepeat(expected);
    }

    @Test
    void shouldFailTheRepeatOfASettledStepUnderASkew() {
        skewClock(scriptRepeat(2100).completeWorkflow(100), 200).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailATakeoverUnderAJumpOfAllClocks() {
        shiftClock(scriptRepeat(2100), ActionKind.JUMP_WALL_CLOCKS, 20).assertRepeat(UNJUSTIFIED_REPEAT);
    }
}
