package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.CellEvent.CellStopped;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentsPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.ExperimentEvent.TracesPlanned;
import dev.effectcert.evidence.event.ExperimentEvent.WorkflowTraced;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ClockShiftMissed;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.MemberEvent.FailoverSuspected;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import dev.effectcert.verdict.experiment.ExperimentShrinker;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExperimentJudgeTest {
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);
    private static final long STALL_NS = 900_000_000;

    private final History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
    private final CellScript cell = new CellScript(history, 0).requireExperiments(SINGLE);
    private final CellScript otherCell = new CellScript(history, 1);

    @Test
    void shouldPassAndCountEachLandedExperimentOnce() {
        startSingle().endExperiment();
        startSingle().endExperiment();

        Verdict verdict = history.judgeRun();

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(verdict.counts().experiments()).isOne();
        assertThat(verdict.coverage().experiments())
                .usingRecursiveComparison()
                .ignoringFields("clockFaults")
                .isEqualTo(new Coverage.Experiments(
                        2, 1, 1, 0, 0, 0, 0, null, 0, false, false, null, List.of(), null, null, null, null, null));
        assertThat(Verdict.decodeJson(verdict.encodeJson())).isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false,"})
    void shouldReportAnUntestedDrainIfTheStoppedHostExitedAtItsGate(boolean exitsAtGate, Boolean expected) {
        stopHost(exitsAtGate);

        assertThat(history.judgeRun().coverage().experiments().drainUntested()).isEqualTo(expected);
    }

    @Test
    void shouldCountTheCellsThatHaveFailedOver() {
        stopHost(/* exitsAtGate= */ true);
        cell.addEvents(new FailoverSuspected());

        assertThat(history.judgeRun().coverage().experiments().possibleFailovers())
                .isEqualTo(1);
    }

    /** An engine with a broken drain leaves these records if its adapter never calls it, and so does a crash-only engine. */
    @Test
    void limitRunPassesWithAnUntestedDrain() {
        stopHost(/* exitsAtGate= */ true);
        cell.addEvents(new HostStarting(History.RESTARTED_A), new HostReady(History.RESTARTED_A), new FaultHealed(0))
                .startExperiment(SINGLE)
                .submitAgain(0)
                .sendEffect(B, "first")
                .endExperiment();
        Verdict verdict = history.judgeRun();

        assertThat(verdict.coverage().experiments().drainUntested()).isTrue();
        assertThatThrownBy(() -> assertThat(verdict.outcome()).isNotEqualTo(Outcome.PASS))
                .isInstanceOf(AssertionError.class);
    }

    private void stopHost(boolean exitsAtGate) {
        Fault stop =
                new Fault(0, Fault.Kind.STOP, Fault.Anchor.AFTER_CLAIM, Fault.Role.EXECUTOR, 0, 0, List.of(0), null, 0);
        Event exit = new HostExited(A, 0, true);
        Event opening = new GateOpened(0, A, "held");
        cell.startExperiment(CellScript.createExperiment(ActionKind.STOP_HOST))
                .addEvents(new GateEntered(0, A, "held"))
                .applyAction(0, new FaultDeclared(stop), new FaultStarted(0, List.of(A)))
                .addEvents(exitsAtGate ? exit : opening, exitsAtGate ? opening : exit, new FaultLanded(0, true))
                .sendEffect(B, "successor")
                .endExperiment();
    }

    @Test
    void shouldFailForRepeatInDiscardedAttemptAndNameItsExperiment() {
        startSingle()
                .sendEffect(B, "second")
                .addAgentEvents(new AgentStalled(STALL_NS))
                .endExperiment();
        startSingle().endExperiment();

        assertThat(history.judgeRun().getResult(Requirement.SINGLE_EFFECT).findings())
                .extracting(Finding::id, Finding::reason, Finding::cell, Finding::experiment, Finding::step)
                .containsExactly(tuple("F1", Reason.REPEATED_EFFECT, 0, SINGLE.computeId(), 0));
        assertThat(Verdict.decodeJson(history.judgeRun().encodeJson()).experiments())
                .isEqualTo(Map.of(SINGLE.computeId(), SINGLE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNamePrecedingExperimentForFaultFreeWorkflowUnlessItWasResubmitted(boolean isResubmitted) {
        startSingle().endExperiment().submitWorkflow().sendEffect(A, "first").completeWorkflow();
        if (isResubmitted) {
            cell.addEvents(new WorkflowSubmitted(1, 0));
        }
        cell.sendEffect(B, "second");

        assertThat(history.judgeRun().getResult(Requirement.SINGLE_EFFECT).findings())
                .extracting(Finding::reason, Finding::experiment)
                .containsExactly(tuple(Reason.REPEATED_EFFECT, isResubmitted ? null : SINGLE.computeId()));
    }

    @Test
    void shouldListLastAFindingThatNeedsARestartBetweenExperiments() {
        Sender restarted = new Sender(A.host(), A.incarnation() + 1);
        startSingle().endExperiment().submitWorkflow().sendEffect(A, "first").completeWorkflow();
        cell.addEvents(new HostExited(A, 137, true), new HostStarting(restarted), new HostReady(restarted))
                .sendEffect(restarted, "second");
        cell.submitWorkflow().sendEffect(B, "first").completeWorkflow().sendEffect(restarted, "second");

        assertThat(history.judgeRun().getResult(Requirement.SINGLE_EFFECT).findings())
                .filteredOn(finding -> finding.reason() == Reason.REPEATED_EFFECT)
                .extracting(Finding::step)
                .containsExactly(2, 1);
    }

    @Test
    void shouldFailForLogicalIdThatTwoStepsOfOneCellShare() {
        cell.startExperiment(SINGLE)
                .submitAgain(0)
                .sendEffect(A, "shared", "first")
                .endExperiment();
        cell.startExperiment(SINGLE)
                .submitAgain(0)
                .sendEffect(A, "shared", "first")
                .endExperiment();

        assertReason(Requirement.STABLE_IDENTITY, Reason.SHARED_LOGICAL_ID);
    }

    @Test
    void shouldBlameTheLabUntilAnUndisturbedAttemptLands() {
        // The stall is recorded by two event loops, after the experiment has ended.
        startSingle().endExperiment().addAgentEvents(new AgentStalled(STALL_NS), new AgentStalled(STALL_NS));

        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_DISTURBED);
        assertThat(history.judgeRun().counts().experiments()).isZero();
        assertThat(history.judgeRun().labStalls()).isEqualTo(new Verdict.LabStalls(1, 900, 900));

        startSingle().endExperiment();

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().coverage().experiments().discardedAttempts())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"false, EXPERIMENT_NOT_LANDED", "true, EXPERIMENT_DISTURBED"})
    void shouldDiscardForHostStallOnlyBeforeTheFault(boolean isStarved, Reason expected) {
        HostStalled stall = new HostStalled(B, STALL_NS, isStarved ? STALL_NS / 2 : null);
        cell.startExperiment(SINGLE)
                .addEvents(stall)
                .submitAgain(0)
                .sendEffect(A, "first")
                .endExperiment();
        assertReason(Requirement.SINGLE_EFFECT, expected);

        startSingle().advanceTime(1000).addEvents(stall).endExperiment();
        assertThat(history.judgeReasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"997, true, 0", "997, false, 1", "0, true, 1"})
    void shouldKeepAttemptWhoseHostStalledOnlyBeforeItsTestedSteps(
            int firstTestedStep, boolean stallsBeforeGate, int expectedDiscardCount) {
        WorkflowShape shape = new WorkflowShape(1000, false, firstTestedStep, 998, 0);
        HostStalled stall = new HostStalled(B, STALL_NS);
        GateEntered entry = new GateEntered(0, A, "first0");
        cell.startExperiment(new Experiment(shape, Precondition.NONE, SINGLE.injections()))
                .addEvents(stallsBeforeGate ? stall : entry)
                .addEvents(stallsBeforeGate ? entry : stall)
                .submitAgain(0)
                .sendEffect(A, "first")
                .endExperiment();

        assertThat(history.judgeRun().coverage().experiments().discardedAttempts())
                .isEqualTo(expectedDiscardCount);
    }

    @Test
    void shouldNotCountAttemptWithoutPointOrWithoutRecordOfItsAction() {
        assertReason(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE);

        cell.startExperiment(SINGLE).sendEffect(A, "first").endExperiment();
        cell.startExperiment(SINGLE).applyAction(0).sendEffect(A, "first").endExperiment();

        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_NOT_LANDED);
    }

    @Test
    void shouldNeedOneRecordForEachActionOfPair() {
        startSingle().endExperiment();
        cell.startExperiment(CellScript.createExperiment(ActionKind.SUBMIT_AGAIN, ActionKind.SUBMIT_AGAIN))
                .applyAction(0)
                .submitAgain(1)
                .sendEffect(A, "first")
                .endExperiment();

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().counts().experiments()).isOne();
    }

    @Test
    void shouldWaiveButNotCountExperimentThatWasTwiceInapplicable() {
        startSingle().endExperiment();
        Experiment reset = CellScript.createExperiment(ActionKind.RESET_CONNECTIONS);
        cell.requireExperiments(reset);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(history.judgeReasons()).containsKey(Requirement.SINGLE_EFFECT);
            cell.startExperiment(reset)
                    .applyAction(0, new ActionInapplicable(0, "no connection"))
                    .sendEffect(A, "first")
                    .endExperiment();
        }

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().counts().experiments()).isOne();
    }

    @Test
    void shouldCountOnlyClockFaultsThatTheProcessesSaw() {
        startSingle().endExperiment();
        Map.<ActionKind, Event[]>of(
                        ActionKind.SKEW_CLOCK_AHEAD, new Event[] {new ClocksShifted(0, STALL_NS)},
                        ActionKind.SKEW_CLOCK_BEHIND, new Event[0],
                        ActionKind.JUMP_WALL_CLOCKS,
                                new Event[] {new ClockShiftMissed("static"), new ActionInapplicable(0, "")})
                .forEach((action, events) -> cell.startExperiment(CellScript.createExperiment(action))
                        .applyAction(0, events)
                        .sendEffect(A, "first")
                        .endExperiment());

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().coverage().experiments().clockFaults())
                .containsExactly(
                        new Coverage.ClockFault(ActionKind.SKEW_CLOCK_AHEAD, 1, null),
                        new Coverage.ClockFault(ActionKind.SKEW_CLOCK_BEHIND, 0, "no such experiment landed"),
                        new Coverage.ClockFault(ActionKind.SKEW_OTHER_CLOCK_AHEAD, 0, "no such experiment was planned"),
                        new Coverage.ClockFault(ActionKind.JUMP_WALL_CLOCKS, 0, "static"),
                        new Coverage.ClockFault(ActionKind.JUMP_ALL_CLOCKS, 0, "no such experiment was planned"));
    }

    @ParameterizedTest
    @CsvSource({
        "certification, false, libfaketime is not installed on the agent, true",
        "certification, false, host-0 did not load libfaketime, false",
        "thorough, false, libfaketime is not installed on the agent, false",
        "thorough, true, libfaketime is not installed on the agent, true"
    })
    void shouldNeitherCertifyNorConfirmAFixWithoutLibfaketime(
            String profile, boolean isReplay, String cause, boolean expectsBlock) {
        Experiment skew = CellScript.createExperiment(ActionKind.SKEW_CLOCK_AHEAD);
        startSingle().endExperiment();
        for (int attempt = 0; attempt < 2; attempt++) {
            cell.startExperiment(skew)
                    .applyAction(0, new ClockShiftMissed(cause), new ActionInapplicable(0, ""))
                    .sendEffect(A, "first")
                    .endExperiment();
        }
        ObjectNode description = Json.MAPPER.valueToTree(history.run);
        description.putPOJO("profile", Profiles.load(profile));
        RunDescription run =
                Json.decode(Json.encode(description), RunDescription.class).withReplay(isReplay ? skew : null);

        JudgedCells cells = ExperimentJudge.judgeCells(
                new MemoryEvidence(run, history.plan, history.toEvidence().streams()));

        assertThat(cells.findings())
                .map(row -> row.finding().reason())
                .isEqualTo(expectsBlock ? List.of(Reason.PLAN_INCOMPLETE) : List.of());
    }

    @Test
    void shouldNotPassWithoutTrace() {
        startSingle().endExperiment();
        var base = new Experiment(WorkflowShape.TWO_STEPS, Precondition.SETTLED_STEP, List.of());
        otherCell.addEvents(new TracesPlanned(List.of(base)));
        assertReason(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE);

        otherCell.addEvents(new TraceFailed(base, "no gate entry"));
        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_NOT_LANDED);
    }

    @Test
    void shouldNotPassIfThePlanOmitsATracedPoint() {
        Experiment base = SINGLE.withInjections(List.of());
        startSingle().endExperiment();
        cell.addEvents(new WorkflowTraced(new Trace(base, List.of(Point.atStep(Point.Kind.GATE, 0)), true, false)));
        assertThat(history.judgeReasons()).isEmpty();

        cell.addEvents(new WorkflowTraced(new Trace(base, List.of(Point.COMPLETION), true, false)));
        assertReason(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE);
    }

    @Test
    void shouldNotPassWithoutPlanOfTraces() {
        history.removeEvents(InCell.class, envelope -> envelope.event() instanceof TracesPlanned);

        assertReason(Requirement.SINGLE_EFFECT, Reason.PLAN_INCOMPLETE);
    }

    @Test
    void shouldTakeRefusedAttemptForNoEffect() {
        startSingle().endExperiment();
        Experiment refusal = CellScript.createExperiment(ActionKind.ANSWER_UNAVAILABLE);
        cell.startExperiment(refusal)
                .applyAction(0, new AttemptRefused(1, A, "step1", "D", "E", Refusal.UNAVAILABLE))
                .endExperiment();
        assertReason(Requirement.NO_LOST_EFFECT, Reason.LOST_EFFECT);

        cell.sendEffect(A, "second");
        assertThat(history.judgeReasons()).isEmpty();
    }

    @Test
    void shouldNeedQuietWindowInEveryCell() {
        startSingle().endExperiment();
        otherCell
                .advanceTime(history.getClosingMs() - 1000)
                .submitWorkflow()
                .sendEffect(A, "first")
                .completeWorkflow();

        assertReason(Requirement.BOUNDED_REDELIVERY, Reason.QUIET_NOT_OBSERVED);
    }

    @Test
    void shouldDenyPassForStoppedCellOnlyIfItHadWork() {
        startSingle().endExperiment();
        otherCell.addEvents(new CellStopped("a port was in use"));
        assertThat(history.judgeReasons()).isEmpty();

        cell.addEvents(new CellStopped("host 0 did not restart"));
        assertReason(Requirement.BOUNDED_REDELIVERY, Reason.PROCESS_FAILED);
    }

    @Test
    void shouldShrinkPairOnlyToOneOfItsOwnFaults() {
        Experiment pair = CellScript.createExperiment(ActionKind.DROP_MESSAGE, ActionKind.SUBMIT_AGAIN);
        Experiment unrelatedPair = CellScript.createExperiment(ActionKind.DROP_MESSAGE, ActionKind.HOLD_STEP);
        for (Experiment experiment : List.of(pair, unrelatedPair, SINGLE)) {
            cell.startExperiment(experiment)
                    .sendEffect(A, "first")
                    .sendEffect(B, "second")
                    .endExperiment();
        }
        JudgedCells cells = ExperimentJudge.judgeCells(history.toEvidence());
        Finding fromLoad = Finding.createForRun(Reason.REPEATED_EFFECT, "");

        assertThat(cells.findings().getFirst().finding().experiment()).isEqualTo(SINGLE.computeId());
        assertThat(ExperimentShrinker.findSmallest(fromLoad.withExperiment(pair.computeId()), cells))
                .contains(SINGLE);
        assertThat(ExperimentShrinker.findSmallest(fromLoad.withExperiment(unrelatedPair.computeId()), cells))
                .contains(unrelatedPair);
        assertThat(ExperimentShrinker.findSmallest(fromLoad, cells)).contains(SINGLE);
        assertThat(ExperimentShrinker.findSmallest(Finding.createForRun(Reason.LOST_EFFECT, ""), cells))
                .isEmpty();
    }

    @Test
    void shouldKeepTheEndOfStartupError() {
        history.addEvents(
                0,
                0,
                new PhaseAbandoned(
                        Phase.HOSTS, "host 0 exited\n" + "a line of its log\n".repeat(100) + "No such module"));

        assertThat(history.judgeRun()
                        .getResult(Requirement.DELIVERY_WORKS)
                        .findings()
                        .getFirst()
                        .message())
                .contains("host 0 exited")
                .endsWith("No such module");
    }

    @Test
    void shouldNotPassIfTheLabDisturbedEveryAttemptAtOptionalExperiment() {
        startSingle().endExperiment().advanceTime(1000);
        cell.startExperiment(CellScript.createExperiment(ActionKind.HOLD_STEP))
                .sendEffect(A, "first")
                .addAgentEvents(new AgentStalled(STALL_NS))
                .endExperiment();

        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_DISTURBED);
    }

    @Test
    void shouldNeedAnUndisturbedDispatchOfATraceOnlyIfItIsAlsoAPlannedExperiment() {
        startSingle().endExperiment().advanceTime(1000);
        cell.startExperiment(Trace.DISPATCHED_WORKFLOW)
                .sendEffect(A, "first")
                .addAgentEvents(new AgentStalled(STALL_NS))
                .endExperiment();
        assertThat(history.judgeReasons()).isEmpty();

        cell.addEvents(new ExperimentsPlanned(List.of(Trace.DISPATCHED_WORKFLOW), false));
        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_DISTURBED);
    }

    @Test
    void shouldNotPassIfTheLabDisturbedEveryTraceOfFault() {
        startSingle().endExperiment().advanceTime(1000);
        Experiment crash = CellScript.createExperiment(ActionKind.CRASH_HOST);
        cell.addEvents(new TracesPlanned(List.of(crash)));
        for (int attempt = 0; attempt < 3; attempt++) {
            cell.addAgentEvents(new AgentStalled(STALL_NS)).addEvents(new TraceFailed(crash, "no gate entry"));
        }

        assertThat(history.judgeRun().outcome()).isNotEqualTo(Outcome.PASS);
    }

    @Test
    void shouldBlameTheEngineForExperimentsThatItsLostCellsLeftOut() {
        cell.addEvents(new PhaseAbandoned(Phase.HEALING, "8 cells did not start"));

        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_NOT_LANDED);
    }

    @ParameterizedTest
    @CsvSource({"submit the workflow, PASS", "submit the wokflow, BLOCKED"})
    void shouldNotPassIfTheFilterSelectsNoExperiment(String filter, Outcome expectedOutcome) {
        ObjectNode run = Json.MAPPER.valueToTree(history.run);
        run.withObject("/profile/experiments").put("filter", filter);
        History filtered = new History(Json.decode(Json.encode(run), RunDescription.class));
        new CellScript(filtered, 0)
                .requireExperiments(SINGLE)
                .startExperiment(SINGLE)
                .submitAgain(0)
                .sendEffect(A, "first")
                .endExperiment();

        assertThat(filtered.judgeRun().outcome()).isEqualTo(expectedOutcome);
    }

    @Test
    void shouldNotPassIfTheEngineStalledBeforeEveryAttemptAtOptionalExperiment() {
        startSingle().endExperiment().advanceTime(1000);
        cell.startExperiment(CellScript.createExperiment(ActionKind.HOLD_STEP))
                .addEvents(new HostStalled(B, STALL_NS))
                .sendEffect(A, "first")
                .endExperiment();

        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_NOT_LANDED);
    }

    @Test
    void shouldNotPassIfTheLabLeftAnOptionalExperimentOnlyOneAttempt() {
        Experiment optional = CellScript.createExperiment(ActionKind.HOLD_STEP);
        startSingle().endExperiment();
        cell.startExperiment(optional).sendEffect(A, "first").endExperiment().advanceTime(1000);
        cell.startExperiment(optional)
                .addAgentEvents(new AgentStalled(STALL_NS))
                .sendEffect(A, "first")
                .endExperiment();
        assertReason(Requirement.SINGLE_EFFECT, Reason.EXPERIMENT_DISTURBED);

        cell.startExperiment(optional).sendEffect(A, "first").endExperiment();
        assertThat(history.judgeReasons()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldWaiveAThirdPointOnlyIfAHostExitedByItself(boolean exits) {
        Experiment sequence =
                CellScript.createExperiment(ActionKind.SUBMIT_AGAIN, ActionKind.SUBMIT_AGAIN, ActionKind.CRASH_HOST);
        otherCell.startExperiment(SINGLE).submitAgain(0).sendEffect(A, "first").endExperiment();
        cell.requireExperiments(sequence);
        for (int attempt = 0; attempt < 2; attempt++) {
            Sender restarted = new Sender(B.host(), attempt + 2);
            Event[] restart = {
                new HostExited(new Sender(B.host(), attempt + 1), 1, false),
                new HostStarting(restarted),
                new HostReady(restarted)
            };
            cell.startExperiment(sequence)
                    .submitAgain(0)
                    .addEvents(exits ? restart : new Event[0])
                    .submitAgain(1)
                    .sendEffect(A, "first")
                    .endExperiment();
        }

        assertThat(ExperimentJudge.judgeCells(history.toEvidence()).findings())
                .map(row -> row.finding().reason())
                .isEqualTo(exits ? List.of() : List.of(Reason.EXPERIMENT_NOT_LANDED));
    }

    @Test
    void shouldNotPassIfPlannedOptionalExperimentNeverStarted() {
        startSingle().endExperiment();
        cell.addEvents(new ExperimentsPlanned(List.of(CellScript.createExperiment(ActionKind.HOLD_STEP)), false));

        assertThat(history.judgeRun().outcome()).isNotEqualTo(Outcome.PASS);
    }

    private CellScript startSingle() {
        return cell.startExperiment(SINGLE).submitAgain(0).sendEffect(A, "first");
    }

    private void assertReason(Requirement requirement, Reason expected) {
        assertThat(history.judgeReasons()).isEqualTo(Map.of(requirement, expected));
    }
}
