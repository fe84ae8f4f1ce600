package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.history.RunHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingTest {
    private static final Experiment SINGLE = CellScript.createExperiment(ActionKind.SUBMIT_AGAIN);
    private static final Map<Requirement, Reason> NOT_OBSERVED =
            Map.of(Requirement.BOUNDED_REDELIVERY, Reason.QUIET_NOT_OBSERVED);

    private final History history = CellScript.createHistory(Guarantee.EXACTLY_ONCE);
    private final CellScript cell = new CellScript(history, 0).requireExperiments(SINGLE);
    private final long closingMs = history.getClosingMs();
    private final long windowStartMs = closingMs - history.plan.getQuietWindow().toMillis();

    @BeforeEach
    void runExperiment() {
        new CellScript(history, 1);
        cell.startExperiment(SINGLE).submitAgain(0).sendEffect(A, "first").endExperiment();
        history.scriptedClosings.add(0);
    }

    @Test
    void shouldNotPassIfNoWorkflowFollowedTheWindowOfACell() {
        assertThat(history.judgeReasons()).isEqualTo(NOT_OBSERVED);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void shouldRequireTheHorizonAfterTheCompletion(long delayMs, boolean isObserved) {
        addEvents(closingMs, listClosingEvents().subList(0, 3));
        addEvents(closingMs + delayMs, listClosingEvents().subList(3, 4));

        assertThat(history.judgeReasons()).isEqualTo(isObserved ? Map.of() : NOT_OBSERVED);
    }

    @Test
    void shouldRequireTheHorizonAfterAResendOfTheClosingStep() {
        addEvents(closingMs, listClosingEvents());
        addEvents(closingMs + 1, listClosingEvents().subList(2, 3));

        assertThat(history.judgeReasons()).isEqualTo(NOT_OBSERVED);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void shouldRequireAWholeWindowBeforeTheClosingWorkflow(long delayMs, boolean isObserved) {
        List<Event> closing = CellScript.listClosingEvents(history.plan, createWorkflow(1));
        cell.advanceTo(windowStartMs + delayMs - 20)
                .submitWorkflow()
                .sendEffect(A, "first")
                .completeWorkflow();
        addEvents(closingMs, closing);

        assertThat(history.judgeReasons()).isEqualTo(isObserved ? Map.of() : NOT_OBSERVED);
    }

    @Test
    void shouldNotCountAHungHostAtTheStartOfThatWindow() {
        addEvents(windowStartMs + 2500, List.of(new HostStalled(B, 2_400_000_000L)));
        addEvents(closingMs, listClosingEvents());

        assertThat(history.judgeReasons()).isEqualTo(NOT_OBSERVED);
    }

    /** The stall of 2.2 s lies in the middle of the window, and the canaries begin early enough to make up for it. */
    @ParameterizedTest
    @CsvSource({"false, 0, true", "false, 1, false", "true, 0, true", "true, 1, false"})
    void shouldRequireAWholeWindowOutsideOfTheStalls(boolean isOfHost, long delayMs, boolean isObserved) {
        long stallMs = 2200;
        long stallNs = stallMs * 1_000_000;
        new PassingRun(history).addCanary(/* agent= */ 0, windowStartMs - 1500, /* index= */ 16, /* shard= */ 0);
        List<Event> closing = CellScript.listClosingEvents(history.plan, createWorkflow(1));
        cell.advanceTo(windowStartMs - stallMs + delayMs - 20)
                .submitWorkflow()
                .sendEffect(A, "first")
                .completeWorkflow();
        if (isOfHost) {
            addEvents(windowStartMs + 3000, List.of(new HostStalled(B, stallNs)));
        } else {
            history.addEvents(windowStartMs + 3000, 0, new AgentStalled(stallNs));
        }
        addEvents(closingMs, closing);

        assertThat(history.judgeReasons()).isEqualTo(isObserved ? Map.of() : NOT_OBSERVED);
    }

    @Test
    void shouldBlameTheEngineIfTheClosingWorkflowDoesNotComplete() {
        addEvents(closingMs, listClosingEvents().subList(0, 2));

        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(Requirement.BOUNDED_REDELIVERY, Reason.ENGINE_UNRESPONSIVE));
    }

    @Test
    void shouldFailARepeatOfTheClosingStep() {
        Attempt first = (Attempt) listClosingEvents().get(2);
        addEvents(closingMs, listClosingEvents());
        addEvents(
                closingMs,
                List.of(new Attempt(first.step(), A, first.logicalId(), "second", "second", first.payload())));

        assertThat(history.judgeReasons()).isEqualTo(Map.of(Requirement.SINGLE_EFFECT, Reason.REPEATED_EFFECT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCoverAClockJumpOnlyIfItsCellCompletedAWorkflow(boolean isCompleted) {
        Experiment jump = CellScript.createExperiment(ActionKind.JUMP_WALL_CLOCKS);
        cell.requireExperiments(jump)
                .startExperiment(jump)
                .applyAction(0, new ClocksShifted(-1, 86_400_000_000_000L))
                .sendEffect(A, "first")
                .endExperiment();
        addEvents(
                closingMs,
                CellScript.listClosingEvents(history.plan, createWorkflow(1)).subList(0, isCompleted ? 4 : 2));

        assertThat(history.judgeReasons()).isEmpty();
        assertThat(history.judgeRun().coverage().experiments().clockFaults())
                .filteredOn(fault -> fault.action() == ActionKind.JUMP_WALL_CLOCKS)
                .singleElement()
                .matches(fault -> (fault.landed() == 1) == isCompleted);
    }

    @ParameterizedTest
    @CsvSource({"JUMP_WALL_CLOCKS, 1, true", "JUMP_ALL_CLOCKS, 0, true", "JUMP_ALL_CLOCKS, 1, false"})
    void shouldIgnoreOnlyARepeatOfTheClosingWorkflowOnFakedMonotonicClocks(
            ActionKind action, int repeatedStep, boolean expectsFailure) {
        Experiment jump = CellScript.createExperiment(action);
        cell.requireExperiments(jump)
                .startExperiment(jump)
                .applyAction(0, new ClocksShifted(-1, 86_400_000_000_000L))
                .sendEffect(A, "first");
        List<Event> closing = new ArrayList<>(CellScript.listClosingEvents(history.plan, createWorkflow(1)));
        if (repeatedStep == 0) {
            cell.sendEffect(History.B, "second");
        } else {
            Attempt first = (Attempt) closing.get(2);
            closing.add(3, new Attempt(first.step(), A, first.logicalId(), "second", "second", first.payload()));
        }
        cell.endExperiment();
        addEvents(closingMs, closing);

        assertThat(history.judgeRun().outcome()).isEqualTo(expectsFailure ? Outcome.FAIL : Outcome.PASS);
    }

    @Test
    void shouldRequireOneClosingWorkflowOfEachAgentOfTheMainDeployment() {
        History main = History.createWithClosingWorkflows();
        List<PlannedWorkflow> workflows = main.plan.getWorkflows().stream()
                .filter(PlannedWorkflow::isClosing)
                .toList();
        assertThat(workflows).extracting(PlannedWorkflow::group).containsExactly(0, 1, 0, 1);
        for (PlannedWorkflow workflow : workflows.subList(0, 2)) {
            assertThat(main.judgeReasons()).isEqualTo(NOT_OBSERVED);
            main.addEvents(closingMs, workflow.group(), new WorkflowSubmitted(workflow.index(), workflow.host()));
            // Its steps may run on any agent.
            RunHistory.streamSteps(workflow)
                    .forEach(
                            step -> main.addEvents(closingMs, 0, new PassingRun(main).createAttempt(step, A, "first")));
            main.addEvents(closingMs, workflow.group(), new WorkflowCompleted(workflow.index(), List.of()));
        }

        assertThat(main.judgeReasons()).isEmpty();
    }

    @Test
    void shouldNotLetALaterClosingWorkflowHideOneThatNeverCompleted() {
        addEvents(windowStartMs - 100, listClosingEvents().subList(0, 2));
        PlannedWorkflow first = ((WorkflowDeclared) listClosingEvents().getFirst()).workflow();
        addEvents(closingMs, CellScript.listClosingEvents(history.plan, createWorkflow(first.index())));

        assertThat(history.judgeReasons())
                .isEqualTo(Map.of(Requirement.BOUNDED_REDELIVERY, Reason.ENGINE_UNRESPONSIVE));
    }

    /** The seal follows the closing workflow by the horizon, which makes up for no longer a wait. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void shouldRequireTheLaterQuietToMakeUpForAHangOfAService(long excessMs, boolean isObserved) {
        long waitNs = history.plan
                .getTotalQuiet()
                .minus(history.plan.getQuietWindow())
                .plusMillis(excessMs)
                .toNanos();
        addEvents(
                closingMs - 1,
                List.of(new ServiceDelayed(A, "poll", waitNs, waitNs), new ServiceDelayed(B, "poll", waitNs, waitNs)));
        addEvents(closingMs, listClosingEvents());

        assertThat(history.judgeReasons()).isEqualTo(isObserved ? Map.of() : NOT_OBSERVED);
    }

    private List<Event> listClosingEvents() {
        return CellScript.listClosingEvents(history.plan, createWorkflow(0));
    }

    private static PlannedWorkflow createWorkflow(int index) {
        return new PlannedWorkflow(index, PlannedWorkflow.Purpose.SCENARIO, 0, 0, index, 1, false, false);
    }

    private void addEvents(long timeMs, List<? extends Event> events) {
        events.forEach(event -> history.addEvents(timeMs, 0, new InCell(0, event)));
    }
}
