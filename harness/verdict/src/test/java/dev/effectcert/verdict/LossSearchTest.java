package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.plan.Partition.Target.WITNESS;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How losses are matched to repeats: each once, in order, and only until the step is settled. */
class LossSearchTest {
    @Test
    void shouldNeedALossOfEachExecutionButTheLast() {
        var script = scriptRepeat(2100).injectFault(CRASH, A, 20, 9000).sendEffect(C, "third", 4200);
        script.assertRepeat(UNJUSTIFIED_REPEAT);
        script.injectFault(CRASH, B, 2110, 9000).assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"500, AVOIDABLE_REPEAT", "2100, UNDETERMINED_REPEAT"})
    void shouldNotProveALossOfAnExecutorThatThenStayedIdle(long lateMs, Reason expected) {
        scriptStep()
                .crashServices(1, 5)
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 9000)
                .sendEffect(B, "second", 2090)
                .sendEffect(C, "third", lateMs)
                .assertRepeat(expected);
    }

    /** An owner that waited to read its step leaves the same records as a new claim after the completion. */
    @ParameterizedTest
    @CsvSource({"2900", "3100"})
    void shouldNotExplainAnOwnerThatShowsOnlyAfterALaterOutage(long crashMs) {
        scriptStep()
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .crashServices(crashMs, 9000)
                .sendEffect(A, "first", 9100)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotExplainManyRerunsOfAHostByOneLongPause() {
        var script = scriptStep()
                .sendEffect(A, "first", 10)
                .injectFault(PAUSE, A, 20, 9000)
                .sendEffect(A, "second", 9010);
        script.assertRepeat(EXPLAINED_REPEAT);
        script.sendEffect(A, "third", 9020).sendEffect(A, "fourth", 9030).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldNotCountALossAfterTheWorkflowWasReportedComplete() {
        scriptRepeat(9000).crashServices(5000, 6000).assertRepeat(AVOIDABLE_REPEAT);
        scriptRepeat(9000).crashServices(5000, 6000).completeWorkflow(100).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1969, 20, EXPLAINED_REPEAT", "1971, 20, UNJUSTIFIED_REPEAT", "1971, 2000, EXPLAINED_REPEAT"})
    void shouldSettleAStepWhoseExecutorStayedHealthyAndWhoseDependentBegan(
            long crashMs, long dependentMs, Reason expected) {
        scriptScenario()
                .sendEffect(A, "first", 10)
                .sendNeighbor(1, A, dependentMs)
                .injectFault(CRASH, A, crashMs, 9000)
                .sendEffect(B, "second", 4000)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"3500, EXPLAINED_REPEAT", "3501, UNDETERMINED_REPEAT", "13001, UNJUSTIFIED_REPEAT"})
    void shouldNotExplainByAnEarlierCrashARepeatLongAfterCompletion(long repeatMs, Reason expected) {
        scriptRepeat(repeatMs)
                .injectFault(CRASH, A, 20, 2000)
                .completeWorkflow(3000)
                .assertRepeat(expected);
    }

    @Test
    void shouldFailAClaimThatBeganAfterCompletion() {
        Supplier<StepScript> lateRepeat = () -> scriptScenario()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 2000)
                .completeWorkflow(5000)
                .sendEffect(B, "second", 5200)
                .sendNeighbor(1, B, 5210);
        lateRepeat.get().claimStep(B, true, 5010, 5100).assertRepeat(UNJUSTIFIED_REPEAT);
        lateRepeat.get().claimStep(B, false, 5010, 5100).assertRepeat(EXPLAINED_REPEAT);
        lateRepeat.get().claimStep(C, true, 5010, 5100).assertRepeat(EXPLAINED_REPEAT);
        lateRepeat.get().claimStep(B, true, 5300, 5400).assertRepeat(EXPLAINED_REPEAT);
        var parked = lateRepeat.get().claimStep(B, true, 4900, 5100);
        parked.addEvent(5005, new BarrierReleased(parked.step, 0, List.of(2), false))
                .assertRepeat(EXPLAINED_REPEAT);
        parked.addEvent(5010, new BarrierReleased(parked.step, 0, List.of(1), false))
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldNotBoundAClaimByADependencyThatWasDeliveredLater() {
        scriptStep()
                .sendEffect(A, "first", -2500)
                .injectFault(CRASH, A, -2400, -100)
                .addEvent(-2390, new HostExited(A, 137, true))
                .sendEffect(B, "second", 10)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    private static StepScript restartOwner(StepScript script) {
        return script.injectFault(CRASH, A, 20, 3000)
                .addEvent(25, new HostExited(A, 137, true))
                .addEvent(2800, new HostStarting(RESTARTED_A))
                .sendEffect(B, "second", 2100)
                .sendEffect(RESTARTED_A, "first", 3010);
    }

    @Test
    void shouldAttributeADeliveryToTheIncarnationThatCanHaveSavedIt() {
        restartOwner(scriptStep()).assertRepeat(UNDETERMINED_REPEAT);
        restartOwner(scriptStep()).showOutbox().assertRepeat(EXPLAINED_REPEAT);
        restartOwner(scriptScenario())
                .holdAtGate(RESTARTED_A, "first", 3005, 3005)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldBlockIfTheSavedDeliveryCanHavePrecededItsDependency() {
        var script = restartOwner(scriptStep()).sendNeighbor(-1, B, 2090);
        script.assertRepeat(UNJUSTIFIED_REPEAT);
        script.showOutbox().assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldLookForTheExecutorOnAnyHostOnlyIfTheEngineRelaysDeliveries() {
        var script = scriptRepeat(2100).injectFault(CRASH, C, 20, 9000);
        script.assertRepeat(UNJUSTIFIED_REPEAT);

        var relayed = script.history.scriptScenario(StagedWorkflows.Role.SLOW_STEP);
        relayed.holdAtGate(A, "first", -9000, -8000).sendEffect(B, "first", -7000);
        script.assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"200, AVOIDABLE_REPEAT", "201, UNDETERMINED_REPEAT", "3000, UNDETERMINED_REPEAT"})
    void shouldMatchALongChainOfLossesUpToTheLimit(int executionCount, Reason expected) {
        var script = scriptStep();
        for (long timeMs = 1; timeMs <= executionCount; timeMs++) {
            script.sendEffect(A, "execution" + timeMs, timeMs)
                    .delayAck(A, AckOutcome.CONNECTION_CLOSED, timeMs, timeMs);
        }
        script.assertRepeat(expected);
    }

    @Test
    void shouldBlockIfTheSearchIsCutShort() {
        // Any of the executions can have timed out, but the partition is too short for all of them.
        var script = scriptStep().partitionHost(A, WITNESS, 5, 12_000);
        for (int index = 0; index < 20; index++) {
            script.sendEffect(A, "execution" + index, 12_000 + index);
        }
        script.assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"20, EXPLAINED_REPEAT", "2101, UNJUSTIFIED_REPEAT"})
    void shouldFindTheExecutorOfARelayedDeliveryAmongHundredsOfIncarnations(long crashMs, Reason expected) {
        int lastIncarnation = 40;
        var script = scriptStep();
        // The earlier incarnations exit before the workflow is submitted, so none of them can have run the step.
        var workflow = script.history.plan.getWorkflowOfStep(script.step);
        script.history.removeEvents(WorkflowSubmitted.class, event -> event.workflow() == workflow.index());
        script.addEvent(-10, new WorkflowSubmitted(workflow.index(), workflow.host()));
        for (int incarnation = 2; incarnation <= lastIncarnation; incarnation++) {
            for (int host = 0; host < 8; host++) {
                var sender = new Sender(host, incarnation);
                script.history.addEvents(
                        -90_000 + incarnation,
                        History.getAgent(sender),
                        new HostExited(new Sender(host, incarnation - 1), 1, false),
                        new HostStarting(sender),
                        new HostReady(sender));
            }
        }
        var first = new Sender(A.host(), lastIncarnation);
        var second = new Sender(B.host(), lastIncarnation);
        script.history
                .scriptScenario(StagedWorkflows.Role.SLOW_STEP)
                .holdAtGate(first, "first", -9000, -8000)
                .sendEffect(second, "first", -7000);
        script.sendEffect(first, "first", 10)
                .sendEffect(second, "second", 2100)
                .injectFault(CRASH, new Sender(C.host(), lastIncarnation), crashMs, 3000)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"8100, EXPLAINED_REPEAT", "1900, UNJUSTIFIED_REPEAT"})
    void shouldProveALaterExpiryIfAnEarlierOneLeftTheExecutorIdle(long successorMs, Reason expected) {
        scriptStep()
                .injectFault(PAUSE, A, 1500, 3600)
                .injectFault(PAUSE, A, 6000, 9000)
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", 9010)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"2100, UNDETERMINED_REPEAT", "1100, UNDETERMINED_REPEAT", "900, UNJUSTIFIED_REPEAT"})
    void shouldNotRuleOutTheExpiryOfASuccessorThatTookOverAtOnce(long thirdMs, Reason expected) {
        scriptScenario()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, A, 20, 9000)
                .claimStep(B, true, 30, 35)
                .injectFault(PAUSE, B, 40, 9000)
                .claimStep(C, true, thirdMs - 10, thirdMs - 5)
                .sendEffect(C, "third", thirdMs)
                .sendEffect(B, "second", 9010)
                .assertRepeat(expected);
    }

    /** A cell shows that a restarted host resends after {@code cellDelayMs}. The horizon is 3 s, and the recovery deadline 10 s. */
    @ParameterizedTest
    @CsvSource({"2900, 15500, EXPLAINED_REPEAT", "100, 15500, UNDETERMINED_REPEAT", "33000, 36000, UNDETERMINED_REPEAT"
    })
    void shouldAllowAnOutboxTheDelayThatACellShows(long cellDelayMs, long resendMs, Reason expected) {
        StepScript script = scriptStep()
                .sendNeighbor(-1, A, 0)
                .injectFault(CRASH, A, 20, 3000)
                .addEvent(25, new HostExited(A, 137, true))
                .addEvent(2800, new HostStarting(RESTARTED_A))
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(RESTARTED_A, "first", resendMs);
        PassingRun run = new PassingRun(script.history);

        script.addEvent(0, new InCell(0, run.createAttempt(0, A, "saved")))
                .addEvent(1000, new InCell(0, new HostReady(RESTARTED_A)))
                .addEvent(1000 + cellDelayMs, new InCell(0, run.createAttempt(0, RESTARTED_A, "saved")));

        assertThat(script.getRepeat().reason()).isEqualTo(expected);
    }
}
