package dev.effectcert.verdict;

import static dev.effectcert.verdict.Requirement.PAUSE_RECOVERY;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.HostEvent.ConnectionClosed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Scenario;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import org.junit.jupiter.api.Test;

class OwnershipKindTest {

    @Test
    void shouldPassConnectionOwnershipWithoutATakeoverFromAPausedOwner() {
        assertThat(createConnectionHistory().judgeReasons()).isEmpty();
    }

    @Test
    void shouldNameALeaseUnlessTheServiceClosedAConnectionOfThePausedOwner() {
        var pause = ScenarioEditor.isolateScenario(createConnectionHistory(), "pause/after-claim");
        long landingMs = pause.getTimeMs(FaultLanded.class, 0);
        Sender owner = pause.getEvent(GateEntered.class, 0).sender();
        Sender rival = new Sender(pause.scenario().rival(), owner.incarnation());

        pause.addEvent(landingMs + 2100, new GateEntered(pause.scenario().step(), rival, "successor"));
        assertThat(pause.history().judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.OWNERSHIP_IS_LEASE);

        pause.addEvent(landingMs + 2000, new ConnectionClosed(owner, false, false));
        assertThat(pause.history().judgeReasons()).doesNotContainKey(PAUSE_RECOVERY);
    }

    @Test
    void shouldNameAConnectionOnlyIfCrashedOwnersAreReplacedAndPausedOnesAreNot() {
        History history = History.create();

        removeSuccessors(history, Fault.Kind.PAUSE);
        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.OWNERSHIP_IS_CONNECTION);

        removeSuccessors(history, Fault.Kind.CRASH);
        assertThat(history.judgeReasons()).containsEntry(PAUSE_RECOVERY, Reason.RECOVERY_NOT_OBSERVED);
    }

    private static void removeSuccessors(History history, Fault.Kind kind) {
        for (Scenario scenario : history.plan.getScenarios()) {
            if (scenario.fault() != null && scenario.fault().kind() == kind) {
                int step = scenario.step();
                int rival = scenario.rival();
                history.removeEvents(
                                Attempt.class,
                                event -> event.step() == step && event.sender().host() == rival)
                        .removeEvents(
                                GateEntered.class,
                                event -> event.step() == step && event.sender().host() == rival)
                        .removeEvents(
                                ClaimReported.class,
                                event -> event.step() == step && event.sender().host() == rival);
            }
        }
    }

    private static History createConnectionHistory() {
        ObjectNode manifest =
                Json.MAPPER.valueToTree(Runs.createManifest(Guarantee.EXACTLY_ONCE, Runs.TAKEOVER_TIMEOUT));
        return History.create(Json.MAPPER.convertValue(manifest.put("ownership", "connection"), Manifest.class));
    }
}
