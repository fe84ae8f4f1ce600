package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.CHECKER_FAILED;
import static dev.effectcert.verdict.Reason.ENGINE_NOT_STARTED;
import static dev.effectcert.verdict.Reason.EVIDENCE_INCOMPLETE;
import static dev.effectcert.verdict.Reason.FAULT_LOG_MISMATCH;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Reason.PLAN_INCOMPLETE;
import static dev.effectcert.verdict.Reason.REPEATED_EFFECT;
import static dev.effectcert.verdict.Reason.RUN_ABANDONED;
import static dev.effectcert.verdict.Reason.STREAM_DEFECTIVE;
import static dev.effectcert.verdict.Requirement.EVIDENCE_COMPLETE;
import static dev.effectcert.verdict.Requirement.EXCLUSIVE_CLAIM;
import static dev.effectcert.verdict.Requirement.NO_LOST_EFFECT;
import static dev.effectcert.verdict.Requirement.RACE_CONTROL;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.EvidenceSource;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvidenceCompleteTest {
    private final History history = History.create();

    @Test
    void shouldBlameOnlyALongWitnessStallAndOnlyForWhatWasNotShown() {
        long thresholdNs = history.plan.getProfile().windows().barrierTimeout().toNanos();
        history.addEvents(
                0, 0, new RunEvent.WitnessStalled(thresholdNs - 1), new PhaseAbandoned(Phase.LOAD, "timeout"));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);

        history.addEvents(0, 1, new RunEvent.WitnessStalled(thresholdNs));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        history.scriptLoadStep().sendEffect(A, "first", 10).sendEffect(B, "second", 20);
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.FAIL);
        assertThat(History.create()
                        .addEvents(0, 1, new RunEvent.WitnessStalled(thresholdNs))
                        .judgeRun()
                        .outcome())
                .isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldBlockAfterAnExceededLimitUnlessADuplicateIsProven() {
        history.addEvents(0, 1, new LimitExceeded("memoryMib", "the limit is 1"));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);

        // Without the limit, these are a lost effect and an incomplete plan.
        history.scriptScenario(StagedWorkflows.Role.SLOW_STEP);
        history.removeEvents(FaultSkipped.class, _ -> true);
        assertThat(history.judgeRun().requirements())
                .filteredOn(result -> result.reason() != Reason.CAPABILITY_NOT_DECLARED)
                .extracting(RequirementResult::reason)
                .containsOnly(Reason.LIMIT_EXCEEDED);
        assertThat(history.judgeRun().getResult(NO_LOST_EFFECT).findings())
                .extracting(Finding::message)
                .containsExactly("The engine exceeded isolation.memoryMib on agent 1: the limit is 1.");

        history.scriptLoadStep().sendEffect(A, "first", 10).sendEffect(B, "second", 20);
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.FAIL);
    }

    @Test
    void shouldKeepAProvenDuplicateButVoidALossWhenEvidenceIsIncomplete() {
        history.scriptLoadStep().sendEffect(A, "first", 10).sendEffect(B, "second", 20);
        history.scriptScenario(StagedWorkflows.Role.SLOW_STEP);
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(SINGLE_EFFECT, REPEATED_EFFECT, NO_LOST_EFFECT, LOST_EFFECT));

        history.removeStream(new StreamId(1, 0, 0));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.FAIL);
        assertThat(history.judgeRun().requirements()).noneMatch(result -> result.status() == Status.MET);
        assertThat(history.judgeReasons())
                .containsEntry(SINGLE_EFFECT, REPEATED_EFFECT)
                .containsEntry(NO_LOST_EFFECT, EVIDENCE_INCOMPLETE);
    }

    @Test
    void shouldLeaveAnUnjustifiedRepeatUndecidedWhenEvidenceIsIncomplete() {
        History.create(Guarantee.EFFECTIVELY_ONCE)
                .removeStream(new StreamId(1, 0, 0))
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 20)
                .assertReasons(Requirement.SINGLE_EFFECT, Reason.UNDECIDED_FINDING, EVIDENCE_INCOMPLETE);
    }

    @Test
    void shouldVoidADuplicateWhenACanaryRetryWasCountedAsOne() {
        history.addEvents(
                0, 0, new PassingRun(history).createAttempt(history.plan.getFirstCanaryStep(), Sender.CANARY, "third"));
        history.scriptLoadStep()
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 20)
                .assertReasons(Requirement.SINGLE_EFFECT, EVIDENCE_INCOMPLETE);
        assertThat(history.judgeRun().coverage().controls().canariesFound()).isEqualTo(5);
    }

    @Test
    void shouldJudgeARunWithNoStreams() {
        Verdict verdict = Judge.judgeEvidence(new MemoryEvidence(history.run, Map.of()));

        assertThat(verdict.requirements())
                .filteredOn(result -> result.reason() != Reason.CAPABILITY_NOT_DECLARED)
                .extracting(RequirementResult::reason)
                .containsOnly(STREAM_DEFECTIVE, EVIDENCE_INCOMPLETE);
        assertThat(verdict.getResult(EVIDENCE_COMPLETE).findings().getFirst().message())
                .isEqualTo("Stream agent0-lane0-shard0: is missing");
    }

    @Test
    void shouldBlameTheEngineForAnEmptyRunOnlyIfItDidNotStart() {
        history.removeEvents(Event.class, event -> !(event instanceof Sealed));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        Verdict verdict = history.addEvents(0, 0, new PhaseAbandoned(Phase.LOAD, "no progress"))
                .addEvents(0, 1, new PhaseAbandoned(Phase.HOSTS, "host 4 exited\nwith code 127"))
                .judgeRun();
        assertThat(verdict.requirements())
                .filteredOn(result -> result.reason() != Reason.CAPABILITY_NOT_DECLARED)
                .extracting(RequirementResult::reason)
                .containsOnly(ENGINE_NOT_STARTED);
        assertThat(verdict.getResult(NO_LOST_EFFECT).findings())
                .extracting(Finding::message)
                .containsExactly("Agent 1 abandoned the hosts phase: host 4 exited\nwith code 127");
    }

    @Test
    void shouldRequireACanaryThroughEveryShard() {
        assertThat(history.removeEvents(CanaryPlanted.class, canary -> canary.shard() == 1)
                        .judgeReasons())
                .containsEntry(EVIDENCE_COMPLETE, PLAN_INCOMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"first, 1", "second, 2"})
    void shouldRequireBothARetryAndADuplicateInACanary(String secondExecution, int effectCount) {
        int step = history.plan.getFirstCanaryStep() + 100_000;
        var writer = new PassingRun(history);
        history.removeEvents(CanaryPlanted.class, canary -> canary.step() == history.plan.getFirstCanaryStep() + 2)
                .addEvents(
                        0,
                        0,
                        writer.createAttempt(step, Sender.CANARY, "first"),
                        writer.createAttempt(step, Sender.CANARY, secondExecution),
                        new CanaryPlanted(step, 1, effectCount, 2));
        assertThat(history.judgeReasons()).containsEntry(EVIDENCE_COMPLETE, PLAN_INCOMPLETE);
    }

    @Test
    void shouldRequireControlRaces() {
        history.removeEvents(ClaimEvent.class, event -> event.step() >= history.plan.getStepCount())
                .removeEvents(Attempt.class, attempt -> attempt.sender().host() < -1);
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(RACE_CONTROL, PLAN_INCOMPLETE, EXCLUSIVE_CLAIM, PLAN_INCOMPLETE));
    }

    @Test
    void shouldRequireAnEndToEveryPlannedFault() {
        assertThat(History.create().removeEvents(FaultSkipped.class, _ -> true).judgeReasons())
                .containsEntry(EVIDENCE_COMPLETE, PLAN_INCOMPLETE);
        assertThat(History.create().removeEvents(FaultHealed.class, _ -> true).judgeReasons())
                .containsEntry(EVIDENCE_COMPLETE, PLAN_INCOMPLETE);
    }

    @Test
    void shouldRefuseAFaultWithTheWrongLifeCycleAgentOrTargets() {
        List<History> histories = List.of(
                History.create().removeEvents(FaultLanded.class, _ -> true),
                History.create()
                        .removeEvents(FaultEvent.class, event -> event.fault() == 0)
                        .addEvents(0, 1, new FaultSkipped(0, SkipReason.TARGET_UNAVAILABLE)),
                History.create()
                        .replaceEvents(FaultStarted.class, start -> new FaultStarted(start.fault(), List.of(A, B))),
                History.create()
                        .scriptLoadStep()
                        .injectFault(fault -> fault.role() == Fault.Role.HOST_SET, List.of(A, B), 0, 10)
                        .history);
        assertThat(histories)
                .allSatisfy(edited ->
                        assertThat(edited.judgeReasons()).containsEntry(EVIDENCE_COMPLETE, FAULT_LOG_MISMATCH));
    }

    @Test
    void shouldBlockWhenTheEvidenceChangesBetweenPasses() {
        MemoryEvidence evidence = history.toEvidence();
        Map<StreamId, List<EvidenceRecord>> streams = Collections.synchronizedMap(evidence.streams());
        Verdict verdict = Judge.judgeEvidence(new EvidenceSource() {
            @Override
            public RunDescription getRun() {
                return evidence.getRun();
            }

            @Override
            public Plan getPlan() {
                return history.plan;
            }

            @Override
            public String getDigest() {
                return evidence.getDigest();
            }

            @Override
            public Optional<String> readStream(StreamId stream, Consumer<EvidenceRecord> consumer) {
                streams.put(stream, List.of()).forEach(consumer);
                return Optional.empty();
            }
        });
        assertThat(verdict.requirements())
                .filteredOn(result -> result.reason() != Reason.CAPABILITY_NOT_DECLARED)
                .allSatisfy(result -> {
                    assertThat(result.reason()).isEqualTo(CHECKER_FAILED);
                    assertThat(result.findings().getFirst().message()).contains("changed between passes");
                });
    }

    @Test
    void shouldNotJudgeDifferingCopiesOfOneAttemptAsRepeat() {
        List<EvidenceRecord> records = history.listRecords();
        EvidenceRecord original = records.stream()
                .filter(record -> record.event() instanceof Attempt attempt && attempt.step() == 200)
                .findFirst()
                .orElseThrow();
        records.add(new EvidenceRecord(
                original.id(), original.timeNs(), new PassingRun(history).createAttempt(200, History.A, "damaged")));

        Verdict verdict = Judge.judgeEvidence(
                MemoryEvidence.distributeRecords(history.run, records).withPlan(history.plan));

        assertThat(verdict.outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(verdict.getResult(Requirement.SINGLE_EFFECT)
                        .findings()
                        .getFirst()
                        .message())
                .contains("the copies of record " + original.id() + " differ");
    }

    @Test
    void shouldNameTheFirstGapInAnAgentsRecords() {
        List<EvidenceRecord> records = history.listRecords();
        records.removeIf(record -> record.id().equals(new RecordId(1, 7)));
        assertThat(Judge.judgeEvidence(MemoryEvidence.distributeRecords(history.run, records)
                                .withPlan(history.plan))
                        .getResult(EVIDENCE_COMPLETE)
                        .findings())
                .extracting(Finding::message)
                .containsExactly("Agent 1 lacks 1 records, the first at sequence 7.");
    }

    @Test
    void shouldBlockOnlyTheRowsThatAnAbandonedRunLeftIncomplete() {
        history.addEvents(0, 0, new PhaseAbandoned(Phase.LOAD, "no progress"))
                .removeEvents(FaultSkipped.class, _ -> true);
        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(EVIDENCE_COMPLETE, RUN_ABANDONED, NO_LOST_EFFECT, RUN_ABANDONED));
    }

    @Test
    void shouldAttributeABlockedRunToTheHarnessOnlyAfterALongAgentStall() {
        long thresholdNs = history.plan.getProfile().windows().barrierTimeout().toNanos();
        history.addEvents(0, 0, new RunEvent.AgentStalled(thresholdNs - 1), new PhaseAbandoned(Phase.LOAD, "timeout"));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);

        history.addEvents(0, 1, new RunEvent.AgentStalled(thresholdNs));
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
    }
}
