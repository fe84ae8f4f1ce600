package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ActionRecorded;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.PointReached;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each batch has two experiments. The first batch of a cell tests the workflows 0 and 1, each of one step. */
class BatchJudgeTest {
    private static final FaultDeclared CRASH = new FaultDeclared(
            new Fault(0, Fault.Kind.CRASH, Fault.Anchor.AFTER_CLAIM, Fault.Role.EXECUTOR, 0, 0, List.of(0), null, 0));

    private final History history = CellScript.createHistory(Guarantee.EFFECTIVELY_ONCE);
    private final CellScript cell = new CellScript(history, 0);
    private List<Experiment> batch = List.of();

    @BeforeEach
    void addIdleCell() {
        var _ = new CellScript(history, 1);
    }

    @Test
    void shouldCoverBothExperimentsOfASharedCrash() {
        startBatch(ActionKind.CRASH_HOST, ActionKind.CRASH_HOST);
        sendEffects(A, 0, 1);
        cell.addEvents(new PointReached(0, 0, 0), new PointReached(0, 0, 1));
        crashHost(0, 1);
        sendEffects(B, 0, 1);
        endBatch();

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().coverage().experiments().landedInBatches())
                .isEqualTo(2);
        assertThat(history.judgeRun().coverage().explainedRepeats())
                .extracting(Finding::experiment)
                .containsExactlyInAnyOrder(
                        batch.get(0).computeId(), batch.get(1).computeId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"unattributed", "other host", "later point"})
    void shouldNotLandByTheCrashOfASibling(String defect) {
        startBatch(ActionKind.CRASH_HOST, ActionKind.CRASH_HOST);
        cell.addEvents(new PointReached(0, 0, 0));
        if (!defect.equals("later point")) {
            cell.addEvents(new PointReached(0, defect.equals("other host") ? 1 : 0, 1));
        }
        crashHost(defect.equals("unattributed") ? new int[] {0} : new int[] {0, 1});
        cell.addEvents(new PointReached(0, 0, 1), new ActionApplied(0, 1));
        sendEffects(B, 0, 1);
        endBatch();

        assertThat(listStatuses(0)).containsExactly(ExperimentAttempt.Status.LANDED);
        assertThat(listStatuses(1)).containsExactly(ExperimentAttempt.Status.ACTION_NOT_APPLIED);
        assertThat(history.judgeReasons()).containsValue(Reason.PLAN_INCOMPLETE);
    }

    @Test
    void shouldNotLandByARecordOfTheWorkflowOfASibling() {
        startBatch(ActionKind.SUBMIT_AGAIN, ActionKind.SUBMIT_AGAIN);
        reachPoints();
        cell.addEvents(new WorkflowSubmitted(1, 1));
        sendEffects(A, 0, 1);
        endBatch();

        assertThat(listStatuses(0)).containsExactly(ExperimentAttempt.Status.ACTION_NOT_APPLIED);
        assertThat(listStatuses(1)).containsExactly(ExperimentAttempt.Status.LANDED);
    }

    @Test
    void shouldNotWaiveAnExperimentThatIsInapplicableOnlyInBatches() {
        for (int round = 0; round < ExperimentAttempt.MIN_INAPPLICABLE_COUNT; round++) {
            startBatch(ActionKind.SUBMIT_AGAIN, ActionKind.SUBMIT_AGAIN);
            reachPoints();
            cell.addEvents(new ActionInapplicable(0, "no occasion", 0), new WorkflowSubmitted(cell.getStep(), 1));
            sendEffects(A, cell.getStep() - 1, cell.getStep());
            endBatch();
        }

        assertThat(listStatuses(0)).containsOnly(ExperimentAttempt.Status.INAPPLICABLE);
        assertThat(history.judgeReasons()).containsValue(Reason.PLAN_INCOMPLETE);
    }

    @Test
    void shouldNeedAnAttemptAloneAfterARepeatThatOnlyTheCrashOfASiblingExplains() {
        startBatch(ActionKind.CRASH_HOST, ActionKind.SUBMIT_AGAIN);
        sendEffects(A, 0, 1);
        reachPoints();
        cell.addEvents(new WorkflowSubmitted(1, 1));
        crashHost(0);
        sendEffects(B, 0, 1);
        endBatch();

        assertThat(listStatuses(0)).containsExactly(ExperimentAttempt.Status.LANDED);
        assertThat(listStatuses(1)).containsExactly(ExperimentAttempt.Status.UNEXPLAINED_IN_BATCH);
        assertThat(history.judgeRun().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);

        cell.startExperiment(batch.get(1)).submitAgain(0).sendEffect(B, "alone").endExperiment();

        assertThat(history.judgeReasons()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldCoverARepeatOnlyIfItsOwnHoldExplainsIt(boolean sharesLongHold) {
        startBatch(ActionKind.DELAY_MESSAGE, ActionKind.DELAY_MESSAGE);
        sendEffects(A, 0, 1);
        reachPoints();
        Event shortHold = new MessageHeld(A, "COMPLETE", true, false, 0, false, 1_000_000);
        Event longHold = new MessageHeld(A, "RENEW", true, false, 3, false, 4_000_000_000L);
        cell.addEvents(shortHold, ActionRecorded.create(1, shortHold)).advanceTime(3900);
        sendEffects(B, 0, 1);
        cell.addEvents(longHold, ActionRecorded.create(0, longHold));
        if (sharesLongHold) {
            cell.addEvents(ActionRecorded.create(1, longHold));
        }
        endBatch();

        assertThat(listStatuses(0)).containsExactly(ExperimentAttempt.Status.LANDED);
        assertThat(listStatuses(1))
                .containsExactly(
                        sharesLongHold
                                ? ExperimentAttempt.Status.LANDED
                                : ExperimentAttempt.Status.UNEXPLAINED_IN_BATCH);
    }

    @Test
    void shouldNameTheExperimentOfAViolationEvenIfItsSenderRestartedInTheBatch() {
        startBatch(ActionKind.CRASH_HOST, ActionKind.CRASH_HOST);
        cell.addEvents(new PointReached(0, 0, 0), new PointReached(0, 0, 1));
        crashHost(0, 1);
        sendEffects(B, 0, 1);
        cell.sendEffect(History.RESTARTED_A, "other-step", "second");
        endBatch();

        assertThat(history.judgeRun().getResult(Requirement.SINGLE_EFFECT).findings())
                .singleElement()
                .returns(Reason.REPEATED_EFFECT, Finding::reason)
                .returns(batch.get(1).computeId(), Finding::experiment);
        assertThat(listStatuses(1)).containsExactly(ExperimentAttempt.Status.LANDED);
    }

    @Test
    void shouldNotTakeAFaultForSurvivedIfASiblingEndedItsHost() {
        startBatch(ActionKind.CRASH_HOST, ActionKind.SUBMIT_AGAIN);
        reachPoints();
        cell.addEvents(new WorkflowSubmitted(1, 1));
        crashHost(0);
        sendEffects(B, 0, 1);
        endBatch();

        assertThat(listStatuses(1)).containsExactly(ExperimentAttempt.Status.LANDED);
        assertThat(history.judgeRun().getResult(Requirement.SINGLE_EFFECT).findings())
                .singleElement()
                .extracting(Finding::message)
                .asString()
                .startsWith("On hosts that kept running through the quiet window");
    }

    /** The messages behind a hold may be those of siblings. Without them, the hold explains no step that was claimed during it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldNotCoverARepeatThatOnlyTheMessagesBehindItsHoldExplain(int blockedMessageCount) {
        cell.addEvents(new RequestsProfiled(A, 0, List.of("held"), List.of())).advanceTime(2500);
        startBatch(ActionKind.DELAY_MESSAGE, ActionKind.DELAY_MESSAGE);
        reachPoints();
        sendEffects(A, 0, 1);
        sendEffects(B, 0);
        Event hold = new MessageHeld(A, "held", true, false, blockedMessageCount, false, 2_500_000_000L);
        cell.addEvents(hold, ActionRecorded.create(0, hold), ActionRecorded.create(1, hold));
        endBatch();

        assertThat(history.judgeRun().outcome())
                .isEqualTo(blockedMessageCount == 0 ? Outcome.FAIL : Outcome.RUNNER_BLOCKED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNeedAnAttemptAloneAfterASilenceThatOnlyASiblingRestarted(boolean isRefusal) {
        startBatch(ActionKind.SUBMIT_AGAIN, ActionKind.SUBMIT_AGAIN);
        reachPoints();
        cell.addEvents(new WorkflowSubmitted(0, 1), new WorkflowSubmitted(1, 1));
        sendEffects(A, 1);
        cell.advanceTime(8000);
        RequestRejected rejection = StoreErrorTest.createRejection(A, null);
        if (isRefusal) {
            cell.addEvents(new AttemptRefused(0, A, "step0", A + "-0", A + "-0", Refusal.UNAVAILABLE));
        } else {
            cell.addEvents(rejection, ActionRecorded.create(0, rejection));
        }
        sendEffects(A, 0);
        cell.advanceTime(8000);
        sendEffects(A, 1);
        endBatch();

        assertThat(listStatuses(0)).containsExactly(ExperimentAttempt.Status.LANDED);
        assertThat(listStatuses(1)).containsExactly(ExperimentAttempt.Status.UNEXPLAINED_IN_BATCH);
    }

    private void startBatch(ActionKind firstAction, ActionKind secondAction) {
        batch = List.of(
                createExperiment(Point.Kind.GATE, firstAction), createExperiment(Point.Kind.EFFECT, secondAction));
        cell.requireExperiments(batch.toArray(Experiment[]::new))
                .addEvents(new BatchStarted(batch))
                .submitWorkflow()
                .submitWorkflow();
    }

    private static Experiment createExperiment(Point.Kind kind, ActionKind action) {
        return CellScript.BASE.withInjections(List.of(new Injection(Point.atStep(kind, 0), action, Release.AT_ONCE)));
    }

    private void reachPoints() {
        IntStream.range(0, batch.size())
                .forEach(index -> cell.addEvents(new PointReached(0, 0, index), new ActionApplied(0, index)));
    }

    private void crashHost(int... batchIndexes) {
        cell.addEvents(CRASH, new FaultStarted(0, List.of(A)), new HostExited(A, 137, true), new FaultLanded(0, true));
        for (int index : batchIndexes) {
            cell.addEvents(ActionRecorded.create(index, CRASH), new ActionApplied(0, index));
        }
        cell.addEvents(new HostStarting(History.RESTARTED_A), new HostReady(History.RESTARTED_A), new FaultHealed(0));
    }

    private void sendEffects(Sender sender, int... steps) {
        for (int step : steps) {
            String id = sender + "-" + step;
            String payload = history.plan
                    .createCellPlan(new HostGroup(0, 0, 2), List.of(), List.of(), new TreeSet<>())
                    .getPayload(step);
            cell.addEvents(new Attempt(step, sender, "step" + step, id, id, payload));
        }
    }

    private void endBatch() {
        cell.addEvents(new WorkflowCompleted(cell.getStep() - 1, List.of()))
                .completeWorkflow()
                .addEvents(new ExperimentEnded());
    }

    private List<ExperimentAttempt.Status> listStatuses(int batchIndex) {
        return ExperimentJudge.judgeCells(history.toEvidence())
                .experiments()
                .get(batch.get(batchIndex).computeId())
                .attempts()
                .stream()
                .map(entry -> entry.attempt().status())
                .toList();
    }
}
