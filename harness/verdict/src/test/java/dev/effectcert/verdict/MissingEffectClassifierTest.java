package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.REMOTE;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Requirement.DELIVERY_WORKS;
import static dev.effectcert.verdict.Requirement.NO_LOST_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.protocol.manifest.Guarantee;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class MissingEffectClassifierTest {
    private static StepScript scriptStep() {
        return History.create(Runs.createManifest(Guarantee.AT_MOST_ONCE, Runs.TAKEOVER_TIMEOUT))
                .scriptLoadStep();
    }

    @ParameterizedTest
    @EnumSource
    void shouldFailAMissingEffectThatWasNotReportedAbandoned(Guarantee guarantee) {
        History.create(guarantee)
                .scriptLoadStep()
                .injectFault(CRASH, A, 10, 3000)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXACTLY_ONCE", "EFFECTIVELY_ONCE"})
    void shouldFailAnAbandonedStepUnderOtherGuarantees(Guarantee guarantee) {
        History.create(guarantee)
                .scriptLoadStep()
                .injectFault(CRASH, A, 10, 3000)
                .abandonStep(2500)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldAllowAnAbandonedStepWhoseExecutorCanHaveCrashed() {
        scriptStep().injectFault(CRASH, REMOTE, 10, 3000).abandonStep(2500).assertReasons(NO_LOST_EFFECT);
        scriptStep()
                .holdAtGate(A, "first", 5, 6)
                .injectFault(CRASH, A, 10, 3000)
                .abandonStep(2500)
                .assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldFailAnAbandonedStepWhoseKnownExecutorWasNotLost() {
        scriptStep()
                .holdAtGate(A, "first", 5, 2400)
                .injectFault(CRASH, REMOTE, 10, 3000)
                .abandonStep(2500)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @ParameterizedTest
    @CsvSource({"true, UNDETERMINED_LOSS", "false, LOST_EFFECT"})
    void shouldDoubtALossBeforeTheLateEffectOfThePreviousStepIfTheStepHadBegun(boolean hasBegun, Reason expected) {
        StepScript script = scriptStep()
                .injectFault(CRASH, A, 10, 100)
                .addEvent(15, new HostExited(A, 137, true))
                .addEvent(100, new HostReady(History.RESTARTED_A))
                .sendNeighbor(-1, History.B, 200)
                .abandonStep(2500);
        if (hasBegun) {
            script.holdAtGate(A, "first", 5, 6);
        }

        script.assertReasons(NO_LOST_EFFECT, expected);
    }

    @Test
    void shouldNotExcuseAnAbandonedStepByAnUnconfirmedFault() {
        var script = scriptStep()
                .injectFault(Fault.Kind.LOST_REPLY, REMOTE, 100, 3000)
                .abandonStep(2500);
        script.assertReasons(NO_LOST_EFFECT);
        script.unconfirmFaults().assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @ParameterizedTest
    @CsvSource({"979", "9000"})
    void shouldFailAnUntouchedAbandonedStepHoweverLongItTook(long completionMs) {
        scriptStep()
                .holdAtGate(A, "first", 10, 20)
                .abandonStep(completionMs)
                .injectFault(CRASH, A, completionMs + 20, 12_000)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldNotExcuseAnAbandonedStepByACrashAfterTheNextEffect() {
        abandonUntil(20).injectFault(CRASH, A, 1000, 3000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        abandonUntil(50).injectFault(CRASH, REMOTE, 10, 3000).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldExcuseAnAbandonedStepByAPauseOfAnotherHostOnlyAfterATimeout() {
        abandonUntil(959).injectFault(PAUSE, REMOTE, 10, 3000).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        abandonUntil(1100).injectFault(PAUSE, REMOTE, 10, 3000).assertReasons(NO_LOST_EFFECT, Reason.UNDETERMINED_LOSS);
        abandonUntil(1900).injectFault(PAUSE, REMOTE, 10, 3000).assertReasons(NO_LOST_EFFECT, Reason.UNDETERMINED_LOSS);
        abandonUntil(2000).injectFault(PAUSE, REMOTE, 10, 3000).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldBlockOnAnAbandonedStepAfterAStallThatMayHaveAgedTheLease() {
        var script = abandonUntil(20);
        var owner =
                new Sender(script.history.plan.getWorkflowOfStep(script.step).host(), 1);

        script.stallHost(owner, -900, -10).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.stallHost(owner, -1400, -900).assertReasons(NO_LOST_EFFECT, Reason.UNDETERMINED_LOSS);
        script.stallAgent(-2000, -10).assertReasons(NO_LOST_EFFECT, Reason.HARNESS_STALLED);
    }

    @Test
    void shouldExcuseAnAbandonedStepOnlyByTheLossOfAHostThatHadItsWorkflow() {
        var script = showIds(abandonUntil(50)).injectFault(CRASH, REMOTE, 10, 3000);
        script.assertReasons(NO_LOST_EFFECT, Reason.UNDETERMINED_LOSS);

        PlannedWorkflow workflow = script.history.plan.getWorkflowOfStep(script.step);
        script.history.addEvents(1, History.getAgent(REMOTE), new WorkflowNamed(workflow.index(), REMOTE, 0));
        script.assertReasons(NO_LOST_EFFECT);
        showIds(abandonUntil(50))
                .injectFault(CRASH, new Sender(workflow.host(), 1), 10, 3000)
                .assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldAcceptTheLossOfAnyHostInAnExperiment() {
        var first = scriptMissingSuccessor(PlannedWorkflow.Purpose.SCENARIO, Guarantee.AT_MOST_ONCE);
        var script = new StepScript(first.history, first.step + 1).abandonStep(2500);
        showIds(script).injectFault(CRASH, REMOTE, 10, 3000).assertReasons(NO_LOST_EFFECT);
    }

    /** The crashed host can have claimed the step by a key of the engine's own, which leaves no record. */
    @Test
    void limitLossOfAnyHostExcusesAStepThatASharedQueueAbandoned() {
        var script = showIds(abandonUntil(50)).injectFault(CRASH, REMOTE, 10, 3000);
        script.addEvent(History.SETUP_MS + 20, new PassingRun(script.history).createAttempt(1, History.C, "first"));

        assertThatThrownBy(() -> assertThat(script.listFindings(NO_LOST_EFFECT))
                        .as("the abandonment beside an unrelated crash")
                        .isNotEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the abandonment beside an unrelated crash");
    }

    /** Makes the executor of each control and race name its workflow first. */
    private static StepScript showIds(StepScript script) {
        script.history.plan.getWorkflows().stream()
                .filter(workflow -> workflow.purpose() != PlannedWorkflow.Purpose.LOAD)
                .forEach(workflow -> script.history.addEvents(
                        History.SETUP_MS,
                        workflow.group(),
                        new WorkflowNamed(workflow.index(), new Sender(workflow.host() ^ 1, 1), 0)));
        return script;
    }

    /** The previous step's effect arrives at time 0. */
    private static StepScript abandonUntil(long nextEffectMs) {
        var manifest = Runs.createManifest(Guarantee.AT_MOST_ONCE, Duration.ofSeconds(2));
        var script = History.create(manifest).scriptLoadStep(3).abandonStep(5000);
        var workflow = script.history.plan.getWorkflowOfStep(script.step);
        var next =
                new PassingRun(script.history).createAttempt(script.step + 1, new Sender(workflow.host(), 1), "first");
        script.history
                .removeEvents(Attempt.class, attempt -> attempt.step() == next.step())
                .addEvents(nextEffectMs, workflow.group(), next);
        return script;
    }

    @Test
    void shouldFailAControlStepThatWasDroppedForItsEqualPayload() {
        var history =
                History.create().removeEvents(Attempt.class, attempt -> attempt.step() == 1 || attempt.step() == 2);
        assertThat(history.judgeReasons()).isEqualTo(Map.of(DELIVERY_WORKS, LOST_EFFECT, NO_LOST_EFFECT, LOST_EFFECT));
        assertThat(history.judgeRun().getResult(DELIVERY_WORKS).findings())
                .extracting(Finding::step)
                .containsExactly(1, 2);
    }

    @Test
    void shouldNameTheStepAtWhichAnUnfinishedWorkflowStopped() {
        var script = scriptStep();
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        script.addEvent(10, new WorkflowTimedOut(workflow, "HTTP 404"))
                .history
                .removeEvents(WorkflowCompleted.class, event -> event.workflow() == workflow);

        assertThat(script.listFindings(NO_LOST_EFFECT)).singleElement().satisfies(finding -> {
            assertThat(finding.step()).isEqualTo(script.step);
            assertThat(finding.message()).contains("HTTP 404");
        });
        script.sendEffect(A, "first", 20).completeWorkflow(30).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldBlockOnAnAbandonedStepWhoseLossIsOnlyPossible() {
        scriptStep()
                .abandonStep(2500)
                .injectFault(PAUSE, REMOTE, 1000, 1100)
                .assertReasons(NO_LOST_EFFECT, Reason.UNDETERMINED_LOSS);
        scriptStep()
                .abandonStep(2500)
                .injectFault(PAUSE, REMOTE, 1000, 1040)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        scriptStep()
                .abandonStep(2500)
                .injectFault(PAUSE, REMOTE, 1000, 1400)
                .assertReasons(NO_LOST_EFFECT, Reason.UNDETERMINED_LOSS);
    }

    @Test
    void shouldNotBoundAnAbandonedStepByANextEffectThatArrivedEarlier() {
        abandonUntil(-20).injectFault(CRASH, REMOTE, 1000, 3000).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldAllowTheStepsAfterARefusedOneOnlyIfAllAreReportedAbandoned() {
        var script = scriptMissingSuccessor(PlannedWorkflow.Purpose.SCENARIO);
        script.addEvent(10, new AttemptRefused(script.step, A, "logical", "first", "first", Refusal.UNAVAILABLE));

        script.completeWorkflow(100, script.step, script.step + 1).assertReasons(NO_LOST_EFFECT);
        script.completeWorkflow(100, script.step).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.sendEffect(A, "first", 20)
                .completeWorkflow(100, script.step + 1)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @Test
    void shouldAllowTheStepsAfterOneWhoseRetriesWereAllUnacknowledged() {
        var script = scriptMissingSuccessor(PlannedWorkflow.Purpose.SCENARIO);
        script.completeWorkflow(5000, script.step, script.step + 1);

        script.sendEffect(A, "first", 10)
                .delayAck(A, AckOutcome.CONNECTION_CLOSED, 10, 1010)
                .assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.sendEffect(A, "first", 1100).assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
        script.delayAck(A, AckOutcome.WITHHELD, 1100, 3100).assertReasons(NO_LOST_EFFECT);
    }

    private static StepScript scriptMissingSuccessor(PlannedWorkflow.Purpose purpose) {
        return scriptMissingSuccessor(purpose, Guarantee.EFFECTIVELY_ONCE);
    }

    private static StepScript scriptMissingSuccessor(PlannedWorkflow.Purpose purpose, Guarantee guarantee) {
        History history = History.create(guarantee);
        PlannedWorkflow workflow = history.plan.getWorkflows().stream()
                .filter(each -> each.purpose() == purpose && each.group() == 0 && each.stepCount() > 1)
                .findFirst()
                .orElseThrow();
        var script = new StepScript(history, workflow.firstStep());
        history.removeEvents(Attempt.class, attempt -> attempt.step() == script.step + 1);
        return script;
    }

    @Test
    void shouldIgnoreAbandonedStepsOutsideThePlan() {
        var script = scriptStep().sendEffect(A, "first", 10);
        script.completeWorkflow(100, -1, script.history.plan.getStepCount() + 5).assertReasons(NO_LOST_EFFECT);
    }

    @Test
    void shouldNotBoundAnAbandonedBranchByTheEffectOfItsSibling() {
        var script = History.create(Guarantee.AT_MOST_ONCE)
                .scriptScenario(StagedWorkflows.Role.BRANCHES)
                .abandonStep(5000);
        script.history
                .removeEvents(Attempt.class, attempt -> attempt.step() == script.step + 1)
                .addEvents(20, 0, new PassingRun(script.history).createAttempt(script.step + 1, A, "first"));
        script.injectFault(CRASH, REMOTE, 1000, 3000).assertReasons(NO_LOST_EFFECT);
    }
}
