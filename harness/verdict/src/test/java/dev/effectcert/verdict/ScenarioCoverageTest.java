package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScenarioCoverageTest {
    private static final Experiment CRASH = CellScript.createExperiment(ActionKind.CRASH_HOST);
    private static final Scenario SCENARIO = new Scenario("crash/after-claim", CRASH, true);

    static History createUnstagedHistory() {
        return missScenario(SCENARIO);
    }

    @Test
    void shouldNameAScenarioThatNeverLanded() {
        Verdict verdict = createUnstagedHistory().judgeRun();

        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).findings())
                .singleElement()
                .satisfies(finding -> {
                    assertThat(finding.reason()).isEqualTo(Reason.SCENARIO_NOT_STAGED);
                    assertThat(finding.message()).contains("crash/after-claim", "did not reach its point");
                });
        assertThat(verdict.coverage().scenarios())
                .containsExactly(new Coverage.ScenarioCounts("crash/after-claim", 1, 0, 0));
    }

    @Test
    void shouldPassWithoutAnOptionalScenario() {
        assertThat(missScenario(new Scenario("optional", CRASH, false)).judgeReasons())
                .doesNotContainValue(Reason.SCENARIO_NOT_STAGED);
    }

    @Test
    void shouldBlameTheHarnessForAScheduledScenarioThatNoAgentPlanned() {
        assertThat(new History(History.create().run, List.of(SCENARIO)).judgeReasons())
                .isEqualTo(Map.of(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE));
    }

    @Test
    void shouldCountTheFaultOfAScenarioAsAHit() {
        History history = new History(History.create().run, List.of(SCENARIO));
        history.replaceEvents(FaultLanded.class, landing -> new FaultLanded(landing.fault(), false));
        takeOverStep(new CellScript(history, 0)
                .startExperiment(CRASH)
                .sendEffect(History.A, "first")
                .endExperiment());

        assertThat(history.judgeReasons()).containsOnlyKeys(Requirement.PAUSE_RECOVERY, Requirement.PARTITION_RECOVERY);
        Coverage coverage = history.judgeRun().coverage();
        assertThat(coverage.scenarios()).containsExactly(new Coverage.ScenarioCounts("crash/after-claim", 2, 1, 0));
        assertThat(coverage.faults()).contains(new Coverage.FaultCounts(Fault.Kind.CRASH, 24, 2, 1));
    }

    @Test
    void shouldFindAnUndeclaredTakeoverInACell() {
        History history =
                new History(History.create(Runs.createManifest(Guarantee.EXACTLY_ONCE, null)).run, List.of(SCENARIO));
        takeOverStep(new CellScript(history, 0));

        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.CRASH_RECOVERY, Reason.UNDECLARED_TAKEOVER));
        assertThat(history.judgeRun()
                        .getResult(Requirement.CRASH_RECOVERY)
                        .findings()
                        .getFirst()
                        .message())
                .endsWith("The scenario is crash/after-claim.");
    }

    private static History missScenario(Scenario scenario) {
        History history = new History(History.create().run, List.of(scenario));
        new CellScript(history, 0)
                .startExperiment(CRASH)
                .sendEffect(History.A, "first")
                .endExperiment();
        return history;
    }

    private static void takeOverStep(CellScript cell) {
        cell.startExperiment(CRASH).crashOwner();
        cell.addEvents(new GateEntered(cell.getStep(), History.B, "second" + cell.getStep()))
                .sendEffect(History.B, "second")
                .restartOwner()
                .endExperiment();
    }
}
