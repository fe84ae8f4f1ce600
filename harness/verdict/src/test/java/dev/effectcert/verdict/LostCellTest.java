package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.TaskScript.SINGLE;
import static dev.effectcert.verdict.TaskScript.startSingle;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.LinkEvent.MessageHoldStarted;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.RemainingWorkSkipped;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Task 1 is a cell whose records end 5 s into its experiments. */
class LostCellTest {
    private static final int LOST_TASK = 1;
    private static final long LOSS_MS = 5000;

    private TaskScript run;
    private CellScript lostCell;

    @Test
    void shouldPassOnlyOnceItsExperimentsHaveBeenRepeated() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).endExperiment().addAgentEvents(new HarnessFailed("the disk is full"));
        assertThat(run.evaluateSingle(LOST_TASK)).isEqualTo(ItemResult.INCONCLUSIVE);
        assertThat(run.judgeRun().getResult(Requirement.EVIDENCE_COMPLETE).reason())
                .isEqualTo(Reason.HARNESS_FAILED);

        run.addCell();
        assertThat(run.judgeRun().outcome()).as("without a repetition").isEqualTo(Outcome.RUNNER_BLOCKED);

        Verdict verdict = run.addPassingCell().judgeRun();
        assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
        String cause = "Agent 0 recorded: the disk is full";
        assertThat(verdict.coverage().tasks())
                .isEqualTo(new Coverage.Tasks(
                        4,
                        1,
                        List.of(),
                        List.of(),
                        cause,
                        List.of(new Coverage.DiscardedTask(LOST_TASK, false, cause))));

        run.getTask(LOST_TASK).removeStream(new StreamId(0, 0, 0));
        assertThat(run.judgeRun().outcome()).as("with a missing stream").isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    /** Six losses abort a run, which makes its other tasks skip their work. */
    @Test
    void shouldBlameTheLabForARunThatItsLossesAbort() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).endExperiment().addAgentEvents(new HarnessFailed("the disk is full"));
        run.addCell().addAgentEvents(new RemainingWorkSkipped());

        Verdict verdict = run.judgeRun();
        assertThat(verdict.outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(verdict.getResult(Requirement.EVIDENCE_COMPLETE).reason()).isEqualTo(Reason.HARNESS_FAILED);
    }

    @Test
    void shouldNotBlameTheLabForWorkThatWasSkippedAfterAViolation() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).endExperiment().addAgentEvents(new HarnessFailed("the disk is full"));
        startSingle(run.addCell()).sendEffect(B, "second").endExperiment().addAgentEvents(new RemainingWorkSkipped());

        Verdict verdict = run.judgeRun();
        assertThat(verdict.outcome()).isEqualTo(Outcome.FAIL);
        assertThat(verdict.getResult(Requirement.EVIDENCE_COMPLETE).status()).isEqualTo(Status.MET);
    }

    @Test
    void shouldNotBlameTheLabForWorkThatWasSkippedAfterAnExceededLimit() {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).endExperiment().addAgentEvents(new RemainingWorkSkipped());
        run.addCell().addAgentEvents(new LimitExceeded("threads", "the limit is 1, and the usage reached 2"));

        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);
    }

    @Test
    void shouldNeedItsTraceAgain() {
        startRun(Guarantee.EXACTLY_ONCE);
        Experiment base = new Experiment(WorkflowShape.TWO_STEPS, Precondition.SETTLED_STEP, List.of());
        WorkflowTraced trace = new WorkflowTraced(new Trace(base, List.of(), true, false));
        lostCell.addEvents(trace).requireExperiments(CellScript.createExperiment(ActionKind.CRASH_HOST));
        CellScript cell = run.addCell().addEvents(new TracesPlanned(List.of(base)));
        startSingle(cell).endExperiment();
        assertThat(run.judgeTask(LOST_TASK).evaluateItem(WorkIds.forTrace(base)))
                .isEqualTo(ItemResult.INCONCLUSIVE);
        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        cell.addEvents(trace);
        assertThat(run.judgeTask(2).evaluateItem(WorkIds.forTrace(base))).isEqualTo(ItemResult.SETTLED);
        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.PASS);
    }

    @ParameterizedTest
    @CsvSource({
        "EXACTLY_ONCE, true, FAIL, 0",
        "EXACTLY_ONCE, false, FAIL, 0",
        "EFFECTIVELY_ONCE, true, FAIL, 0",
        "EFFECTIVELY_ONCE, false, RUNNER_BLOCKED, 1"
    })
    void shouldCountARepeatOnlyIfNoMissingRecordCouldRefuteIt(
            Guarantee guarantee, boolean hasEnded, Outcome expected, int expectedUndecidedCount) {
        startRun(guarantee);
        startSingle(lostCell).sendEffect(B, "second");
        if (hasEnded) {
            lostCell.endExperiment();
        }

        assertVerdict(expected, expectedUndecidedCount);
        assertThat(run.judgeTask(LOST_TASK).findViolation().isPresent()).isEqualTo(expected == Outcome.FAIL);
    }

    @Test
    void shouldListAnUndecidedRepeatBesideTheViolationOfTheNextAttempt() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell).sendEffect(B, "second");
        startSingle(run.addCell()).sendEffect(B, "second").endExperiment();

        Verdict verdict = run.judgeRun();

        assertThat(verdict.outcome()).isEqualTo(Outcome.FAIL);
        assertThat(verdict.coverage().tasks().undecidedFindings())
                .singleElement()
                .returns("U1", Finding::id)
                .returns(LOST_TASK, Finding::cell)
                .returns(Optional.of(SINGLE), verdict::findExperiment);
    }

    @ParameterizedTest
    @CsvSource({"true, RUNNER_BLOCKED", "false, PASS"})
    void shouldNotPassIfAStoredDuplicateLacksItsDeclaration(boolean hasDuplicate, Outcome expected) {
        startRun(Guarantee.EXACTLY_ONCE);
        startSingle(lostCell).sendEffect(B, hasDuplicate ? "second" : "first").endExperiment();
        run.loseTask(
                LOST_TASK,
                record -> History.getTimeMs(record) <= LOSS_MS
                        && !(record.event() instanceof InCell(int _, WorkflowDeclared _)));

        assertVerdict(expected, 0);
    }

    @Test
    void shouldNotListARepeatThatACrashExplains() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.CRASH_HOST))
                .sendEffect(A, "first")
                .crashOwner()
                .restartOwner()
                .sendEffect(B, "second")
                .endExperiment();

        assertVerdict(Outcome.PASS, 0);
    }

    /** The lease is 2 s. A hold gets its length only at its release. */
    @ParameterizedTest
    @CsvSource({"true, 2500, PASS, 0", "true, 500, RUNNER_BLOCKED, 1", "false, 2500, RUNNER_BLOCKED, 1"})
    void shouldLetAnOpenHoldExplainARepeat(
            boolean hasHold, long delayMs, Outcome expected, int expectedUndecidedCount) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.DELAY_MESSAGE))
                .sendEffect(A, "first")
                .applyAction(0, new MessageHoldStarted(hasHold ? A : B, "renew", true, false))
                .advanceTime(delayMs)
                .sendEffect(B, "second");

        assertVerdict(expected, expectedUndecidedCount);
    }

    /** The anomaly of a withheld ack is recorded at its release. */
    @Test
    void shouldLeaveARepeatDuringAWithheldAckUndecided() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.WITHHOLD_ACK))
                .sendEffect(A, "first")
                .applyAction(0)
                .advanceTime(2500)
                .sendEffect(B, "second");

        assertVerdict(Outcome.RUNNER_BLOCKED, 1);
    }

    /** The reply precedes the owner's execution, so it may only acknowledge a grant. */
    @ParameterizedTest
    @CsvSource({"false, PASS, 0", "true, RUNNER_BLOCKED, 1"})
    void shouldNotTakeAnOpenHoldOfAReplyForProof(boolean isReply, Outcome expected, int expectedUndecidedCount) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        MessageHoldStarted ownHold = new MessageHoldStarted(A, "grant", true, false);
        MessageHoldStarted peerHold = new MessageHoldStarted(B, "grant", false, false);
        lostCell.startExperiment(CellScript.createExperiment(ActionKind.DELAY_MESSAGE))
                .applyAction(0, isReply ? peerHold : ownHold, isReply ? ownHold : peerHold)
                .sendEffect(A, "first")
                .advanceTime(2500)
                .sendEffect(B, "second");

        assertVerdict(expected, expectedUndecidedCount);
    }

    /** An outbox has 13 s, and a watermark trails its record by 1 s. */
    @ParameterizedTest
    @CsvSource({"12000, false, PASS, 0", "16000, false, FAIL, 0", "16000, true, RUNNER_BLOCKED, 1"})
    void shouldCountAMissingEffectOnceAnOutboxWouldHaveSentIt(
            long lossMs, boolean isBusy, Outcome expected, int expectedUndecidedCount) {
        startRun(Guarantee.EXACTLY_ONCE);
        lostCell.startExperiment(SINGLE).submitAgain(0).endExperiment();
        if (isBusy) {
            lostCell.advanceTo(8000).submitWorkflow().sendEffect(A, "first").completeWorkflow();
        }
        run.loseTask(LOST_TASK, lossMs);

        assertVerdict(expected, expectedUndecidedCount);
    }

    @Test
    void shouldNotAgeAMissingEffectWhileItsHostIsDown() {
        startRun(Guarantee.EXACTLY_ONCE);
        lostCell.startExperiment(SINGLE).submitAgain(0).endExperiment().addEvents(new HostExited(A, 1, false));
        run.loseTask(LOST_TASK, 60_000);

        assertVerdict(Outcome.PASS, 0);
    }

    /** Each host has had 14 s of the 13 s that an outbox has, but both together only 12 s. */
    @Test
    void shouldAgeAMissingEffectWhileAnotherHostIsDisturbed() {
        startRun(Guarantee.EXACTLY_ONCE);
        lostCell.startExperiment(SINGLE).submitAgain(0).endExperiment();
        for (Sender host : List.of(A, B)) {
            lostCell.advanceTime(5000)
                    .addEvents(new MessageHeld(host, "poll", true, true, 0, false, MILLISECONDS.toNanos(2000)));
        }
        run.loseTask(LOST_TASK, 16_500);

        assertVerdict(Outcome.RUNNER_BLOCKED, 1);
    }

    enum MissingProof {
        NONE,
        WATERMARK,
        EXPERIMENT_END,
        GAPLESS_RECORDS,
        PROMPT_STORE
    }

    @ParameterizedTest
    @EnumSource
    void shouldFailUnjustifiedRepeatOnceEveryExcuseWouldBeOnRecord(MissingProof missing) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell).addAgentEvents(new LatencySample(0, 0, 0, 0));
        if (missing == MissingProof.PROMPT_STORE) {
            lostCell.addEvents(new ServiceDelayed(A, "poll", 1, MILLISECONDS.toNanos(600)));
        }
        lostCell.sendEffect(B, "second").completeWorkflow();
        if (missing != MissingProof.EXPERIMENT_END) {
            lostCell.addEvents(new ExperimentEnded());
        }
        lostCell.advanceTime(missing == MissingProof.WATERMARK ? 1100 : 2100)
                .addAgentEvents(new HarnessFailed("the disk is full"));
        run.loseTask(
                LOST_TASK,
                record -> History.getTimeMs(record) <= LOSS_MS
                        && !(missing == MissingProof.GAPLESS_RECORDS && record.event() instanceof LatencySample));

        assertVerdict(
                missing == MissingProof.NONE ? Outcome.FAIL : Outcome.RUNNER_BLOCKED,
                missing == MissingProof.NONE ? 0 : 1);
    }

    /** Otherwise an engine could be tried again until it passed. */
    @Test
    void shouldKeepAnUndeterminedRepeatWhoseRecordsAreComplete() {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell)
                .advanceTime(2500)
                .sendEffect(B, "second")
                .addEvents(new HostStalled(A, MILLISECONDS.toNanos(2510)))
                .endExperiment();

        assertVerdict(Outcome.BLOCKED, 0);
    }

    /** The owner of a correct engine stalls and loses its lease. Its agent is lost before that stall ends. */
    @ParameterizedTest
    @CsvSource({"true, RUNNER_BLOCKED, 1", "false, FAIL, 0"})
    void shouldNotFailARepeatWhileAStallIsStillOpen(
            boolean isOwnerStalled, Outcome expected, int expectedUndecidedCount) {
        startRun(Guarantee.EFFECTIVELY_ONCE);
        startSingle(lostCell)
                .advanceTime(2500)
                .sendEffect(B, "second")
                .endExperiment()
                .advanceTime(3000);
        if (isOwnerStalled) {
            lostCell.addEvents(new HostStalled(A, MILLISECONDS.toNanos(5535)));
        }

        assertVerdict(expected, expectedUndecidedCount);
    }

    private void startRun(Guarantee guarantee) {
        run = new TaskScript(guarantee);
        run.addMain();
        lostCell = run.addCell();
        run.loseTask(LOST_TASK, LOSS_MS);
    }

    private void assertVerdict(Outcome expected, int expectedUndecidedCount) {
        Verdict verdict = run.addPassingCell().judgeRun();
        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(expected);
        assertThat(verdict.coverage().tasks().undecidedFindings()).hasSize(expectedUndecidedCount);
        assertThat(verdict.diagnoseResults().causes().stream()
                        .anyMatch(cause -> cause.reason() == Reason.UNDECIDED_FINDING))
                .isEqualTo(expectedUndecidedCount > 0);
    }
}
