package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.RunEvent.ScenarioEnded;
import dev.effectcert.evidence.event.ScenarioResult;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.plan.Scenario;
import dev.effectcert.verdict.history.RunHistory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioCoverageTest {
    private final History history = History.create();

    static List<String> listNames() {
        return History.create().plan.getSpareRounds().getFirst().stream()
                .map(Scenario::name)
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listNames")
    void shouldBlockUntilAScenarioOrItsSpareIsStaged(String name) {
        disturbScenarios(name);
        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.SINGLE_EFFECT, Reason.SCENARIO_NOT_STAGED));

        runSpares();
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldNotCountAScenarioOnTheAgentsWordAlone() {
        history.removeEvents(ScenarioEnded.class, _ -> true);
        history.plan
                .getSpareRounds()
                .getFirst()
                .forEach(spare ->
                        history.addEvents(0, spare.group(), new ScenarioEnded(spare.id(), ScenarioResult.STAGED)));

        assertThat(history.judgeRun().coverage().scenarios())
                .containsExactlyElementsOf(listNames().stream()
                        .map(name -> new Coverage.ScenarioCounts(name, 1, 0, 0))
                        .toList());
    }

    @Test
    void shouldIgnoreRecordsAfterTheEndAndAnEndOnAnotherAgent() {
        var editor = ScenarioEditor.isolateScenario(history, "slow-step").moveEvent(ScenarioEnded.class, 0, -5000);
        editor.assertNotStaged("no execution was held");

        ScenarioEnded end = editor.getEvent(ScenarioEnded.class, 0);
        editor.removeEvent(ScenarioEnded.class, 0);
        history.addEvents(0, 1 - editor.scenario().group(), end);
        editor.assertNotStaged("did not run");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost-reply/after-claim", "partition/after-claim/peers/both", "withheld-ack/effect-stored"})
    void shouldExcuseButNotCountAFaultThatTwiceMetNoTraffic(String name) {
        List<ScenarioEditor> editors = listEditors(name);
        editors.forEach(editor -> editor.unconfirmFault(0));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.PASS);
        assertThat(history.judgeRun().coverage().scenarios()).contains(new Coverage.ScenarioCounts(name, 2, 0, 2));

        editors.getFirst().moveEvent(FaultSkipped.class, 0, -300).assertNotStaged("had no traffic");
    }

    @Test
    void shouldExcuseAnOwnerThatNeverWaitsForItsAck() {
        List<ScenarioEditor> editors = Stream.of("crash/effect-stored", "pause/after-ack")
                .flatMap(name -> listEditors(name).stream())
                .toList();
        for (ScenarioEditor editor : editors) {
            Attempt attempt = editor.getEvent(Attempt.class, 0);
            editor.replaceEvent(FaultLanded.class, 0, landing -> new FaultLanded(landing.fault(), false))
                    .addEvent(
                            editor.getTimeMs(Attempt.class, 0),
                            new AckAnomaly(attempt.step(), attempt.sender(), null, AckOutcome.CONNECTION_CLOSED, 0));
        }
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.PASS);

        for (String name : List.of("crash/effect-stored", "pause/after-ack")) {
            ScenarioEditor.isolateScenario(history, name).assertNotStaged("did not wait for its ack");
        }
    }

    @Test
    void shouldNotExcuseAScenarioOnTheAgentsWordAlone() {
        listEditors("crash/after-claim")
                .forEach(editor -> editor.unconfirmFault(0)
                        .replaceEvent(
                                ScenarioEnded.class,
                                0,
                                end -> new ScenarioEnded(end.scenario(), ScenarioResult.INAPPLICABLE)));

        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.SINGLE_EFFECT, Reason.SCENARIO_NOT_STAGED));
    }

    @Test
    void shouldNameTheScenarioAndCiteItsResults() {
        disturbScenarios("pause/after-ack");

        Verdict verdict = history.judgeRun();

        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT).findings())
                .singleElement()
                .satisfies(finding -> {
                    assertThat(finding.message()).contains("pause/after-ack", "disturbed=2");
                    assertThat(history.listCitedEvents(finding)).hasSize(2).hasOnlyElementsOfType(ScenarioEnded.class);
                });
        assertThat(verdict.coverage().scenarios())
                .contains(
                        new Coverage.ScenarioCounts("pause/after-ack", 2, 0, 0),
                        new Coverage.ScenarioCounts("branch-crash/2", 2, 2, 0));
    }

    @Test
    void shouldNotCountFaultsOfUnusedSparesAsPlanned() {
        long expectedCount = history.plan.getScenarios().stream()
                .flatMap(scenario -> Stream.of(scenario.fault(), scenario.successorFault()))
                .filter(Objects::nonNull)
                .count();

        assertThat(history.judgeRun().coverage().faults().stream()
                        .mapToLong(Coverage.FaultCounts::planned)
                        .sum())
                .isEqualTo(expectedCount);
    }

    private List<ScenarioEditor> listEditors(String name) {
        return ScenarioEditor.listScenarios(history, name).stream()
                .map(scenario -> new ScenarioEditor(history, scenario))
                .toList();
    }

    /** Stages the first round of spares, whose workflows had run without faults. */
    private void runSpares() {
        List<Scenario> spares = history.plan.getSpareRounds().getFirst();
        for (Scenario spare : spares) {
            List<Integer> steps = RunHistory.streamSteps(history.plan.getWorkflowOfStep(spare.step()))
                    .boxed()
                    .toList();
            history.removeEvents(WorkflowEvent.class, event -> event.workflow() == spare.workflow())
                    .removeEvents(Attempt.class, attempt -> steps.contains(attempt.step()))
                    .removeEvents(
                            FaultSkipped.class,
                            skip -> steps.contains(
                                    history.plan.getFaults().get(skip.fault()).step()));
        }
        PassingScenario.addScenarios(history, spares, 0);
    }

    private void disturbScenarios(String name) {
        history.replaceEvents(
                ScenarioEnded.class,
                end -> history.plan.getScenarios().get(end.scenario()).name().equals(name)
                        ? new ScenarioEnded(end.scenario(), ScenarioResult.DISTURBED)
                        : end);
    }
}
