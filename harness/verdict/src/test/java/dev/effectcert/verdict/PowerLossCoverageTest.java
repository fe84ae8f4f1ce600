package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.PowerEvent.PowerLossUnavailable;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PowerLossCoverageTest {
    private static final Experiment POWER_LOSS =
            CellScript.createExperiment(ActionKind.CRASH_HOST).withPowerLoss();

    private final History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
    private final CellScript cell = new CellScript(history, 0).requireExperiments(POWER_LOSS);

    PowerLossCoverageTest() {
        var _ = new CellScript(history, 1);
    }

    @Test
    void shouldCountACrashThatLostPower() {
        crashOwner().addEvents(new PowerLost(NodeId.ofHost(0), 0, 0));
        finishExperiment();

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().coverage().experiments().powerLoss())
                .isEqualTo(new Coverage.PowerLoss(1, 1, null));
    }

    @Test
    void shouldNotPassIfTheCrashKeptItsUnsyncedWrites() {
        crashOwner();
        finishExperiment();

        assertThat(history.judgeReasons()).containsValue(Reason.EXPERIMENT_NOT_LANDED);
    }

    @ParameterizedTest
    @CsvSource({"certification, false, true", "thorough, false, false", "thorough, true, true"})
    void shouldNeitherCertifyNorConfirmAFixWithoutFuse(String profile, boolean isReplay, boolean expectsBlock) {
        for (int attempt = 0; attempt < 2; attempt++) {
            cell.addEvents(
                    new ExperimentStarted(POWER_LOSS), new PowerLossUnavailable("no device"), new ExperimentEnded());
        }
        ObjectNode description = Json.MAPPER.valueToTree(history.run);
        description.putPOJO("profile", Profiles.load(profile));
        RunDescription run =
                Json.decode(Json.encode(description), RunDescription.class).withReplay(isReplay ? POWER_LOSS : null);

        assertThat(ExperimentJudge.judgeCells(new MemoryEvidence(
                                run, history.plan, history.toEvidence().streams()))
                        .findings())
                .map(row -> row.finding().reason())
                .isEqualTo(expectsBlock ? List.of(Reason.PLAN_INCOMPLETE) : List.of());
        assertThat(history.judgeRun().coverage().experiments().powerLoss())
                .isEqualTo(new Coverage.PowerLoss(1, 0, "no device"));
    }

    private CellScript crashOwner() {
        return cell.startExperiment(POWER_LOSS).crashOwner().addEvents(new HostExited(History.A, 137, true));
    }

    private void finishExperiment() {
        cell.restartOwner().sendEffect(History.B, "first").endExperiment();
    }
}
