package dev.effectcert.verdict;

import static dev.effectcert.verdict.Requirement.PAUSE_RECOVERY;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnershipKindTest {

    @Test
    void shouldPassConnectionOwnershipWithoutATakeoverFromAPausedOwner() {
        assertThat(createConnectionHistory().judgeReasons()).isEmpty();
    }

    @Test
    void shouldNameALeaseUnlessTheServiceClosedAConnectionOfThePausedOwner() {
        History history = createConnectionHistory();
        StepScript pause = history.scriptScenario(StagedWorkflows.Role.PAUSE);
        pause.holdAtGate(History.A, "first", 10, 30)
                .injectFault(
                        fault -> fault.kind() == Fault.Kind.PAUSE && fault.step() == pause.step,
                        List.of(History.A),
                        20,
                        6000);
        MistakeScripts.runBody(pause, History.B, "second", 2100);
        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.OWNERSHIP_IS_LEASE);

        pause.endConnection(History.A, Initiator.TARGET, RequestState.IDLE, 2000);
        assertThat(history.judgeReasons()).doesNotContainKey(PAUSE_RECOVERY);
    }

    @Test
    void shouldNameALeaseBesideClosesBeforeTheStepAndAfterTheTakeover() {
        History history = createConnectionHistory();
        StepScript pause = history.scriptScenario(StagedWorkflows.Role.PAUSE);
        pause.holdAtGate(History.A, "first", 10, 30)
                .injectFault(
                        fault -> fault.kind() == Fault.Kind.PAUSE && fault.step() == pause.step,
                        List.of(History.A),
                        20,
                        6000)
                .endConnection(History.A, Initiator.TARGET, RequestState.IDLE, -500)
                .endConnection(History.A, Initiator.TARGET, RequestState.IDLE, 5000);
        MistakeScripts.runBody(pause, History.B, "second", 2100);

        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.OWNERSHIP_IS_LEASE);
    }

    @Test
    void shouldNameALeaseIfAStepWasAbandonedBeforeItsPausedOwnerResumed() {
        History history = createConnectionHistory(Guarantee.AT_MOST_ONCE);
        StepScript pause = history.scriptScenario(StagedWorkflows.Role.PAUSE);
        pause.holdAtGate(History.A, "first", 10, 30)
                .injectFault(
                        fault -> fault.kind() == Fault.Kind.PAUSE && fault.step() == pause.step,
                        List.of(History.A),
                        20,
                        6000)
                .addEvent(5900, new ActionReleased(0, false));

        pause.abandonStep(5950);
        assertThat(history.judgeReasons()).doesNotContainKey(PAUSE_RECOVERY);
        pause.abandonStep(2100);
        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.OWNERSHIP_IS_LEASE);
        pause.endConnection(History.A, Initiator.TARGET, RequestState.IDLE, 2000);
        assertThat(history.judgeReasons()).doesNotContainKey(PAUSE_RECOVERY);
    }

    @Test
    void shouldNameAConnectionOnlyIfCrashedOwnersAreReplacedAndPausedOnesAreNot() {
        History history = History.create();

        removeSuccessors(history, StagedWorkflows.Role.PAUSE);
        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.OWNERSHIP_IS_CONNECTION);

        removeSuccessors(history, StagedWorkflows.Role.CRASH);
        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.RECOVERY_NOT_OBSERVED);
    }

    private static void removeSuccessors(History history, StagedWorkflows.Role role) {
        int step = StagedWorkflows.getStep(history.plan.getSchedule(), role);
        history.removeEvents(Attempt.class, attempt -> attempt.step() == step)
                .removeEvents(
                        GateEntered.class,
                        entry -> entry.step() == step && entry.sender().equals(StagedWorkflows.RIVAL));
    }

    private static History createConnectionHistory() {
        return createConnectionHistory(Guarantee.EXACTLY_ONCE);
    }

    private static History createConnectionHistory(Guarantee guarantee) {
        ObjectNode manifest = Json.MAPPER.valueToTree(Runs.createManifest(guarantee, Runs.TAKEOVER_TIMEOUT));
        return History.create(Json.MAPPER.convertValue(manifest.put("ownership", "connection"), Manifest.class));
    }
}
