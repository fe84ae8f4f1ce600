package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.STOP;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.SETUP_MS;
import static dev.effectcert.verdict.Reason.CAPABILITY_NOT_DECLARED;
import static dev.effectcert.verdict.Reason.INVALID_REQUEST;
import static dev.effectcert.verdict.Reason.NOT_JUDGED;
import static dev.effectcert.verdict.Reason.SATISFIED;
import static dev.effectcert.verdict.Reason.SHARED_DELIVERY_ID;
import static dev.effectcert.verdict.Reason.SHARED_LOGICAL_ID;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.Requirement.DELIVERY_WORKS;
import static dev.effectcert.verdict.Requirement.EVIDENCE_COMPLETE;
import static dev.effectcert.verdict.Requirement.PARALLEL_BRANCHES;
import static dev.effectcert.verdict.Requirement.RACE_CONTROL;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static dev.effectcert.verdict.Requirement.STABLE_IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.result.ResultTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class JudgeTest {
    @ParameterizedTest
    @EnumSource
    void shouldPassACorrectRun(Guarantee guarantee) {
        Verdict verdict = History.create(guarantee).judgeRun();

        assertThat(verdict.requirements())
                .filteredOn(result -> result.reason() != Reason.CAPABILITY_NOT_DECLARED)
                .containsExactlyElementsOf(Stream.of(Requirement.values())
                        .filter(id -> id.findCapability().isEmpty() || id == PARALLEL_BRANCHES)
                        .map(id -> new RequirementResult(id, Status.MET, SATISFIED, id.getCondition(), 0, List.of()))
                        .toList());
        assertThat(verdict.outcome().getExitCode()).isZero();
        assertThat(verdict.counts()).isEqualTo(new Verdict.Counts(8, 213, 834, 834, 834, 4, 4));
        assertThat(verdict.coverage().controls()).isEqualTo(new Coverage.Controls(8, 8, 6, 6));
        assertThat(verdict.coverage().faults())
                .contains(new Coverage.FaultCounts(CRASH, 23, 1, 1), new Coverage.FaultCounts(STOP, 10, 0, 0));
        assertThat(verdict.coverage().loadEffectsPerSecond())
                .as("772 load steps in 100 ms")
                .isEqualTo(7720);
    }

    @Test
    void shouldBlockOnAnAlteredPayloadInTheOnlyRecordOfALoadStep() {
        var history = History.create();
        int step = history.plan.getStepCount() - 1;
        history.removeEvents(Attempt.class, attempt -> attempt.step() == step)
                .addEvents(
                        History.SETUP_MS, 0, new Attempt(step, History.A, "logical", "delivery", "execution", "null"));

        assertThat(history.judgeRun().getResult(Requirement.DELIVERY_WORKS).findings())
                .singleElement()
                .satisfies(finding -> {
                    assertThat(finding.reason()).isEqualTo(Reason.PAYLOAD_ALTERED);
                    assertThat(finding.step()).isEqualTo(step);
                });
    }

    @Test
    void shouldRuleOutParallelBranchesWithoutTheCapability() {
        Verdict verdict = History.create(Runs.createManifest(Guarantee.EXACTLY_ONCE, null))
                .judgeRun();

        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
        assertThat(verdict.getResult(PARALLEL_BRANCHES))
                .extracting(RequirementResult::status, RequirementResult::reason)
                .containsExactly(Status.INAPPLICABLE, CAPABILITY_NOT_DECLARED);
    }

    @ParameterizedTest
    @CsvSource({"20, SATISFIED", "3005, BRANCHES_NOT_CONCURRENT"})
    void shouldJudgeBranchesThatSendTogetherByTheirGateEntries(long siblingEntryMs, Reason expected) {
        History history = History.create(Guarantee.EXACTLY_ONCE).removeEvents(GateOpened.class, _ -> true);
        var branch = history.scriptScenario(StagedWorkflows.Role.BRANCHES)
                .holdAtGate(A, "first", 10, 3000)
                .sendEffect(A, "first", 3010);
        new StepScript(history, branch.step + 1)
                .holdAtGate(A, "sibling", siblingEntryMs, siblingEntryMs + 1)
                .sendEffect(A, "sibling", 3020);

        assertThat(history.judgeRun().getResult(PARALLEL_BRANCHES).reason()).isEqualTo(expected);
    }

    @Test
    void shouldBlockSerialBranchesInReverseOrder() {
        History history = History.create(Guarantee.EXACTLY_ONCE).removeEvents(GateOpened.class, _ -> true);
        var branch = history.scriptScenario(StagedWorkflows.Role.BRANCHES)
                .holdAtGate(A, "first", 100, 3000)
                .sendEffect(A, "first", 3010);
        new StepScript(history, branch.step + 1)
                .holdAtGate(A, "sibling", 10, 11)
                .sendEffect(A, "sibling", 20);

        assertThat(history.judgeRun().getResult(PARALLEL_BRANCHES).reason()).isEqualTo(Reason.BRANCHES_NOT_CONCURRENT);
    }

    @Test
    void shouldFailARunningBranchThatIsPlannedAgainUnlessItsExecutorFailed() {
        var script = History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptScenario(StagedWorkflows.Role.BRANCHES)
                .holdAtGate(A, "first", 10, 3000)
                .sendEffect(B, "second", 50)
                .sendEffect(A, "first", 3010);
        new StepScript(script.history, script.step + 1)
                .holdAtGate(A, "sibling", 5, 20)
                .sendEffect(A, "sibling", 30);
        script.assertReasons(PARALLEL_BRANCHES, UNJUSTIFIED_REPEAT);
        script.injectFault(Fault.Kind.LOST_REPLY, A, 20, 4000).assertReasons(PARALLEL_BRANCHES);
    }

    @Test
    void shouldFindAnIdThatIsSharedWithAStepsSecondDelivery() {
        var script = History.create().scriptLoadStep().sendEffect(A, "first", 10, 20, 30);
        script.addEvent(40, new Attempt(script.step, A, "step" + script.step, "first229", "second", ""))
                .assertReasons(STABLE_IDENTITY, SHARED_DELIVERY_ID);
    }

    @Test
    void shouldNeverPassAnEmptySetOrARowWithoutAChecker() {
        assertThat(Outcome.fromStatuses(List.of())).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(Outcome.fromStatuses(List.of(Status.INAPPLICABLE))).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(Outcome.fromStatuses(List.of(Status.UNOBSERVABLE, Status.RUNNER_BLOCKED)))
                .isEqualTo(Outcome.RUNNER_BLOCKED);
        RunDescription run = History.create().run;
        assertThat(new ResultTable(
                                RunHistory.scanEvidence(History.create().toEvidence(), run.createPlan()), (_, _) -> {})
                        .createResults())
                .extracting(RequirementResult::reason)
                .containsOnly(NOT_JUDGED, Reason.CAPABILITY_NOT_DECLARED);
    }

    @Test
    void shouldCountEveryViolationButKeepTheVerdictSmall() {
        var history = new History(Runs.describeRun(History.create().run.manifest(), 260, 20_000));
        String longId = "x".repeat(256);
        for (int step = 0; step < 20_000; step++) {
            history.addEvents(
                    SETUP_MS + 50,
                    0,
                    new Attempt(step, A, longId, longId, longId, ""),
                    new InvalidRequest(A, "/v1/effects", longId.repeat(4), ""));
        }
        var repeatedSteps = new BitSet();
        Verdict verdict = Judge.judgeEvidence(history.toEvidence(), (requirement, finding) -> {
            if (requirement == SINGLE_EFFECT) {
                repeatedSteps.set(finding.step());
            }
        });

        assertThat(repeatedSteps.cardinality()).isEqualTo(20_000);
        assertThat(verdict.getResult(SINGLE_EFFECT).findingCount()).isEqualTo(20_000);
        assertThat(verdict.getResult(SINGLE_EFFECT).findings())
                .extracting(Finding::step)
                .containsExactly(0, 1, 2, 3, 4);
        assertThat(verdict.getResult(DELIVERY_WORKS).findings())
                .filteredOn(finding -> finding.reason() == INVALID_REQUEST)
                .hasSize(5)
                .extracting(Finding::message)
                .containsOnly("A request to \"/v1/effects\" was refused (20000 in all): " + "x".repeat(500) + "...");
        assertThat(verdict.encodeJson().length).isLessThan(50_000);
    }

    @Test
    void shouldEncodeTheDocumentedFieldsAndDecodeThemAgain() throws IOException {
        var script = History.create()
                .addEvents(0, 0, new HarnessFailed("disk full"))
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 20);
        Verdict verdict = script.history.judgeRun().withTotalMs(10_000);
        var json = Json.MAPPER.readTree(verdict.encodeJson());

        Map.of(
                        "/outcome",
                        "fail",
                        "/guarantee",
                        "exactly-once",
                        "/certifying",
                        "false",
                        "/seed",
                        "1",
                        "/buildDigest",
                        "build-digest",
                        "/scheduleDigest",
                        script.history.plan.computeScheduleDigest(),
                        "/evidenceDigest",
                        "evidence-digest",
                        "/requirements/0/id",
                        "evidence-complete",
                        "/requirements/0/status",
                        "runner_blocked",
                        "/requirements/0/reason",
                        "harness-failed")
                .forEach((pointer, expected) ->
                        assertThat(json.at(pointer).asText()).as(pointer).isEqualTo(expected));
        assertThat(json.get("timings")).hasToString("{\"totalMs\":10000,\"quietWindowMs\":9000,\"harnessMs\":1000}");
        assertThat(json.get("counts").fieldNames())
                .toIterable()
                .containsExactly(
                        "hosts",
                        "workflows",
                        "steps",
                        "effects",
                        "attempts",
                        "provenRaces",
                        "maxProvenWidth",
                        "experiments");
        assertThat(Verdict.decodeJson(verdict.encodeJson())).isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({"'{\"formatVersion\":2}', formatVersion is '2'", "'{', malformed JSON"})
    void shouldRefuseAnUnreadableVerdict(String json, String expected) {
        assertThatThrownBy(() -> Verdict.decodeJson(json.getBytes(StandardCharsets.UTF_8)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expected);
    }

    @Test
    void shouldFindALogicalIdThatOnlyAClaimEntryShares() {
        var script = History.create().scriptLoadStep();
        script.addEvent(10, new ClaimEntered(script.step, 0, A, "step229"))
                .assertReasons(STABLE_IDENTITY, SHARED_LOGICAL_ID);
    }

    @Test
    void shouldMeetNoRequirementOfAnEngineThatDeliveredNothing() {
        Verdict verdict = History.create()
                .removeEvents(Attempt.class, attempt -> attempt.sender().isEngineHost())
                .judgeRun();
        assertThat(verdict.requirements())
                .filteredOn(result -> result.status() == Status.MET)
                .extracting(RequirementResult::id)
                .containsExactly(EVIDENCE_COMPLETE, RACE_CONTROL);
    }
}
