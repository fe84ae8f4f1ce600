package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.ExperimentEvent.ActionReleased;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.topology.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemberActionsTest {
    private static final Point GATE = Point.atStep(Point.Kind.GATE, 0);

    @ParameterizedTest
    @CsvSource({
        "CRASH_MEMBER, COMPLETION, CRASH of member 0, held",
        "PAUSE_MEMBER, COMPLETION, PAUSE of member 0, held",
        "ISOLATE_MEMBER, RECOVERY_DEADLINE, PARTITION of member 0, sent",
        "HOLD_MEMBER_LINKS, COMPLETION, PARTITION of all members, sent"
    })
    void shouldLetTheOwnerContinueOnlyIntoAFaultOfLinks(
            ActionKind action, Release release, String expectedCall, String expectedGateState) {
        FakeCell cell = new FakeCell(new Injection(GATE, action, release));

        FakeCell.Response gate = cell.enterGate(1, 0);
        cell.advanceClock(10);

        assertThat(cell.calls).contains(expectedCall);
        assertThat(gate.state).isEqualTo(expectedGateState);
    }

    @Test
    void shouldHitTheMemberThatTheInjectionNames() {
        FakeCell cell = new FakeCell(
                new Injection(GATE, ActionKind.CRASH_MEMBER, Release.AT_ONCE, NodeId.ofMember("store", 2)));

        cell.enterGate(1, 0);

        assertThat(cell.calls).contains("CRASH of member 2");
    }

    @Test
    void shouldHoldAndCrashTheServingMemberOfABackend() {
        FakeCell cell = new FakeCell(new Injection(
                GATE,
                ActionKind.CRASH_UNREPLICATED_MEMBER,
                Release.AT_ONCE,
                null,
                new Backend("database", List.of("proxy"))));

        cell.enterGate(1, 0);
        cell.advanceClock(10);

        assertThat(cell.calls)
                .containsSubsequence("PARTITION of all members of database", "CRASH of member 1 of database");
    }

    @Test
    void shouldHaveNothingToActOnIfTheMembersHaveNoLink() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.HOLD_MEMBER_LINKS, Release.COMPLETION));
        cell.hasMemberLinks = false;

        cell.enterGate(1, 0);
        cell.advanceClock(10);

        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldAwaitASlowFailoverForAMinute(boolean failsOver) {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.FAIL_OVER_UNREPLICATED_MEMBER, Release.AT_ONCE));
        cell.enterGate(1, 0);
        cell.advanceClock(50_000);
        assertThat(cell.calls).contains("CRASH of member 0").doesNotContain("heal CRASH of member 0");

        cell.servingMember = NodeId.ofMember("store", failsOver ? 1 : 0);
        cell.advanceClock(failsOver ? 10 : 10_100);

        assertThat(cell.calls).contains("heal CRASH of member 0");
    }

    @Test
    void shouldCrashOnlyOnceNoCloseCanBeDatedBeforeTheCompletion() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.CRASH_UNREPLICATED_MEMBER, Release.COMPLETION));
        cell.enterGate(1, 0);
        cell.storeEffect(1, 0);
        cell.storeEffect(1, 1);
        cell.isCompleted = true;
        for (int elapsedMs = 0;
                elapsedMs < 4000 && cell.listEvents(ActionReleased.class).isEmpty();
                elapsedMs += 10) {
            cell.advanceClock(10);
        }
        int recordDelayMs =
                Math.toIntExact(cell.getStallThreshold().dividedBy(10).toMillis());

        cell.advanceClock(recordDelayMs);
        assertThat(cell.calls).doesNotContain("CRASH of member 0");

        cell.advanceClock(2 * recordDelayMs);
        assertThat(cell.calls).contains("CRASH of member 0");
    }

    @Test
    void shouldReleaseTheLinksOnlyAfterTheCrashAndKeepTheMemberDownForAFailover() {
        FakeCell cell = new FakeCell(new Injection(GATE, ActionKind.CRASH_UNREPLICATED_MEMBER, Release.COMPLETION));
        cell.enterGate(1, 0);
        cell.storeEffect(1, 0);
        cell.storeEffect(1, 1);
        cell.advanceClock(100);
        assertThat(cell.calls).contains("PARTITION of all members").doesNotContain("CRASH of member 0");

        cell.faultApplication = new CompletableFuture<>();
        cell.isCompleted = true;
        cell.advanceClock(4000);
        assertThat(cell.calls).contains("CRASH of member 0").doesNotContain("heal PARTITION of all members");

        cell.faultApplication.complete(true);
        cell.advanceClock(10);
        assertThat(cell.calls).contains("heal PARTITION of all members").doesNotContain("heal CRASH of member 0");

        cell.advanceClock(Math.toIntExact(
                cell.getManifest().timings().recoveryDeadline().multipliedBy(2).toMillis()));
        assertThat(cell.calls).contains("heal CRASH of member 0");
    }
}
