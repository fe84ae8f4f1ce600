package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.LinkEvent.Initiator.TARGET;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.IDLE;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.PENDING;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;

import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.topology.NodeId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A close or an exit can precede its record, but not the fault that caused it. Each workflow is complete at 100 ms, and the
 * close or the exit is recorded at 120 ms, which is within the record delay of 50 ms.
 */
class FaultAfterCompletionTest {
    @ParameterizedTest
    @CsvSource({"105, UNJUSTIFIED_REPEAT", "95, UNDETERMINED_REPEAT"})
    void shouldDateAStalePoolFromTheCrashOfTheServices(long crashMs, Reason expected) {
        scriptRepeat(3000)
                .completeWorkflow(100)
                .crashServices(crashMs, 1000)
                .endConnection(A, TARGET, IDLE, 120)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"105, UNJUSTIFIED_REPEAT", "95, UNDETERMINED_REPEAT"})
    void shouldDateAStalePoolFromTheReset(long resetMs, Reason expected) {
        scriptRepeat(3000)
                .completeWorkflow(100)
                .resetConnection(A, IDLE, resetMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"105, true, UNJUSTIFIED_REPEAT", "95, true, EXPLAINED_REPEAT", "105, false, EXPLAINED_REPEAT"})
    void shouldDateARequestedExitFromItsStop(long stopMs, boolean isRequested, Reason expected) {
        scriptRepeat(300)
                .completeWorkflow(100)
                .injectFault(Fault.Kind.STOP, A, stopMs, 1000)
                .addEvent(120, new HostExited(A, 0, isRequested))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, UNJUSTIFIED_REPEAT", "false, EXPLAINED_REPEAT"})
    void shouldDateARestartFromTheEndOfThePreviousExperiment(boolean isRequested, Reason expected) {
        scriptRepeat(300)
                .completeWorkflow(100)
                .addEvent(105, new ExperimentEnded())
                .addEvent(120, new HostExited(A, 137, isRequested))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"105, UNJUSTIFIED_REPEAT", "95, AVOIDABLE_REPEAT"})
    void shouldDateAFailedRequestFromTheCrashOfThePeer(long crashMs, Reason expected) {
        StepScript script = History.create(
                        changeManifest(fields -> fields.putArray("capabilities").add("peer-links")))
                .scriptLoadStep();
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();

        script.addEvent(2, new WorkflowNamed(workflow, C, 0))
                .sendEffect(A, "first", 10)
                .completeWorkflow(100)
                .injectFault(Fault.Kind.CRASH, C, crashMs, 1000)
                .addEvent(120, new ConnectionEnded(A, NodeId.ofHost(C.host()), false, TARGET, PENDING, "", 1))
                .sendEffect(B, "second", 300)
                .assertRepeat(expected);
    }
}
