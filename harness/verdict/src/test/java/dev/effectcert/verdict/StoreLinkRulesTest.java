package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.CRASH;
import static dev.effectcert.plan.Fault.Kind.LOST_REPLY;
import static dev.effectcert.plan.Partition.Target.SERVICES;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.C;
import static dev.effectcert.verdict.History.REMOTE;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.REPEAT_DURING_LAB_NOISE;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptScenario;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.RepeatScripts.scriptWithoutTakeover;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.ConnectionReopened;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broken link to the store, a crash of it, and a request that it left unanswered. */
class StoreLinkRulesTest {
    @Test
    void shouldExplainOneRepeatByAConfirmedLostReply() {
        var script = scriptRepeat(50).injectFault(LOST_REPLY, A, 20, 3000);
        script.assertRepeat(AVOIDABLE_REPEAT);
        script.sendEffect(A, "third", 30).assertRepeat(UNJUSTIFIED_REPEAT);
        scriptRepeat(50).injectFault(LOST_REPLY, A, 20, 3000).unconfirmFaults().assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatOnAnyAgentByAServiceExit() {
        scriptStep()
                .sendEffect(REMOTE, "first", 100)
                .addEvent(200, new ServiceExited("store", 1))
                .sendEffect(REMOTE, "second", 300)
                .assertRepeat(AVOIDABLE_REPEAT);
    }

    @Test
    void shouldEndAServiceOutageWhenThatServiceIsReadyAgain() {
        var script = scriptRepeat(50)
                .addEvent(-9000, new ServiceReady("store"))
                .addEvent(-5000, new ServiceExited("store", 1))
                .addEvent(-4000, new ServiceReady("cache"));
        script.assertRepeat(AVOIDABLE_REPEAT);
        script.addEvent(-3000, new ServiceReady("store")).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailTwoSuccessorsOfAnOwnerThatCrashedWithTheServices() {
        var script = scriptRepeat(2105).injectFault(CRASH, A, 20, 9000).crashServices(20, 500);
        script.assertRepeat(EXPLAINED_REPEAT);
        script.sendEffect(C, "third", 2106).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldExplainARepeatOfEachExecutionThatSentDuringAnOutage() {
        scriptStep()
                .crashServices(20, 900)
                .sendEffect(A, "first", 10)
                .sendEffect(A, "second", 300)
                .sendEffect(A, "third", 600)
                .assertRepeat(AVOIDABLE_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void shouldNotRuleOutARerunInAnOutageWhoseAttemptWasReadLate(int rerunHost) {
        var rerunner = new Sender(rerunHost, 1);
        scriptRepeat(9000)
                .crashServices(20, 8900)
                .addEvent(600, new HostExited(rerunner, 137, false))
                .addEvent(4700, new AgentStalled(4_600_000_000L))
                .sendEffect(rerunner, "third", 4700)
                .assertRepeat(REPEAT_DURING_LAB_NOISE);
    }

    @Test
    void shouldExplainARerunAfterACommitThatTimedOutWithoutTakeover() {
        scriptWithoutTakeover()
                .sendEffect(A, "first", 10)
                .partitionHost(A, SERVICES, 11, 1511)
                .sendEffect(A, "second", 1600)
                .assertRepeat(AVOIDABLE_REPEAT);
        scriptWithoutTakeover()
                .sendEffect(A, "first", 10)
                .partitionHost(A, SERVICES, 11, 400)
                .sendEffect(A, "second", 1600)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    /** No record says which request is the completion write. The lost reply that precedes this execution excuses nothing. */
    @Test
    void limitBriefHoldOfAnyRequestAfterTheEffectLeavesDoubt() {
        StepScript script = scriptStep()
                .resetConnection(A, RequestState.PENDING, 19)
                .addEvent(22, new ConnectionReopened(A, StepScript.STORE))
                .holdAtGate(A, "first", 26, 26)
                .sendEffect(A, "first", 27)
                .holdAtGate(A, "second", 130, 130)
                .sendEffect(A, "second", 131);
        script.assertRepeat(UNJUSTIFIED_REPEAT);

        script.holdRequest(A, 0, false, 37, 130).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"11, UNDETERMINED_REPEAT", "600, UNJUSTIFIED_REPEAT"})
    void shouldSuspectATimeoutOnlyOfAWaitThatTouchedTheCompletionWrite(long startMs, Reason expected) {
        scriptWithoutTakeover()
                .sendEffect(A, "first", 10)
                .delayService(A, "commit", startMs, 1511, 600)
                .sendEffect(A, "second", 1600)
                .assertRepeat(expected);
    }

    @Test
    void shouldBlockIfOnlyAPeersCrashCanHaveBrokenALink() {
        History.create(Guarantee.EFFECTIVELY_ONCE)
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, C, 20, 3000)
                .sendEffect(B, "second", 50)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true, AVOIDABLE_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldProveALossByAPeersExitOnlyIfTheOwnerUsedThatPeer(boolean isRefused, Reason expected) {
        scriptPeerExit(isRefused).assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, AVOIDABLE_REPEAT", "1, UNDETERMINED_REPEAT"})
    void shouldProveALossByARefusalOnlyIfThePeerKnewTheWorkflow(int workflowOffset, Reason expected) {
        StepScript script = scriptPeerExit(false);
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index() + workflowOffset;
        refuseRequest(script, C, 100)
                .addEvent(5, new WorkflowNamed(workflow, C, 0))
                .assertRepeat(expected);
    }

    @Test
    void shouldNotTakeAPartitionForASlowStore() {
        // Host A is cut off from before the step was claimable until after both executions.
        var script = RepeatScripts.scriptStep()
                .profileRequests(List.of("poll"), List.of())
                .partitionHost(A, SERVICES, -2500, 1000)
                .sendNeighbor(-1, B, 0)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 15);
        Reason withoutWait = script.getRepeat().reason();

        assertThat(withoutWait.getStatus()).isNotEqualTo(Status.MET);
        script.delayService(A, "poll", -2400, 1001, 3401).assertRepeat(withoutWait);
    }

    @Test
    void shouldNotProveALossByAPeersExitAndTheRefusalOfAnotherPeer() {
        StepScript script = scriptPeerExit(false);
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        refuseRequest(script, B, 100)
                .addEvent(5, new WorkflowNamed(workflow, C, 0))
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    private static StepScript refuseRequest(StepScript script, Sender peer, long timeMs) {
        return script.addEvent(
                timeMs,
                new ConnectionEnded(
                        A, NodeId.ofHost(peer.host()), false, Initiator.TARGET, RequestState.PENDING, "", 0));
    }

    private static StepScript scriptPeerExit(boolean isRefused) {
        ObjectNode manifest = Json.MAPPER.valueToTree(
                Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT, Capability.PEER_LINKS));
        manifest.putArray("services");
        StepScript script = History.create(Json.decode(Json.encode(manifest), Manifest.class))
                .scriptLoadStep()
                .sendEffect(A, "first", 10)
                .injectFault(CRASH, C, 20, 3000)
                .sendEffect(B, "second", 200);
        if (isRefused) {
            int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
            refuseRequest(script, C, 900)
                    .addEvent(5, new WorkflowNamed(workflow, C, 0))
                    .sendEffect(A, "first", 1000);
        }
        return script;
    }

    @ParameterizedTest
    @CsvSource({"90, AVOIDABLE_REPEAT", "400, UNDETERMINED_REPEAT", "1500, UNDETERMINED_REPEAT"})
    void shouldNotProveByAResetTheLossOfAnExecutionThatBeganAfterIt(long startMs, Reason expected) {
        scriptScenario()
                .addEvent(100, new ConnectionsReset(A, 1, 0))
                .holdAtGate(A, "first", startMs, startMs)
                .sendEffect(A, "first", startMs + 5)
                .holdAtGate(A, "second", startMs + 20, startMs + 20)
                .sendEffect(A, "second", startMs + 25)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"610, true, UNDETERMINED_REPEAT", "610, false, UNJUSTIFIED_REPEAT", "1020, true, UNJUSTIFIED_REPEAT"})
    void shouldAllowACompletionWriteToFollowAnUnrecordedAckAndStall(long writeMs, boolean hasSlowAck, Reason expected) {
        StepScript script = RepeatScripts.scriptWithoutTakeover();
        if (hasSlowAck) {
            script.sendNeighbor(-2, A, -100)
                    .addEvent(600, new AckAnomaly(script.step - 2, A, null, AckOutcome.LATE, 700_000_000));
        }
        script.sendEffect(A, "first", 10)
                .delayService(A, "commit", writeMs, writeMs + 400, 400)
                .sendEffect(A, "second", writeMs + 410)
                .assertRepeat(expected);
    }
}
