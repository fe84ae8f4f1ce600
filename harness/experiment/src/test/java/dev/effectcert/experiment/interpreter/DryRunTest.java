package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.interpreter.Approach.Start;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DryRunTest {
    @Test
    void shouldFindTheLastEventBeforeEachMessageAtWhichAWorkflowCanWait() {
        FakeCell cell = new FakeCell();
        DryRun run = new DryRun(WorkflowShape.TWO_STEPS, cell.recorder, Duration.ofMillis(250));
        Point claim = createPoint(Kind.REPLY, 0, "claim");
        Point commit = createPoint(Kind.REQUEST, 0, "commit");
        Point poll = createPoint(Kind.REPLY, 1, "poll");
        List.of(
                        Point.SUBMISSION,
                        createPoint(Kind.REQUEST, 0, "create"),
                        createPoint(Kind.REQUEST, 0, "claim"),
                        claim,
                        Point.atStep(Kind.GATE, 0),
                        commit,
                        Point.atStep(Kind.EFFECT, 0))
                .forEach(point -> run.observeEvent(List.of(point)));
        assertThat(run.hasSlowPoint()).isFalse();
        cell.advanceClock(300);
        run.observeEvent(List.of(poll));

        assertThat(run.hasSlowPoint()).isTrue();
        assertThat(run.findApproach(claim)).isEqualTo(new Approach(claim, Start.SUBMISSION, 2, false));
        assertThat(run.findApproach(commit)).isEqualTo(new Approach(commit, Start.GATE, 1, false));
        assertThat(run.findApproach(poll)).isEqualTo(new Approach(poll, Start.ACK, 0, true));
        assertThat(run.findApproach(createPoint(Kind.REQUEST, 1, "renew")).start())
                .isEqualTo(Start.GATE);
        assertThat(run.findApproach(createPoint(Kind.REQUEST, 2, "purge")).start())
                .isEqualTo(Start.ACK);
    }

    private static Point createPoint(Kind kind, int step, String shape) {
        return new Point(kind, step, shape, Point.Filter.NAMES_WORKFLOW);
    }
}
