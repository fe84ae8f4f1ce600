package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RunEvent.AgentDropped;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.SealConfirmed;
import dev.effectcert.evidence.event.RunEvent.ServiceLatencyMonitored;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Agent 2 holds only cells, and its records end 5 s into its experiments. */
class DroppedAgentTest {
    private static final int LOST_AGENT = 2;
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);

    private long lossMs = 5000;
    private History history;
    private CellScript lostCell;
    private List<CellScript> survivors;

    @Test
    void shouldPassOnlyOnceItsExperimentsHaveBeenRepeated() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).endExperiment().addAgentEvents(new HarnessFailed("the disk is full"));
        assertThat(judgeOutcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        survivors.forEach(DroppedAgentTest::recordDrop);
        assertThat(judgeOutcome()).as("without a repetition").isEqualTo(Outcome.RUNNER_BLOCKED);

        startSingle(survivors.getFirst()).endExperiment();
        assertThat(judgeOutcome()).isEqualTo(Outcome.PASS);

        history.removeStream(new StreamId(LOST_AGENT, 0, 0));
        assertThat(judgeOutcome()).as("with a missing stream").isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    @Test
    void shouldNotPassIfItsTraceNeverReachedTheScheduler() {
        startRun(Guarantee.EXACTLY_ONCE);
        Experiment base = new Experiment(WorkflowShape.TWO_STEPS, Precondition.SETTLED_STEP, List.of());
        survivors.getFirst().addEvents(new TracesPlanned(List.of(base)));
        lostCell.addEvents(new WorkflowTraced(new Trace(base, List.of(), true, false)));
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();

        assertThat(judgeOutcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    @ParameterizedTest
    @CsvSource({
        "EXACTLY_ONCE, true, FAIL",
        "EXACTLY_ONCE, false, FAIL",
        "EFFECTIVELY_ONCE, true, RUNNER_BLOCKED",
        "EFFECTIVELY_ONCE, false, RUNNER_BLOCKED"
    })
    void shouldJudgeRepeatAmongIntactRecords(Guarantee guarantee, boolean hasEnded, Outcome expected) {
        startRun(guarantee);
        startSingle(lostCell).sendEffect(B, "second");
        if (hasEnded) {
            lostCell.endExperiment();
        }
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    @Test
    void shouldNotPassIfStoredDuplicateLacksItsDeclaration() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).sendEffect(B, "second").endExperiment();
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();
        MemoryEvidence evidence = history.toEvidence();
        long lossNs = History.readClockNs(LOST_AGENT, 5000);
        evidence.streams()
                .values()
                .forEach(records -> records.removeIf(record -> record.id().agent() == LOST_AGENT
                        && (record.timeNs() > lossNs
                                || (record.event() instanceof InCell envelope
                                        && envelope.event() instanceof WorkflowDeclared))));

        assertThat(Judge.judgeEvidence(evidence).outcome()).isNotEqualTo(Outcome.PASS);
    }

    @Test
    void shouldExplainRepeatByCrashOnClockOfItsAgent() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.CRASH_HOST))
                .sendEffect(A, "first")
                .crashOwner()
                .restartOwner()
                .sendEffect(B, "second")
                .endExperiment();
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();

        assertThat(judgeOutcome()).isEqualTo(Outcome.PASS);
    }

    @ParameterizedTest
    @CsvSource({"2500, false, PASS", "2500, true, RUNNER_BLOCKED", "100, false, RUNNER_BLOCKED"})
    void shouldDiscardRepeatOnlyDuringHoldWhoseRecordWasLost(long holdMs, boolean isReleased, Outcome expected) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.DELAY_MESSAGE))
                .sendEffect(A, "first")
                .applyAction(0);
        if (isReleased) {
            lostCell.addEvents(new MessageHeld(A, "UPDATE", true, false, 0, false, 1));
        }
        lostCell.advanceTime(holdMs).sendEffect(B, "second");
        repeatOnSurvivor();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    /** The lease is 2 s. An agent that recorded anything during its stall may have forwarded a renewal too. */
    @ParameterizedTest
    @CsvSource({"4100, false, PASS", "4100, true, RUNNER_BLOCKED", "1900, false, RUNNER_BLOCKED"})
    void shouldDiscardRepeatOnlyAfterPauseOfAgentThatEndedTheLease(long stallMs, boolean hasRecords, Outcome expected) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell);
        for (int part = 0; part < 4; part++) {
            lostCell.advanceTime(stallMs / 4);
            if (hasRecords) {
                lostCell.addAgentEvents(new ClockMarker(1, part, part, part));
            }
        }
        lostCell.addAgentEvents(new AgentStalled(TimeUnit.MILLISECONDS.toNanos(stallMs)))
                .sendEffect(B, "second")
                .endExperiment();
        repeatOnSurvivor();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"EXACTLY_ONCE, 1, FAIL", "EFFECTIVELY_ONCE, 2, RUNNER_BLOCKED"})
    void shouldKeepRepeatsThatPauseOfAgentDoesNotPermit(Guarantee guarantee, int repeatCount, Outcome expected) {
        startRun(guarantee);
        startSingle(lostCell).advanceTime(4100).addAgentEvents(new AgentStalled(TimeUnit.MILLISECONDS.toNanos(4100)));
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            lostCell.sendEffect(B, "repeat" + repeat);
        }
        lostCell.endExperiment();
        repeatOnSurvivor();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"6500, RUNNER_BLOCKED", "100, PASS"})
    void shouldNotPassIfEffectStayedMissingBeyondTheHorizon(long observedMs, Outcome expected) {
        startRun(Guarantee.EXACTLY_ONCE);
        lossMs = observedMs + 500;
        lostCell.startExperiment(SINGLE).submitAgain(0).endExperiment().advanceTime(observedMs);
        startSingle(lostCell);
        repeatOnSurvivor();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    /** The agent is not dropped. A pause after the attempt's end leaves it landed, so nothing repeats it. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, true"})
    void shouldKeepRepeatAfterPauseIfItsAttemptCounts(boolean hasEnded, boolean isKept) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell);
        if (hasEnded) {
            lostCell.addEvents(new ExperimentEnded()).advanceTime(50);
        }
        lostCell.advanceTime(4100)
                .addAgentEvents(new AgentStalled(TimeUnit.MILLISECONDS.toNanos(4100)))
                .sendEffect(B, "second")
                .completeWorkflow();
        if (!hasEnded) {
            lostCell.addEvents(new ExperimentEnded());
        }

        assertThat(ExperimentJudge.judgeCells(history.toEvidence()).findings().stream()
                        .anyMatch(row -> row.finding().reason() == Reason.REPEAT_DURING_LAB_NOISE))
                .isEqualTo(isKept);
    }

    @ParameterizedTest
    @CsvSource({"false, PASS", "true, RUNNER_BLOCKED"})
    void shouldDiscardRepeatOnlyUntilWithheldAckIsOnRecord(boolean isReleased, Outcome expected) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.WITHHOLD_ACK))
                .sendEffect(A, "first")
                .applyAction(0);
        if (isReleased) {
            lostCell.addEvents(new AckAnomaly(0, A, new RecordId(LOST_AGENT, 0), AckOutcome.LATE, 1));
        }
        lostCell.advanceTime(2500).sendEffect(B, "second");
        repeatOnSurvivor();

        assertThat(judgeOutcome()).isEqualTo(expected);
    }

    /** The agent is not dropped. A record after its confirmation shows that it went on to acknowledge attempts. */
    @ParameterizedTest
    @CsvSource({"false, false, PASS", "true, false, FAIL", "false, true, RUNNER_BLOCKED"})
    void shouldJudgeAgentWhoseRecordsEndWithItsConfirmation(boolean hasRepeat, boolean isAborted, Outcome expected) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell);
        if (hasRepeat) {
            lostCell.sendEffect(B, "second");
        }
        lostCell.endExperiment();
        for (int number = 0; number < 3; number++) {
            int step = history.plan.getFirstCanaryStep() + 6 + number;
            Attempt first = new PassingRun(history).createAttempt(step, Sender.CANARY, "first");
            Attempt second = new PassingRun(history).createAttempt(step, Sender.CANARY, "second");
            history.addEvents(
                    History.SEAL_MS - 5000 + 2000L * number,
                    LOST_AGENT,
                    first,
                    first,
                    second,
                    new CanaryPlanted(step, number % 2, 2, 3));
        }
        new PassingRun(history).addEarlierCanaries(LOST_AGENT);
        history.addEvents(History.SEAL_MS, LOST_AGENT, new SealConfirmed());
        if (isAborted) {
            history.addEvents(History.SEAL_MS + 1, LOST_AGENT, new LatencySample(0, 0, 0, 0));
        }

        Verdict verdict = history.judgeRun();
        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(expected);
    }

    @Test
    void shouldNotTakeAnEarlierAnomalyForTheReleaseOfAWithheldAck() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.WITHHOLD_ACK))
                .sendEffect(A, "first")
                .addEvents(new AckAnomaly(0, A, new RecordId(LOST_AGENT, 0), AckOutcome.LATE, 1))
                .applyAction(0);
        lostCell.advanceTime(2500).sendEffect(B, "second");
        repeatOnSurvivor();

        assertThat(judgeOutcome()).isEqualTo(Outcome.PASS);
    }

    enum MissingProof {
        NONE,
        OWNER_ACTIVITY,
        EXPERIMENT_END,
        PROBE_TIME,
        GAPLESS_RECORDS,
        PROMPT_STORE
    }

    @ParameterizedTest
    @EnumSource
    void shouldFailUnjustifiedRepeatOnceEveryExcuseWouldBeOnRecord(MissingProof missing) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell).addAgentEvents(new LatencySample(0, 0, 0, 0));
        if (missing == MissingProof.PROMPT_STORE) {
            lostCell.addEvents(new ServiceDelayed(A, "poll", 1, 1));
        }
        lostCell.sendEffect(B, "second").completeWorkflow();
        if (missing != MissingProof.EXPERIMENT_END) {
            lostCell.addEvents(new ExperimentEnded());
        }
        for (Sender sender : missing == MissingProof.OWNER_ACTIVITY ? List.of(B) : List.of(A, B)) {
            lostCell.submitWorkflow().sendEffect(sender, "first").completeWorkflow();
        }
        lostCell.advanceTime(missing == MissingProof.PROBE_TIME ? 100 : 1100)
                .addAgentEvents(new HarnessFailed("the disk is full"));
        repeatOnSurvivor();
        MemoryEvidence evidence = truncateEvidence();
        if (missing == MissingProof.GAPLESS_RECORDS) {
            evidence.streams()
                    .values()
                    .forEach(records -> records.removeIf(
                            record -> record.id().agent() == LOST_AGENT && record.event() instanceof LatencySample));
        }

        assertThat(Judge.judgeEvidence(evidence).outcome())
                .isEqualTo(missing == MissingProof.NONE ? Outcome.FAIL : Outcome.RUNNER_BLOCKED);
    }

    /** The correct engine's owner stalls and loses its lease. Its agent is lost before that stall ends. */
    @Test
    void limitUnjustifiedRepeatJustBeforeTheLossOfItsAgentDoesNotFail() {
        MemoryEvidence correct = recordTakeover(/* isOwnerStalled= */ true, Reason.UNDETERMINED_REPEAT);
        MemoryEvidence broken = recordTakeover(/* isOwnerStalled= */ false, Reason.UNJUSTIFIED_REPEAT);
        Outcome outcome = Judge.judgeEvidence(broken).outcome();

        assertThat(broken.streams().values().stream().flatMap(List::stream).collect(Collectors.toSet()))
                .isEqualTo(correct.streams().values().stream()
                        .flatMap(List::stream)
                        .collect(Collectors.toSet()));
        assertThatThrownBy(() -> assertThat(outcome).isEqualTo(Outcome.FAIL))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("RUNNER_BLOCKED");
    }

    private MemoryEvidence recordTakeover(boolean isOwnerStalled, Reason expectedWithoutLoss) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.addAgentEvents(new ServiceLatencyMonitored());
        startSingle(lostCell)
                .advanceTime(2500)
                .sendEffect(B, "second")
                .endExperiment()
                .advanceTime(3000);
        if (isOwnerStalled) {
            lostCell.addEvents(new HostStalled(A, TimeUnit.MILLISECONDS.toNanos(5535)));
        }
        assertThat(ExperimentJudge.judgeCells(history.toEvidence()).findings())
                .extracting(row -> row.finding().reason())
                .contains(expectedWithoutLoss);
        repeatOnSurvivor();
        return truncateEvidence();
    }

    private void repeatOnSurvivor() {
        survivors.forEach(DroppedAgentTest::recordDrop);
        startSingle(survivors.getFirst()).endExperiment();
    }

    private void startRun(Guarantee guarantee) {
        history = CellScript.createHistory(guarantee, 1);
        survivors = List.of(new CellScript(history, 0), new CellScript(history, 1));
        lostCell = new CellScript(history, LOST_AGENT).requireExperiments(SINGLE);
    }

    private static void recordDrop(CellScript cell) {
        cell.addAgentEvents(new AgentDropped(LOST_AGENT));
    }

    private static CellScript startSingle(CellScript cell) {
        return cell.startExperiment(SINGLE).submitAgain(0).sendEffect(A, "first");
    }

    private Outcome judgeOutcome() {
        return Judge.judgeEvidence(truncateEvidence()).outcome();
    }

    private MemoryEvidence truncateEvidence() {
        MemoryEvidence evidence = history.toEvidence();
        long lossNs = History.readClockNs(LOST_AGENT, lossMs);
        evidence.streams()
                .values()
                .forEach(records ->
                        records.removeIf(record -> record.id().agent() == LOST_AGENT && record.timeNs() > lossNs));
        return evidence;
    }

    /** The disk's probe sleeps for half of the stall threshold, and then waits for all of it. */
    @ParameterizedTest
    @CsvSource({"700, RUNNER_BLOCKED", "1100, FAIL"})
    void shouldFailUnjustifiedRepeatOnlyOnceADiskStallWouldBeOnRecord(long survivalMs, Outcome expected) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell).sendEffect(B, "second").completeWorkflow().addEvents(new ExperimentEnded());
        for (Sender sender : List.of(A, B)) {
            lostCell.submitWorkflow().sendEffect(sender, "first").completeWorkflow();
        }
        lostCell.advanceTime(survivalMs).addAgentEvents(new LatencySample(0, 0, 0, 0));
        repeatOnSurvivor();

        assertThat(Judge.judgeEvidence(truncateEvidence()).outcome()).isEqualTo(expected);
    }
}
