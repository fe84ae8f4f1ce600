package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;

import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ExperimentEvent.ActionRecorded;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.LinkEvent.ClaimRaced;
import dev.effectcert.evidence.event.LinkEvent.ClaimState;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Host A's message is held from 4 ms to 12 s. Host B runs the step at 2.5 s, and host A on the release. */
class HeldClaimTest {
    private static StepScript scriptHeldMessage(String shape, boolean fromHost, long completionMs) {
        List<Integer> requestCounts = List.of(1, 1, 0);
        return History.create(RepeatScripts.changeManifest(_ -> {}))
                .scriptLoadStep(3)
                .addEvent(-9000, new ClaimRaced(A, "claim", true, ClaimState.WON, ClaimState.LOST, requestCounts))
                .addEvent(-8000, new ClaimRaced(A, "claim", false, ClaimState.LOST, ClaimState.WON, requestCounts))
                .addEvent(12_008, new MessageHeld(A, shape, fromHost, false, 0, false, 12_004_000_000L))
                .sendEffect(B, "second", 2500)
                .completeWorkflow(completionMs)
                .holdAtGate(A, "first", 12_012, 12_013)
                .sendEffect(A, "first", 12_014);
    }

    @ParameterizedTest
    @CsvSource({"claim, true, UNJUSTIFIED_REPEAT", "claim, false, EXPLAINED_REPEAT", "read, true, EXPLAINED_REPEAT"})
    void shouldFailOnlyAClaimThatReachedTheStoreAfterTheCompletion(String shape, boolean fromHost, Reason expected) {
        scriptHeldMessage(shape, fromHost, 2600).assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"2600, UNJUSTIFIED_REPEAT", "13000, EXPLAINED_REPEAT"})
    void shouldFailAClaimThatReachedTheStoreOnceADependentStepHadBegun(long dependentMs, Reason expected) {
        scriptHeldMessage("claim", true, 20_000).sendNeighbor(1, B, dependentMs).assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, UNJUSTIFIED_REPEAT", "1, EXPLAINED_REPEAT"})
    void shouldNotDateAClaimByTheHeldClaimOfASibling(int holdingIndex, Reason expected) {
        StepScript script = scriptHeldMessage("claim", true, 2600);
        Experiment delay = CellScript.createExperiment(ActionKind.DELAY_MESSAGE);

        script.addEvent(-20, new BatchStarted(List.of(delay, delay)))
                .addEvent(
                        -10, new WorkflowDeclared(script.history.plan.getWorkflowOfStep(script.step), "own", List.of()))
                .addEvent(
                        12_009,
                        ActionRecorded.create(
                                holdingIndex, new MessageHeld(A, "claim", true, false, 0, false, 12_004_000_000L)))
                .assertRepeat(expected);
    }

    @Test
    void shouldDoubtAHostThatCanHaveClaimedByAnotherRequestAndThenStalled() {
        scriptHeldMessage("claim", true, 2600).stallHost(A, 10, 12_010).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotFailAHostThatCanHaveRecoveredTheStepByAnotherRequest() {
        scriptHeldMessage("claim", true, 2600)
                .injectFault(Fault.Kind.CRASH, History.C, 1, 3000)
                .assertRepeat(Reason.UNDETERMINED_REPEAT);
        StepScript script = scriptHeldMessage("claim", true, 2600);
        script.addEvent(1, new GateEntered(script.step, History.C, "unsent")).assertRepeat(Reason.UNDETERMINED_REPEAT);
    }

    @Test
    void shouldFailALateClaimWhoseHoldPrecededEveryOtherFault() {
        scriptHeldMessage("claim", true, 2600)
                .injectFault(Fault.Kind.CRASH, History.C, 100, 3000)
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }
}
