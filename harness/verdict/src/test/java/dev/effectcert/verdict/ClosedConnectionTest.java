package dev.effectcert.verdict;

import static dev.effectcert.evidence.event.LinkEvent.Initiator.TARGET;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.IDLE;
import static dev.effectcert.evidence.event.LinkEvent.RequestState.PENDING;
import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.changeManifest;
import static dev.effectcert.verdict.RepeatScripts.rerunAtGate;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;

import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.topology.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under a lease: connections that no fault ended, stale pools, and resets before the gate. */
class ClosedConnectionTest {
    @ParameterizedTest
    @CsvSource({"PENDING, UNDETERMINED_REPEAT", "UNKNOWN, UNDETERMINED_REPEAT", "IDLE, UNJUSTIFIED_REPEAT"})
    void shouldOnlyDoubtARequestThatFailedUnderNoFault(RequestState state, Reason expected) {
        scriptRepeat(2100).endConnection(A, TARGET, state, 20).assertRepeat(expected);
    }

    @Test
    void shouldNotLetAStallTurnACloseIntoAProof() {
        scriptRepeat(2100)
                .stallHost(A, -1600, -1000)
                .endConnection(A, TARGET, PENDING, 20)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldDoubtOneRepeatForEachFailedRequestOfItsOwner() {
        StepScript script = scriptRepeat(2100).sendEffect(A, "third", 25).endConnection(A, TARGET, PENDING, 20);
        script.endConnection(C, TARGET, PENDING, 30).assertRepeat(UNJUSTIFIED_REPEAT);
        script.endConnection(A, TARGET, PENDING, 30).assertRepeat(UNDETERMINED_REPEAT);
    }

    /** The service is down from -5000 to -4000 ms. */
    @ParameterizedTest
    @CsvSource({
        "IDLE, -4990, UNDETERMINED_REPEAT",
        "UNKNOWN, -4990, UNDETERMINED_REPEAT",
        "PENDING, -4990, UNJUSTIFIED_REPEAT",
        "IDLE, -2000, UNJUSTIFIED_REPEAT"
    })
    void shouldDoubtAnUnseenWriteOnlyAfterAFaultClosedAnIdleConnection(
            RequestState state, long closeMs, Reason expected) {
        scriptRepeat(2100)
                .crashServices(-5000, -4000)
                .endConnection(A, TARGET, state, closeMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldDoubtAnUnseenWriteAfterAnIdleTimeoutInAPause() {
        scriptRepeat(2100)
                .injectFault(PAUSE, A, -9000, -5000)
                .endConnection(A, TARGET, IDLE, -6000)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2, UNDETERMINED_REPEAT", "3, UNJUSTIFIED_REPEAT"})
    void shouldDoubtAnUnseenWriteOnlyToThePeerThatExited(int targetHost, Reason expected) {
        scriptRepeat(2100)
                .addEvent(-5000, new HostExited(new Sender(2, 1), 137, true))
                .addEvent(-4000, new HostReady(new Sender(2, 2)))
                .addEvent(-5000, new ConnectionEnded(A, NodeId.ofHost(targetHost), false, TARGET, IDLE, "", 1))
                .assertRepeat(expected);
    }

    @Test
    void shouldNotDoubtAnExecutionForTheStalePoolOfAnotherProcessOrOfAClaimLink() {
        scriptRepeat(2100)
                .resetConnection(C, IDLE, -5000)
                .addEvent(-5000, new ConnectionEnded(A, StepScript.STORE, true, Initiator.HARNESS, IDLE, "", 1))
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    /** A lease for the whole host can have expired by the time of the claim. */
    @ParameterizedTest
    @CsvSource({"100", "2100"})
    void shouldDoubtATakeoverFromAProcessWhoseRenewalsCanHaveFailedUnseen(long takeoverMs) {
        rerunAtGate(scriptStep(), B, takeoverMs, 3000)
                .resetConnection(A, IDLE, -2200)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldFailAProcessWithAStalePoolThatRestartsItsRunningStep() {
        rerunAtGate(scriptStep(), A, 600, 3000).resetConnection(A, IDLE, -5000).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailAProcessWithAStalePoolThatRunsAStepWhichAnotherBeganInItsPause() {
        scriptStep()
                .injectFault(PAUSE, A, -5000, 15)
                .endConnection(A, TARGET, IDLE, -3000)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendEffect(A, "second", 40)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailAProcessWithAStalePoolThatRepeatsAStepOfACompleteWorkflow() {
        rerunAtGate(scriptStep(), A, 2000, 10)
                .completeWorkflow(100)
                .resetConnection(A, IDLE, -5000)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    /** A write between the claim and the body fails. The host queues the step again, and also runs it. */
    @ParameterizedTest
    @CsvSource({"3, 200, UNJUSTIFIED_REPEAT", "7, 200, UNDETERMINED_REPEAT", "3, 2100, UNDETERMINED_REPEAT"})
    void shouldFailAnEarlySuccessorOfAnExecutionThatBeganOnceItsHostHadReconnected(
            long reopeningMs, long successorMs, Reason expected) {
        rerunAtGate(scriptStep(), B, successorMs, 6)
                .resetConnection(A, PENDING, 2)
                .addEvent(reopeningMs, new ConnectionReopened(A, StepScript.STORE))
                .assertRepeat(expected);
    }

    /** The owner enters its gate at 5 ms, and its completion write can fail on a connection that was reset at 2 ms. */
    @ParameterizedTest
    @CsvSource({
        "5, 30, 6, 2100, AVOIDABLE_REPEAT",
        "1, 30, 6, 2100, UNDETERMINED_REPEAT",
        "5, 3, 6, 2100, UNDETERMINED_REPEAT",
        "5, 30, 6, 200, UNDETERMINED_REPEAT",
        "5, 30, 2500, 2100, UNDETERMINED_REPEAT"
    })
    void shouldExplainOnlyALaterTakeoverFromAnOwnerThatHadNoConnectionAtItsGate(
            int resetCount, long reopeningMs, long openingMs, long successorMs, Reason expected) {
        rerunAtGate(scriptStep(), B, successorMs, openingMs)
                .addEvent(2, new ConnectionsReset(A, resetCount, 0))
                .endConnection(A, Initiator.HARNESS, PENDING, 2)
                .endConnection(A, Initiator.HARNESS, IDLE, 2)
                .addEvent(reopeningMs, new ConnectionReopened(A, StepScript.STORE))
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainARepeatByARequestThatWasDroppedAfterTheGate() {
        rerunAtGate(scriptStep(), B, 200, 6)
                .resetConnection(A, PENDING, 10)
                .addEvent(11, new ConnectionReopened(A, StepScript.STORE))
                .assertRepeat(AVOIDABLE_REPEAT);
    }

    @Test
    void shouldLetADisplacedOwnerReconnectBeforeItsGate() {
        History.create(changeManifest(fields -> fields.put("claimsAhead", false)))
                .scriptLoadStep()
                .holdRequest(A, 0, false, 4, 3000)
                .resetConnection(A, PENDING, 3001)
                .sendEffect(B, "second", 2100)
                .addEvent(5400, new ConnectionReopened(A, StepScript.STORE))
                .holdAtGate(A, "first", 5500, 5501)
                .sendEffect(A, "first", 5502)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    /** Host C's exit is recorded at 1 s. */
    @ParameterizedTest
    @CsvSource({"600, UNDETERMINED_REPEAT", "980, AVOIDABLE_REPEAT"})
    void shouldProveALossByAPeersExitOnlyWithARequestThatFailedInItsDowntime(long closeMs, Reason expected) {
        StepScript script = rerunAtGate(
                History.create(changeManifest(
                                fields -> fields.putArray("capabilities").add("peer-links")))
                        .scriptLoadStep(),
                B,
                1100,
                3000);
        script.addEvent(
                        2,
                        new WorkflowNamed(
                                script.history
                                        .plan
                                        .getWorkflowOfStep(script.step)
                                        .index(),
                                C,
                                0))
                .addEvent(closeMs, new ConnectionEnded(A, NodeId.ofHost(C.host()), false, TARGET, PENDING, "", 1))
                .addEvent(1000, new HostExited(C, 137, false))
                .assertRepeat(expected);
    }
}
