package dev.effectcert.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Scenario;
import dev.effectcert.protocol.manifest.Guarantee;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case breaks one condition in the records of a scenario that the agent reports as staged. */
class ScenarioConditionsTest {
    private static ScenarioEditor editScenario(String name) {
        return ScenarioEditor.isolateScenario(History.create(), name);
    }

    private static ScenarioEditor editWithoutTakeover(String name) {
        return ScenarioEditor.isolateScenario(History.create(Runs.createManifest(Guarantee.EXACTLY_ONCE, null)), name);
    }

    private static ScenarioEditor editAtMostOnce(String name) {
        return ScenarioEditor.isolateScenario(History.create(Guarantee.AT_MOST_ONCE), name);
    }

    @Test
    void shouldRequireAnExecutionThatWaitedAtTheGate() {
        editScenario("slow-step").removeEvent(GateOpened.class, 0).assertNotStaged("no execution was held");
        editScenario("slow-step").removeEvent(GateEntered.class, 0).assertNotStaged("has no gate entry");
        editScenario("slow-step").moveEvent(Attempt.class, 0, -5000).assertNotStaged("before the gate opened");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost-reply/claim-entry", "crash/after-claim", "stop/effect-stored", "pause/after-ack"})
    void shouldRequireThatTheTargetReachedTheAnchorBeforeTheFault(String name) {
        editScenario(name).moveEvent(FaultStarted.class, 0, -15).assertNotStaged("had not reached the anchor");
        editScenario(name)
                .replaceEvent(FaultStarted.class, 0, start -> new FaultStarted(start.fault(), List.of(History.A)))
                .assertNotStaged("had not reached the anchor");
    }

    @Test
    void shouldRequireThatTheTargetWasStillAtTheAnchor() {
        editScenario("lost-reply/claim-entry")
                .moveEvent(FaultLanded.class, 0, 100)
                .moveEvent(FaultStarted.class, 0, 100)
                .assertNotStaged("had left the anchor");
        editScenario("partition/after-claim/all/both")
                .moveEvent(GateOpened.class, 0, -15)
                .assertNotStaged("had left the anchor");
        editScenario("crash/effect-stored")
                .moveEvent(FaultLanded.class, 0, 600)
                .moveEvent(FaultStarted.class, 0, 600)
                .assertNotStaged("had left the anchor");
        editScenario("pause/after-claim")
                .moveEvent(FaultLanded.class, 0, 15)
                .assertNotStaged("not waiting at the gate");
        editScenario("stale-owner")
                .replaceEvent(FaultLanded.class, 0, landing -> new FaultLanded(landing.fault(), false))
                .assertNotStaged("not waiting at the gate");
    }

    @Test
    void shouldRequireAFaultThatStartedOnOneTargetAndEnded() {
        for (SkipReason reason : List.of(SkipReason.ANCHOR_NOT_REACHED, SkipReason.TARGET_UNAVAILABLE)) {
            editScenario("stop/after-claim")
                    .unconfirmFault(0)
                    .removeEvent(FaultStarted.class, 0)
                    .replaceEvent(FaultSkipped.class, 0, skip -> new FaultSkipped(skip.fault(), reason))
                    .assertNotStaged(reason == SkipReason.TARGET_UNAVAILABLE ? "was unavailable" : "did not start");
        }
        editScenario("stop/after-claim").moveEvent(FaultHealed.class, 0, 1000).assertNotStaged("did not end");
        // This also makes the evidence incomplete, which voids the findings.
        assertThat(editScenario("stop/after-claim")
                        .replaceEvent(FaultStarted.class, 0, start -> new FaultStarted(start.fault(), List.of()))
                        .history()
                        .judgeRun()
                        .coverage()
                        .scenarios())
                .contains(new Coverage.ScenarioCounts("stop/after-claim", 1, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "crash/after-ack",
                "pause/effect-stored",
                "stop/after-claim",
                "stop/effect-stored",
                "stale-owner",
                "rival-restart",
                "service-restart"
            })
    void shouldRequireThatASignalLanded(String name) {
        editScenario(name).unconfirmFault(0).assertNotStaged("fault was not confirmed");
    }

    @Test
    void shouldRequireTheRecordOfAWithheldAck() {
        var editor = editScenario("withheld-ack/effect-stored");
        editor.history()
                .replaceEvents(
                        AckAnomaly.class,
                        anomaly -> new AckAnomaly(
                                anomaly.step(), anomaly.sender(), null, AckOutcome.LATE, anomaly.delayNs()));
        editor.assertNotStaged("first attempt was acknowledged");
        removeAckAnomalies(editor).assertNotStaged("first attempt was acknowledged");
    }

    @Test
    void shouldRequireTheWholeHoldOfALiveOwner() {
        editScenario("slow-step").moveEvent(GateOpened.class, 0, -1).assertNotStaged("ended before 10000 ms");
        editScenario("stop/after-claim").moveEvent(GateOpened.class, 0, -2).assertNotStaged("ended before 10000 ms");
        editScenario("rival-restart").moveEvent(GateOpened.class, 0, -1).assertNotStaged("ended before 3000 ms");
        editScenario("service-restart").moveEvent(GateOpened.class, 0, -1).assertNotStaged("ended before 3000 ms");
        removeAckAnomalies(editScenario("stop/effect-stored")).assertNotStaged("ended before 3000 ms");
    }

    @Test
    void shouldEndAHoldEarlyOnlyForARecordedReason() {
        editScenario("slow-step")
                .moveEvent(WorkflowCompleted.class, 0, -6000)
                .moveEvent(GateOpened.class, 0, -5000)
                .assertStaged();
        var drain = editScenario("stop/after-claim").moveEvent(GateOpened.class, 0, -9900);
        Sender owner = drain.getEvent(GateOpened.class, 0).sender();
        drain.addEvent(drain.getTimeMs(FaultStarted.class, 0) + 1, new HostExited(owner, 0, true))
                .assertStaged();
        for (String name :
                List.of("crash/after-claim", "partition/effect-stored/services/both", "lost-reply/after-claim")) {
            editScenario(name).moveEvent(WorkflowCompleted.class, 0, 200).assertNotStaged("ended before 10000 ms");
        }
    }

    @Test
    void shouldLetTheOwnersTimeoutsExpireEvenAfterCompletion() {
        for (String name : List.of("withheld-ack/effect-stored", "partition/effect-stored/all/to-host")) {
            editScenario(name)
                    .moveEvent(WorkflowCompleted.class, 0, -500)
                    .moveEvent(FaultHealed.class, 0, -100)
                    .assertNotStaged("the hold ended before");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash/after-claim", "pause/after-claim"})
    void shouldRequireAContendedHoldUntilTheRecoveryDeadlineWithoutTakeover(String name) {
        editWithoutTakeover(name).assertStaged();
        editWithoutTakeover(name).moveEvent(FaultHealed.class, 0, -100).assertNotStaged("ended before 10000 ms");
        editWithoutTakeover(name).removeEvent(ClaimEntered.class, -1).assertNotStaged("did not try to claim");
    }

    @ParameterizedTest
    @ValueSource(strings = {"slow-step", "stop/effect-stored", "rival-restart", "withheld-ack/effect-stored"})
    void shouldRequireThatTheRivalEnteredAClaim(String name) {
        editScenario(name).removeEvent(ClaimEntered.class, -1).assertNotStaged("did not try to claim");
        editScenario(name).moveEvent(ClaimEntered.class, -1, 100).assertNotStaged("did not try to claim");
    }

    @Test
    void shouldRequireAClaimThatWasInProgressInTheSecondHalfOfTheHold() {
        var editor = editScenario("slow-step").moveEvent(ClaimEntered.class, -1, -6000);
        editor.assertStaged();
        editor.moveEvent(ClaimReported.class, -1, -6000).assertNotStaged("did not try to claim");
    }

    @Test
    void shouldRequireThatTheRestartSparedTheOwnerAtTheGate() {
        editScenario("rival-restart").moveEvent(FaultStarted.class, 0, -15).assertNotStaged("throughout the restart");
        editScenario("rival-restart").moveEvent(FaultHealed.class, 0, 3100).assertNotStaged("throughout the restart");
        var editor = editScenario("rival-restart");
        Sender rival = editor.getEvent(FaultStarted.class, 0).targets().getFirst();
        editor.replaceEvent(GateEntered.class, 0, entry -> new GateEntered(entry.step(), rival, entry.executionId()))
                .replaceEvent(
                        GateOpened.class, 0, opening -> new GateOpened(opening.step(), rival, opening.executionId()))
                .assertNotStaged("rival was the owner");
    }

    @Test
    void shouldRequireASuccessorThatWaitsWhileTheStaleOwnerResumes() {
        removeAckAnomalies(editScenario("stale-owner")).assertNotStaged("successor was acknowledged");
        removeAckAnomalies(editScenario("stale-owner"))
                .removeEvent(Attempt.class, 0)
                .assertNotStaged("no successor sent");
        var abandoned = removeAckAnomalies(editAtMostOnce("stale-owner")).removeEvent(Attempt.class, 0);
        abandoned.assertNotStaged("the hold ended before");
        abandoned.moveEvent(FaultHealed.class, 0, 700).assertStaged();
    }

    @Test
    void shouldRequireEachRepeatedSubmissionAndItsContention() {
        for (int index : List.of(1, 2, 3)) {
            editScenario("repeated-submission")
                    .removeEvent(WorkflowSubmitted.class, index)
                    .assertNotStaged("not submitted again");
        }
        editScenario("repeated-submission").removeEvent(ClaimEntered.class, 1).assertNotStaged("did not contend");
        editScenario("repeated-submission").removeEvent(Dispatched.class, -1).assertNotStaged("did not contend");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parallel-branches", "branch-crash/1", "branch-crash/2"})
    void shouldRequireThatTheSiblingHadTimeToCompleteOnAnyAgent(String name) {
        editScenario(name).moveEvent(Attempt.class, 0, 200).assertNotStaged("sibling branch did not deliver");

        var editor = editScenario(name);
        Attempt sibling = editor.getEvent(Attempt.class, 0);
        long timeMs = editor.getTimeMs(Attempt.class, 0);
        editor.removeEvent(Attempt.class, 0).assertNotStaged("sibling branch did not deliver");
        // The clocks of this history are only loosely bounded so long before their first markers.
        editor.history().addEvents(timeMs - 1000, 1 - editor.scenario().group(), sibling);
        editor.assertStaged();
    }

    @Test
    void shouldRequireTheCrashesOfTheOwnerAndItsSuccessor() {
        editScenario("branch-crash/1").unconfirmFault(0).assertNotStaged("owner did not crash");
        editScenario("branch-crash/1").moveEvent(GateOpened.class, 0, -20).assertNotStaged("owner did not crash");
        editScenario("successor-crash").unconfirmFault(0).assertNotStaged("owner did not crash");
        editScenario("successor-crash").unconfirmFault(1).assertNotStaged("successor did not crash");
        editScenario("successor-crash").moveEvent(Attempt.class, 1, -600).assertNotStaged("successor did not crash");
        editAtMostOnce("successor-crash").removeEvent(Attempt.class, 1).assertStaged();

        var editor = editScenario("successor-crash").removeEvent(Attempt.class, 1);
        editor.assertNotStaged("no successor sent");
        removeAckAnomalies(editor).removeEvent(Attempt.class, 0).assertNotStaged("no host sent");
    }

    @ParameterizedTest
    @ValueSource(strings = {"successor-crash", "branch-crash/1", "resubmission-after-restart"})
    void shouldRequireTheSharedCrashOfTheServices(String name) {
        var editor = editScenario(name);
        ScenarioEditor.isolateScenario(editor.history(), "service-restart").unconfirmFault(0);
        editor.assertNotStaged("services did not crash");
    }

    @Test
    void shouldRequireClaimsAroundAResubmissionOfACompletedWorkflow() {
        String name = "resubmission-after-restart";
        editScenario(name).removeEvent(WorkflowCompleted.class, 0).assertNotStaged("did not complete");
        editScenario(name).moveEvent(WorkflowCompleted.class, 0, 400).assertNotStaged("services did not crash");
        editScenario(name).removeEvent(WorkflowSubmitted.class, -1).assertNotStaged("not submitted after");
        editScenario(name).removeEvent(ClaimEntered.class, 1).assertNotStaged("both before and after");
        editScenario(name).removeEvent(ClaimEntered.class, 2).assertNotStaged("both before and after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"slow-step", "stale-owner", "crash/after-ack"})
    void shouldRequireThatNoOtherFaultHitItsHosts(String name) {
        Scenario scenario = editScenario(name).scenario();
        startOtherFault(name, scenario.owner(), 100).assertNotStaged("another fault hit");
        startOtherFault(name, scenario.rival(), 100).assertNotStaged("another fault hit");
        startOtherFault(name, scenario.owner(), -20).assertStaged();
        startOtherFault(name, scenario.owner(), TimeUnit.SECONDS.toMillis(11)).assertStaged();
        startOtherFault(name, scenario.owner() ^ 4, 100).assertStaged();
    }

    /** Starts an unconfirmed fault of 10 ms, {@code offsetMs} after the scenario's start. */
    private static ScenarioEditor startOtherFault(String name, int host, long offsetMs) {
        var editor = editScenario(name);
        Fault fault = editor.history().plan.getFaults().reversed().stream()
                .filter(spare -> spare.role() == Fault.Role.EXECUTOR
                        && spare.group() == editor.scenario().group())
                .findFirst()
                .orElseThrow();
        long timeMs = editor.getTimeMs(WorkflowSubmitted.class, 0) + offsetMs;
        editor.history().removeEvents(FaultSkipped.class, skip -> skip.fault() == fault.id());
        return editor.addEvent(timeMs, new FaultStarted(fault.id(), List.of(new Sender(host, 1))))
                .addEvent(timeMs + 10, new FaultSkipped(fault.id(), SkipReason.NOT_CONFIRMED));
    }

    private static ScenarioEditor removeAckAnomalies(ScenarioEditor editor) {
        editor.history()
                .removeEvents(
                        AckAnomaly.class,
                        anomaly -> anomaly.step() == editor.scenario().step());
        return editor;
    }
}
