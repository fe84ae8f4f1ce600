package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ExperimentEvent.ActionApplied;
import dev.effectcert.evidence.event.ExperimentEvent.ActionInapplicable;
import dev.effectcert.evidence.event.PushEvent.MembersOverlapped;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import org.junit.jupiter.api.Test;

class RaceMembersTest {
    private final FakeCell cell = new FakeCell(
            WorkflowShape.TWO_STEPS,
            Precondition.CONTENDED,
            new Injection(Point.SUBMISSION, ActionKind.RACE_MEMBERS, Release.AT_ONCE));

    @Test
    void shouldHoldTheFirstMemberUntilTheSecondHasSentToo() {
        cell.advanceClock(10);
        assertThat(cell.calls)
                .containsExactly("submit 0 to 0", "dispatch 0 to 0", "dispatch 0 to 1", "dispatch 0 to 2");
        cell.lockstep.holdMessage(0);
        cell.advanceClock(200);
        assertThat(cell.lockstep.releasedRoundSizes).isEmpty();

        cell.lockstep.holdMessage(1);
        cell.advanceClock(10);
        cell.enterGate(2, 0);
        cell.advanceClock(20);

        assertThat(cell.lockstep.releasedRoundSizes).containsExactly(2);
        assertThat(cell.listEvents(MembersOverlapped.class)).hasSize(1);
        assertThat(cell.listEvents(ActionApplied.class)).hasSize(1);
        assertThat(cell.lockstep.isStopped).isTrue();
    }

    @Test
    void shouldFindRaceInapplicableIfOneMemberDoesAllTheWork() {
        for (int round = 0; round < 10; round++) {
            cell.lockstep.holdMessage(0);
            cell.advanceClock(130);
        }

        assertThat(cell.listEvents(MembersOverlapped.class)).isEmpty();
        assertThat(cell.listEvents(ActionInapplicable.class)).hasSize(1);
        assertThat(cell.lockstep.isStopped).isTrue();
    }
}
