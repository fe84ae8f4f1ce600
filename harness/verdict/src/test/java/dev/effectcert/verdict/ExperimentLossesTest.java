package dev.effectcert.verdict;

import static dev.effectcert.plan.Fault.Kind.PAUSE;
import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.Reason.AVOIDABLE_REPEAT;
import static dev.effectcert.verdict.Reason.EXPLAINED_REPEAT;
import static dev.effectcert.verdict.Reason.LOST_EFFECT;
import static dev.effectcert.verdict.Reason.UNDETERMINED_REPEAT;
import static dev.effectcert.verdict.Reason.UNJUSTIFIED_REPEAT;
import static dev.effectcert.verdict.RepeatScripts.scriptRepeat;
import static dev.effectcert.verdict.RepeatScripts.scriptStep;
import static dev.effectcert.verdict.Requirement.NO_LOST_EFFECT;
import static dev.effectcert.verdict.Requirement.SINGLE_EFFECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.DeliveryEvent.Refusal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosedByHost;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.IdleConnectionLost;
import dev.effectcert.evidence.event.HostEvent.LostConnectionDiscarded;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceStarting;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Held messages, reset and closed connections, and refused attempts. */
class ExperimentLossesTest {
    private static StepScript scriptStepOfConnection() {
        Manifest lease = Runs.createManifest(Guarantee.EFFECTIVELY_ONCE, Runs.TAKEOVER_TIMEOUT);
        ObjectNode fields = Json.MAPPER.valueToTree(lease);
        return History.create(Json.MAPPER.convertValue(fields.put("ownership", "connection"), Manifest.class))
                .scriptLoadStep();
    }

    private static StepScript scriptConnectionOwnership() {
        return scriptStepOfConnection().sendEffect(A, "first", 10).sendEffect(B, "second", 2100);
    }

    private static StepScript rerunAtGate(StepScript script, Sender successor, long rerunMs, long openingMs) {
        return script.holdAtGate(A, "first", 5, openingMs)
                .sendEffect(A, "first", openingMs + 1)
                .holdAtGate(successor, "second", rerunMs, 3000)
                .sendEffect(successor, "second", 3010);
    }

    private static StepScript refuseAttempt(StepScript script, String execution, long timeMs) {
        String id = execution + script.step;
        return script.addEvent(
                timeMs, new AttemptRefused(script.step, A, "step" + script.step, id, id, Refusal.UNAVAILABLE));
    }

    @ParameterizedTest
    @CsvSource({"2100, EXPLAINED_REPEAT", "1500, UNDETERMINED_REPEAT", "500, UNJUSTIFIED_REPEAT"})
    void shouldExplainATakeoverWhileAMessageIsHeldOnlyAfterALease(long takeoverMs, Reason expected) {
        scriptStep()
                .holdRequest(A, 0, false, 5, takeoverMs + 1)
                .sendEffect(B, "second", takeoverMs)
                .sendEffect(A, "first", takeoverMs + 10)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, UNJUSTIFIED_REPEAT", "1, EXPLAINED_REPEAT"})
    void shouldExplainALaterStepOnlyByAHoldThatBlockedOtherMessages(int blockedMessageCount, Reason expected) {
        scriptStep()
                .profileRequests(List.of("held"), List.of())
                .holdRequest(A, blockedMessageCount, false, -2500, 20)
                .sendNeighbor(-1, B, 0)
                .sendEffect(A, "first", 10)
                .sendEffect(B, "second", 15)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"3010, UNJUSTIFIED_REPEAT", "490, EXPLAINED_REPEAT"})
    void shouldFailRivalsThatLearnedOfTheWorkflowOnlyFromTheirReleasedPolls(long namedMs, Reason expected) {
        var script = scriptStep().sendEffect(A, "first", 3050).sendEffect(B, "second", 3100);
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index();
        for (Sender rival : List.of(A, B)) {
            script.addEvent(3000, new MessageHeld(rival, "poll", true, true, 0, false, 2_500_000_000L))
                    .delayService(rival, "poll", 500, 3001, 2501)
                    .addEvent(namedMs, new WorkflowNamed(workflow, rival, 0));
        }
        script.assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"-2500, UNJUSTIFIED_REPEAT", "-1950, EXPLAINED_REPEAT"})
    void shouldCarryAHoldIntoTheNextStepOnlyUnderAnUnexpiredWorkflowLease(long holdMs, Reason expected) {
        scriptRepeat(30)
                .sendNeighbor(-1, A, 0)
                .holdRequest(A, 0, false, holdMs, 20)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2101, 2100, EXPLAINED_REPEAT",
        "900, 2100, UNDETERMINED_REPEAT",
        "400, 2100, UNJUSTIFIED_REPEAT",
        "3000, 700, UNJUSTIFIED_REPEAT"
    })
    void shouldCountAnotherStepsHeldMessageFromTheStartOfTheExecution(
            long releaseMs, long successorMs, Reason expected) {
        rerunAtGate(scriptStep(), B, successorMs, 3000)
                .holdRequest(A, 0, false, -4000, releaseMs)
                .sendNeighbor(-1, B, 0)
                .assertRepeat(expected);
    }

    @Test
    void shouldFailAResumedHostThatStartsAStepWhichAnotherBeganInItsPause() {
        scriptStep()
                .injectFault(PAUSE, A, -5000, 15)
                .stallHost(A, -5000, 16)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendEffect(A, "second", 40)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldFailADisplacedOwnerThatRunsTheNextStepBesideItsOwner() {
        scriptStep()
                .holdRequest(A, 0, false, -2500, 20)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendEffect(A, "second", 30)
                .assertRepeat(UNJUSTIFIED_REPEAT);
        scriptStep()
                .holdRequest(A, 5, false, -2500, 20)
                .sendNeighbor(-1, B, 0)
                .sendEffect(B, "first", 10)
                .sendNeighbor(-1, A, 25)
                .sendEffect(A, "second", 30)
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"true, AVOIDABLE_REPEAT", "false, UNDETERMINED_REPEAT"})
    void shouldExplainARerunInAShortHoldOnlyIfItsConnectionClosed(boolean connectionClosed, Reason expected) {
        scriptStep()
                .sendEffect(A, "first", 10)
                .holdRequest(A, 0, connectionClosed, 11, 1020)
                .sendEffect(A, "second", 1015)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 20, AVOIDABLE_REPEAT",
        "0, 20, UNJUSTIFIED_REPEAT",
        "1, 60, UNJUSTIFIED_REPEAT",
        "1, -100, UNDETERMINED_REPEAT",
        "1, -600, UNJUSTIFIED_REPEAT"
    })
    void shouldExplainARepeatByAResetWhileTheStepWasInFlight(int connectionCount, long resetMs, Reason expected) {
        scriptRepeat(50)
                .addEvent(resetMs, new ConnectionsReset(A, connectionCount, 0))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 600, 3000, UNJUSTIFIED_REPEAT",
        "0, 600, 550, AVOIDABLE_REPEAT",
        "0, 2100, 3000, AVOIDABLE_REPEAT",
        "1, 600, 3000, AVOIDABLE_REPEAT"
    })
    void shouldFailAHostThatRestartsItsRunningStepAfterAReset(
            int successorHost, long rerunMs, long openingMs, Reason expected) {
        rerunAtGate(scriptStep(), new Sender(successorHost, 1), rerunMs, openingMs)
                .addEvent(500, new ConnectionsReset(A, 1, 0))
                .assertRepeat(expected);
    }

    @Test
    void shouldLetAHostClaimItsRunningStepAgainUnderConnectionOwnership() {
        var script = rerunAtGate(scriptStepOfConnection(), A, 600, 3000).addEvent(500, new ConnectionsReset(A, 1, 0));
        assertThat(script.getRepeat().reason()).isEqualTo(EXPLAINED_REPEAT);
    }

    /** A restarted service may have lost the claim. */
    @ParameterizedTest
    @CsvSource({"600, UNJUSTIFIED_REPEAT", "900, AVOIDABLE_REPEAT"})
    void shouldFailAHostThatRestartsItsRunningStepWhileTheServicesAreDown(long rerunMs, Reason expected) {
        rerunAtGate(scriptStep(), A, rerunMs, 3000)
                .crashServices(500, 850)
                .addEvent(700, new ServiceStarting("store"))
                .assertRepeat(expected);
    }

    /** The owner waits for its driver to reconnect. Without the held message, nothing shows that it had a claim. */
    @ParameterizedTest
    @CsvSource({
        "0, 4, 2100, EXPLAINED_REPEAT",
        "0, -50, 2100, UNDETERMINED_REPEAT",
        "2, 4, 2100, UNDETERMINED_REPEAT",
        "0, 4, 700, UNJUSTIFIED_REPEAT"
    })
    void shouldExplainALateOwnerOnlyIfItsMessageWasInterceptedWhileTheStepWasClaimable(
            int heldHost, long holdMs, long successorMs, Reason expected) {
        scriptStep()
                .holdRequest(new Sender(heldHost, 1), 0, false, holdMs, holdMs + 20)
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", successorMs)
                .completeWorkflow(2200)
                .crashServices(2900, 9000)
                .sendEffect(A, "first", 11_000)
                .assertRepeat(expected);
    }

    /** The held message may have been a read, so a late start can be a new claim. */
    @ParameterizedTest
    @CsvSource({
        "3900, 50000, EXPLAINED_REPEAT",
        "13000, 50000, UNDETERMINED_REPEAT",
        "13000, 3400, EXPLAINED_REPEAT",
        "13000, 3600, UNDETERMINED_REPEAT",
        "19100, 3400, UNDETERMINED_REPEAT"
    })
    void shouldExplainALateOwnerOnlyWhileItMayBeReconnecting(long sendMs, long crashMs, Reason expected) {
        scriptStep()
                .holdRequest(A, 0, false, 4, 24)
                .injectFault(PAUSE, A, 5, 3000)
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .crashServices(crashMs, crashMs + 5600)
                .sendEffect(A, "first", sendMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainOneRepeatByConnectionsThatAServiceClosedTogether() {
        var script = scriptRepeat(2100)
                .addEvent(20, new ConnectionClosed(A, true, false))
                .addEvent(21, new ConnectionClosed(A, true, false));
        script.assertRepeat(AVOIDABLE_REPEAT);
        script.sendEffect(A, "third", 30).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldCountAnIdleConnectionOnlyUnderConnectionOwnership() {
        scriptRepeat(2100).addEvent(20, new ConnectionClosed(A, false, false)).assertRepeat(UNJUSTIFIED_REPEAT);
        assertThat(scriptConnectionOwnership()
                        .addEvent(20, new ConnectionClosed(A, false, false))
                        .getRepeat()
                        .reason())
                .isEqualTo(EXPLAINED_REPEAT);
    }

    @Test
    void shouldOnlySuspectAClosedConnectionOfAnUnknownProtocol() {
        scriptRepeat(2100).addEvent(20, new ConnectionClosed(A, false, true)).assertRepeat(UNDETERMINED_REPEAT);
    }

    /** A resumed sender may see its timer before the ack. */
    @Test
    void shouldExplainARerunAtTheEndOfAPauseThatDelayedTheAckUnderConnectionOwnership() {
        var script = scriptStepOfConnection()
                .sendEffect(A, "first", 10)
                .injectFault(PAUSE, A, 11, 2200)
                .sendEffect(A, "second", 2210);
        assertThat(script.getRepeat().reason()).isEqualTo(AVOIDABLE_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, 100, UNJUSTIFIED_REPEAT", "1, 100, UNDETERMINED_REPEAT", "0, 3100, AVOIDABLE_REPEAT"})
    void shouldFailAnOwnerThatRetriesItsStepAfterTheCompletion(int successorHost, long completionMs, Reason expected) {
        rerunAtGate(scriptStep(), new Sender(successorHost, 1), 1020, 10)
                .addEvent(20, new ConnectionsReset(A, 1, 0))
                .completeWorkflow(completionMs)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "3000, 3010, 9000, EXPLAINED_REPEAT",
        "3000, 3010, 1000, UNDETERMINED_REPEAT",
        "3000, 3600, 9000, UNDETERMINED_REPEAT",
        "1500, 1510, 9000, UNDETERMINED_REPEAT"
    })
    void shouldExplainARepeatByAConnectionThatItsHostClosedOnlyAfterALongHold(
            long pauseEndMs, long closeMs, long ageMs, Reason expected) {
        scriptStepOfConnection()
                .holdAtGate(A, "first", 5, 30)
                .injectFault(Fault.Kind.PAUSE, A, 20, pauseEndMs)
                .addEvent(closeMs, new ConnectionClosedByHost(A, ageMs * 1_000_000))
                .sendEffect(A, "first", 3700)
                .sendEffect(B, "second", 3800)
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainARepeatByTheAnnouncedEndOfTheConnectionThatOwnedIt() {
        scriptConnectionOwnership().closeSession(A, "lock", 0, 1000, true).assertRepeat(EXPLAINED_REPEAT);
        scriptRepeat(2100).closeSession(A, "lock", 0, 1000, true).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"0, UNDETERMINED_REPEAT", "500, UNJUSTIFIED_REPEAT"})
    void shouldNotExplainARepeatByTheCloseOfAnUnrelatedConnection(long openedMs, Reason expected) {
        scriptConnectionOwnership()
                .closeSession(A, "watch", openedMs, 1000, false)
                .assertRepeat(expected);
    }

    @Test
    void shouldExplainARepeatByACloseInALongHoldUnlessItIsRoutine() {
        var script = scriptConnectionOwnership()
                .closeSession(A, "ping", 0, 1000, false)
                .injectFault(PAUSE, A, 20, 3000);

        script.closeSession(B, "watch", -2000, -1000, false).assertRepeat(EXPLAINED_REPEAT);
        script.closeSession(B, "ping", -2000, -1000, false).assertRepeat(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldNotExplainARepeatByAStreamAboutItsWorkflowThatTheOwnerReopens() {
        scriptConnectionOwnership()
                .closeSession(A, "watch", 0, 1000, true)
                .closeSession(A, "watch", 1010, 2000, true)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"poll, 1000, UNDETERMINED_REPEAT", "poll, 5, AVOIDABLE_REPEAT", "commit, 1000, AVOIDABLE_REPEAT"})
    void shouldNotExplainARepeatByALongPollThatTheServiceEndsByClosing(String shape, long waitMs, Reason expected) {
        var traffic = new ConnectionClosed.Traffic(shape, waitMs * 1_000_000, 1_000_000_000, false, List.of());

        scriptRepeat(2100)
                .profileRequests(List.of("commit"), List.of())
                .addEvent(1000, new ConnectionClosed(A, true, false, false, traffic))
                .assertRepeat(expected);
    }

    @Test
    void shouldFailARepeatAfterAnUndisturbedHostClosedItsOwnConnection() {
        scriptConnectionOwnership()
                .addEvent(2000, new ConnectionClosedByHost(A, 9_000_000_000L))
                .assertRepeat(Reason.UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldNotExplainARepeatByAPauseUnderConnectionOwnership() {
        assertThat(scriptConnectionOwnership()
                        .injectFault(PAUSE, A, 11, 2200)
                        .getRepeat()
                        .reason())
                .isEqualTo(UNDETERMINED_REPEAT);
    }

    @Test
    void shouldExplainARepeatOnlyByARefusalOfItsPredecessor() {
        refuseAttempt(scriptRepeat(50), "first", 20).assertRepeat(AVOIDABLE_REPEAT);
        refuseAttempt(scriptRepeat(50), "earlier", 5).assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @ParameterizedTest
    @EnumSource
    void shouldRequireARefusedStepToDeliverOrBeReportedAsFailed(Guarantee guarantee) {
        Supplier<StepScript> refusedStep =
                () -> refuseAttempt(History.create(guarantee).scriptLoadStep(), "first", 10);

        refusedStep.get().sendEffect(B, "second", 20).assertReasons(SINGLE_EFFECT);
        refusedStep.get().abandonStep(100).assertReasons(NO_LOST_EFFECT);
        refusedStep.get().assertReasons(NO_LOST_EFFECT, LOST_EFFECT);
    }

    @ParameterizedTest
    @CsvSource({"300, 0, EXPLAINED_REPEAT", "300, 1, UNDETERMINED_REPEAT", "5000, 0, UNDETERMINED_REPEAT"})
    void shouldExplainARepeatByADriversShortTimeoutOfAHeldRequest(
            long requestAgeMs, int workflowOffset, Reason expected) {
        StepScript script = scriptStepOfConnection();
        int workflow = script.history.plan.getWorkflowOfStep(script.step).index() + workflowOffset;

        script.holdAtGate(A, "first", 5, 3500)
                .partitionHost(A, Partition.Target.SERVICES, 20, 3000)
                .addEvent(
                        400, new ConnectionClosedByHost(A, 9_000_000_000L, requestAgeMs * 1_000_000, List.of(workflow)))
                .sendEffect(B, "second", 2100)
                .sendEffect(A, "first", 3600)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"300, 2600, EXPLAINED_REPEAT", "4, 2600, UNDETERMINED_REPEAT", "300, 600, UNJUSTIFIED_REPEAT"})
    void shouldExplainATakeoverByTheHoldOfARunningOwnersReply(long holdStartMs, long successorMs, Reason expected) {
        scriptStep()
                .holdAtGate(A, "first", 5, 3500)
                .addEvent(3000, new MessageHeld(A, "probe", true, false, 0, true, (3000 - holdStartMs) * 1_000_000, 0L))
                .sendEffect(B, "second", successorMs)
                .sendEffect(A, "first", 3600)
                .assertRepeat(expected);
    }

    @Test
    void shouldNotTakeALaterCloseOfAPooledConnectionForAReopening() {
        scriptConnectionOwnership()
                .closeSession(A, "lock", 0, 1000, true)
                .closeSession(A, "insert", -50, 1170, true)
                .assertRepeat(EXPLAINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1800, EXPLAINED_REPEAT", "310, UNDETERMINED_REPEAT"})
    void shouldExplainARepeatByASessionThatTimesOutBehindAHeldReply(long closeMs, Reason expected) {
        scriptConnectionOwnership()
                .addEvent(2105, new MessageHeld(A, "ping", false, false, 0, false, 1_805_000_000L))
                .closeSession(A, "ping", 0, closeMs, false)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, EXPLAINED_REPEAT", "true, UNDETERMINED_REPEAT"})
    void shouldRecognizeTheHeldConnectionByTheShapeOfItsMessage(boolean mayBePooled, Reason expected) {
        var traffic = new ConnectionClosed.Traffic(
                "ping", 0, 1_800_000_000L, false, List.of(), "ping keepalive", mayBePooled, null);
        scriptConnectionOwnership()
                .addEvent(2105, new MessageHeld(A, "ping keepalive", false, false, 0, false, 1_805_000_000L))
                .addEvent(1800, new ConnectionClosed(A, false, false, false, traffic))
                .assertRepeat(expected);
    }

    /** The noise is too short to cast doubt on a lease. */
    @ParameterizedTest
    @CsvSource({
        "true, 410, REPEAT_DURING_LAB_NOISE",
        "false, 410, UNDETERMINED_REPEAT",
        "true, 1500, UNJUSTIFIED_REPEAT"
    })
    void shouldDoubtASessionThatItsHostClosedInNoise(boolean isLabStall, long closeMs, Reason expected) {
        StepScript script = rerunAtGate(scriptStepOfConnection(), B, closeMs + 100, 3000)
                .addEvent(closeMs, new ConnectionClosedByHost(A, 9_000_000_000L));

        (isLabStall ? script.stallAgent(100, 400) : script.delayService(A, "ping", 100, 400, 300))
                .assertRepeat(expected);
    }

    @Test
    void shouldDoubtTheIdleCloseOfAnotherConnectionThanTheHeldOne() {
        scriptConnectionOwnership()
                .addEvent(2105, new MessageHeld(A, "ping", false, false, 0, false, 1_805_000_000L))
                .closeSession(A, "poll", 0, 1800, false)
                .assertRepeat(UNDETERMINED_REPEAT);
    }

    /** A session for the whole host names no workflow, so it can be any connection that stays open. */
    @ParameterizedTest
    @CsvSource({"false, 1, UNDETERMINED_REPEAT", "false, 0, EXPLAINED_REPEAT", "true, 1, EXPLAINED_REPEAT"})
    void shouldExplainARepeatByAHostsLateCloseOnlyOfTheOwningOrLastConnection(
            boolean isOwner, int otherConnectionCount, Reason expected) {
        StepScript script = scriptStepOfConnection();
        List<Integer> workflows = isOwner
                ? List.of(script.history.plan.getWorkflowOfStep(script.step).index())
                : List.of();
        script.holdAtGate(A, "first", 5, 3500)
                .partitionHost(A, Partition.Target.SERVICES, 20, 3000)
                .addEvent(
                        1500,
                        new ConnectionClosedByHost(
                                A, 9_000_000_000L, 5_000_000_000L, workflows, "poll", otherConnectionCount))
                .sendEffect(B, "second", 2100)
                .sendEffect(A, "first", 3600)
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"1010, false, UNDETERMINED_REPEAT", "1010, true, UNDETERMINED_REPEAT", "2500, false, EXPLAINED_REPEAT"})
    void shouldNotExplainARepeatByAReopenedStreamThatOutlastsIt(
            long reopenedMs, boolean isClosedByHost, Reason expected) {
        StepScript script = scriptConnectionOwnership().closeSession(A, "watch", 0, 1000, true);
        if (isClosedByHost) {
            List<Integer> workflows =
                    List.of(script.history.plan.getWorkflowOfStep(script.step).index());
            script.addEvent(
                    3000, new ConnectionClosedByHost(A, (3000 - reopenedMs) * 1_000_000, null, workflows, "watch", 0));
        } else {
            script.closeSession(A, "watch", reopenedMs, 3000, true);
        }

        script.assertRepeat(expected);
    }

    /**
     * The host's session times out while its poll connection stays open, and neither names the workflow. A broken engine
     * that requeues its steps when the poll times out leaves the same records.
     */
    @Test
    void knownIssueCloseOfASessionThatNamesNoWorkflowBlocksACorrectEngine() {
        Reason reason = scriptStepOfConnection()
                .holdAtGate(A, "first", 5, 3500)
                .partitionHost(A, Partition.Target.SERVICES, 20, 3000)
                .addEvent(1500, new ConnectionClosedByHost(A, 9_000_000_000L, 1_400_000_000L, List.of(), "ping", 1))
                .sendEffect(B, "second", 3100)
                .sendEffect(A, "first", 3600)
                .getRepeat()
                .reason();

        assertThatThrownBy(() -> assertThat(reason).isEqualTo(EXPLAINED_REPEAT))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("UNDETERMINED_REPEAT");
    }

    /** The peer takes the step over because a status request timed out. A liveness probe leaves the same records. */
    @Test
    void knownIssueHeldReplyToAnyRequestOfAPeerExcusesATakeover() {
        Reason reason = scriptStep()
                .holdAtGate(A, "first", 5, 3500)
                .addEvent(3000, new MessageHeld(A, "status", true, false, 0, true, 2_700_000_000L, 0L))
                .sendEffect(B, "second", 2600)
                .sendEffect(A, "first", 3600)
                .getRepeat()
                .reason();

        assertThatThrownBy(() -> assertThat(reason).isIn(UNDETERMINED_REPEAT, UNJUSTIFIED_REPEAT))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("EXPLAINED_REPEAT");
    }

    @ParameterizedTest
    @CsvSource({"400", "1500"})
    void shouldExplainOneRepeatByAllThatAHostClosesInOneHold(long firstCloseMs) {
        StepScript script = scriptStepOfConnection();
        List<Integer> workflows =
                List.of(script.history.plan.getWorkflowOfStep(script.step).index());
        script.holdAtGate(A, "first", 5, 3500)
                .partitionHost(A, Partition.Target.SERVICES, 20, 3000)
                .addEvent(
                        firstCloseMs, new ConnectionClosedByHost(A, 9_000_000_000L, 300_000_000L, workflows, "lock", 1))
                .addEvent(2990, new ConnectionClosedByHost(A, 9_000_000_000L))
                .sendEffect(A, "first", 3600)
                .sendEffect(B, "second", 3200)
                .assertRepeat(EXPLAINED_REPEAT);

        script.holdAtGate(A, "third", 3010, 3500).sendEffect(A, "third", 3610).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"1000, UNDETERMINED_REPEAT", "1, UNJUSTIFIED_REPEAT"})
    void shouldDoubtASessionThatTimedOutOnAClaimLink(long waitMs, Reason expected) {
        long waitNs = waitMs * 1_000_000;
        scriptConnectionOwnership()
                .addEvent(2000, new ConnectionClosedByHost(A, 9_000_000_000L, waitNs, List.of(), "commit", 1, waitNs))
                .assertRepeat(expected);
    }

    /** A connection that was opened in the partition can have owned another execution. */
    @ParameterizedTest
    @CsvSource({"true, 0, UNDETERMINED_REPEAT", "false, 0, UNDETERMINED_REPEAT", "false, 450, EXPLAINED_REPEAT"})
    void shouldExplainOneRepeatByAllThatEitherSideClosesInOneHold(
            boolean isClosedByHost, long secondOpenedMs, Reason expected) {
        StepScript script = scriptStepOfConnection();
        List<Integer> workflows =
                List.of(script.history.plan.getWorkflowOfStep(script.step).index());
        if (isClosedByHost) {
            script.addEvent(400, new ConnectionClosedByHost(A, 9_000_000_000L, 300_000_000L, workflows, "lock", 1));
        } else {
            script.closeSession(A, "lock", 0, 400, true);
        }
        script.holdAtGate(A, "first", 5, 3500)
                .partitionHost(A, Partition.Target.SERVICES, 20, 3000)
                .closeSession(A, "health", secondOpenedMs, 2000, false)
                .sendEffect(A, "first", 3600)
                .sendEffect(B, "second", 3200)
                .assertRepeat(EXPLAINED_REPEAT);

        script.holdAtGate(A, "third", 500, 3500).sendEffect(A, "third", 3610).assertRepeat(expected);
    }

    @Test
    void shouldExplainOneRepeatByTheTwoRecordsOfACloseBehindAHeldReply() {
        StepScript script = scriptConnectionOwnership()
                .addEvent(2105, new MessageHeld(A, "ping", false, false, 0, true, 1_805_000_000L))
                .closeSession(A, "ping", 0, 1800, true);
        script.assertRepeat(EXPLAINED_REPEAT);

        script.sendEffect(A, "third", 1900).assertRepeat(UNDETERMINED_REPEAT);
    }

    /** The effect is sent at 10 ms, and the service crashed 5 s earlier. */
    @ParameterizedTest
    @CsvSource({
        "20, -4990, UNDETERMINED_REPEAT",
        "20, -3000, UNJUSTIFIED_REPEAT",
        "1500, -4990, UNDETERMINED_REPEAT",
        "5, -4990, UNJUSTIFIED_REPEAT"
    })
    void shouldDoubtARepeatAfterAWriteOnAClosedConnection(long writeMs, long closeMs, Reason expected) {
        writeAfterClose(scriptRepeat(2100).crashServices(-5000, -4000), writeMs, closeMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldDoubtOneRepeatForEachWriteOnAClosedConnection() {
        StepScript script = scriptRepeat(2100)
                .addEvent(-5000, new ConnectionsReset(A, 2, 0))
                .sendEffect(A, "third", 25);
        writeAfterClose(script, 20, -5000).assertRepeat(UNJUSTIFIED_REPEAT);
        writeAfterClose(script, 30, -5000).assertRepeat(UNDETERMINED_REPEAT);
    }

    /** The driver saw the close, and fails the write without sending it. An engine that omits the write leaves the same records. */
    @ParameterizedTest
    @CsvSource({"-4990, UNDETERMINED_REPEAT", "-2000, UNJUSTIFIED_REPEAT"})
    void shouldDoubtAnUnseenWriteOnlyOnAConnectionThatAFaultClosed(long closeMs, Reason expected) {
        scriptRepeat(2100)
                .crashServices(-5000, -4000)
                .addEvent(closeMs, new IdleConnectionLost(A, 0, false))
                .addEvent(closeMs, new ConnectionClosed(A, false, false))
                .assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "-3000, UNJUSTIFIED_REPEAT",
        "0, UNJUSTIFIED_REPEAT",
        "20, UNDETERMINED_REPEAT",
        "9000, UNDETERMINED_REPEAT"
    })
    void shouldDoubtAnUnseenWriteOnlyUntilItsConnectionIsReplaced(long replacementMs, Reason expected) {
        replaceConnection(resetIdleConnection(scriptRepeat(2100), A, 0), replacementMs)
                .assertRepeat(expected);
    }

    @Test
    void shouldDoubtNoUnseenWriteOnAConnectionWhoseWriteWasSeen() {
        writeAfterClose(resetIdleConnection(scriptRepeat(2100), A, 0), -3000, -5000)
                .addEvent(-3000, new LostConnectionDiscarded(A, 0, null))
                .assertRepeat(UNJUSTIFIED_REPEAT);
    }

    @Test
    void shouldDoubtOneRepeatOfAStepForEachStaleConnectionOfItsOwner() {
        StepScript script = scriptRepeat(2100).sendEffect(A, "third", 25);
        resetIdleConnection(script, A, 0).assertRepeat(UNJUSTIFIED_REPEAT);
        resetIdleConnection(script, B, 0).assertRepeat(UNJUSTIFIED_REPEAT);
        resetIdleConnection(script, A, 1).assertRepeat(UNDETERMINED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"2100, 2500, UNDETERMINED_REPEAT", "2100, 9000, UNJUSTIFIED_REPEAT", "50, 2500, UNJUSTIFIED_REPEAT"})
    void shouldDoubtASingleUnseenRenewalOnlyIfItsConnectionIsReplacedDuringTheStep(
            long takeoverMs, long replacementMs, Reason expected) {
        StepScript script = scriptStep()
                .holdAtGate(A, "first", 5, 3500)
                .sendEffect(B, "second", takeoverMs)
                .sendEffect(A, "first", 3600);
        replaceConnection(resetIdleConnection(script, A, 0), replacementMs).assertRepeat(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, UNDETERMINED_REPEAT", "false, UNJUSTIFIED_REPEAT"})
    void shouldDoubtAWriteOnAStaleConnectionToACrashedPeer(boolean toPeer, Reason expected) {
        var write = new ConnectionClosed.Traffic("", 0, 9_000_000_000L, toPeer, List.of(), null, false, 5_020_000_000L);
        for (Event event :
                List.of(new IdleConnectionLost(A, 0, toPeer), new ConnectionClosed(A, true, false, false, write))) {
            scriptRepeat(2100)
                    .addEvent(-5000, new HostExited(new Sender(2, 1), 137, true))
                    .addEvent(-4000, new HostReady(new Sender(2, 2)))
                    .addEvent(event instanceof IdleConnectionLost ? -5000 : 20, event)
                    .assertRepeat(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"2100, UNDETERMINED_REPEAT", "50, UNJUSTIFIED_REPEAT"})
    void shouldDoubtATakeoverIfEveryRenewalCanHaveFailedUnseen(long takeoverMs, Reason expected) {
        StepScript script = scriptStep()
                .holdAtGate(A, "first", 5, 3500)
                .sendEffect(B, "second", takeoverMs)
                .sendEffect(A, "first", 3600);
        resetIdleConnection(script, A, 0).assertRepeat(UNJUSTIFIED_REPEAT);
        resetIdleConnection(script, A, 1).assertRepeat(expected);
    }

    private static StepScript resetIdleConnection(StepScript script, Sender host, int index) {
        return script.addEvent(-5000, new IdleConnectionLost(host, index, false))
                .addEvent(-5000, new ConnectionsReset(host, 1, 0));
    }

    private static StepScript replaceConnection(StepScript script, long replacementMs) {
        return script.addEvent(replacementMs + 200, new LostConnectionDiscarded(A, 0, 200_000_000L));
    }

    /** An engine that runs a committed step again when a later notification fails leaves the same records. */
    @Test
    void knownIssueCompletionWriteOnAClosedConnectionBlocksACorrectEngine() {
        Reason reason = writeAfterClose(scriptRepeat(2100).crashServices(-5000, -4000), 20, -4990)
                .getRepeat()
                .reason();

        assertThatThrownBy(() -> assertThat(reason).isEqualTo(AVOIDABLE_REPEAT))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("UNDETERMINED_REPEAT");
    }

    private static StepScript writeAfterClose(StepScript script, long writeMs, long closeMs) {
        var traffic = new ConnectionClosed.Traffic(
                "", 0, 9_000_000_000L, false, List.of(), null, false, (writeMs - closeMs) * 1_000_000);
        return script.addEvent(writeMs, new ConnectionClosed(A, true, false, false, traffic));
    }
}
