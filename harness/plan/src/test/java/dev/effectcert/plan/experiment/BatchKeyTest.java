package dev.effectcert.plan.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.Point.Filter;
import dev.effectcert.plan.experiment.Point.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchKeyTest {
    private static final Point GATE = Point.atStep(Kind.GATE, 0);
    private static final Point REQUEST = new Point(Kind.REQUEST, 0, "commit", Filter.NAMES_WORKFLOW);
    private static final Point REPLY = new Point(Kind.REPLY, 0, "commit", Filter.NAMES_WORKFLOW);
    private static final Injection CRASH = new Injection(GATE, ActionKind.CRASH_HOST, Release.AT_ONCE);

    @Test
    void shouldGiveOneKeyToOneFaultAtDifferentPoints() {
        assertThat(getKey(CRASH))
                .isEqualTo(getKey(new Injection(REPLY, ActionKind.CRASH_HOST, Release.AT_ONCE)))
                .isNotEqualTo(getKey(new Injection(GATE, ActionKind.CRASH_HOST, Release.SUCCESSOR_AT_GATE)))
                .isNotEqualTo(getKey(new Injection(GATE, ActionKind.CRASH_SERVICES, Release.AT_ONCE)));
    }

    @Test
    void shouldLetOnlyTheLastFaultsAwaitDifferentEvents() {
        Injection untilSuccessor = new Injection(GATE, ActionKind.PAUSE_HOST, Release.SUCCESSOR_AT_GATE);
        Injection untilCompletion = new Injection(GATE, ActionKind.PAUSE_HOST, Release.COMPLETION);

        assertThat(getKey(CRASH, untilSuccessor)).isEqualTo(getKey(CRASH, untilCompletion));
        assertThat(getKey(untilSuccessor, CRASH)).isNotEqualTo(getKey(untilCompletion, CRASH));
    }

    @Test
    void shouldRunOneCrashAtEachPointOfAnotherWorkflowAlone() {
        WorkflowShape shape = WorkflowShape.createWithWait(WaitKind.SHORT_TIMER);
        Injection longCrash = new Injection(REPLY, ActionKind.CRASH_HOST, Release.SUCCESSOR_AT_GATE);
        Injection briefCrash = new Injection(REPLY, ActionKind.CRASH_HOST, Release.AT_ONCE);

        assertThat(BatchKey.findKey(new Experiment(shape, Precondition.NONE, List.of(briefCrash))))
                .isEmpty();
        assertThat(BatchKey.findKey(new Experiment(shape, Precondition.NONE, List.of(longCrash))))
                .isPresent();
    }

    @Test
    void shouldKeepDelayedRequestsFromDelayedReplies() {
        assertThat(getKey(new Injection(REQUEST, ActionKind.DELAY_MESSAGE, Release.COMPLETION)))
                .isNotEqualTo(getKey(new Injection(REPLY, ActionKind.DELAY_MESSAGE, Release.COMPLETION)));
    }

    @Test
    void shouldGiveNoKeyToASharedFaultAfterADelay() {
        Injection delay = new Injection(REQUEST, ActionKind.DELAY_MESSAGE, Release.COMPLETION);

        assertThat(BatchKey.findKey(createExperiment(delay, CRASH))).isEmpty();
        assertThat(BatchKey.findKey(createExperiment(CRASH, delay))).isPresent();
    }

    @Test
    void shouldGiveOneKeyToAllSequencesOfPrivateActions() {
        Injection slowStep = new Injection(GATE, ActionKind.HOLD_STEP, Release.COMPLETION);

        assertThat(getKey(slowStep))
                .isEqualTo(getKey(new Injection(REQUEST, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE), slowStep));
    }

    @Test
    void shouldGiveNoKeyWhereASiblingCouldHideADefectOrPassForTheWorkflow() {
        Point anonymousRequest = new Point(Kind.REQUEST, 0, "begin", Filter.ANY);

        assertThat(List.of(
                        createExperiment(CRASH).withPowerLoss(),
                        createExperiment(new Injection(REQUEST, ActionKind.REJECT_REQUEST, Release.AT_ONCE)),
                        createExperiment(
                                new Injection(Point.atStep(Kind.EFFECT, 0), ActionKind.DROP_ACK, Release.AT_ONCE)),
                        createExperiment(new Injection(anonymousRequest, ActionKind.CRASH_HOST, Release.AT_ONCE)),
                        createExperiment(new Injection(GATE, ActionKind.DROP_NEXT_REQUESTS, Release.AT_ONCE)),
                        new Experiment(WorkflowShape.TWO_STEPS, Precondition.BURST, List.of(CRASH))))
                .allMatch(experiment -> BatchKey.findKey(experiment).isEmpty());
    }

    @Test
    void shouldGiveNoKeyToACrashAfterCompletion() {
        for (ActionKind action :
                List.of(ActionKind.CRASH_HOST, ActionKind.CRASH_ALL_HOSTS, ActionKind.CRASH_SERVICES)) {
            Injection lateCrash = new Injection(Point.COMPLETION, action, Release.AT_ONCE);

            assertThat(BatchKey.findKey(createExperiment(lateCrash))).isEmpty();
            assertThat(BatchKey.findKey(createExperiment(CRASH, lateCrash))).isEmpty();
        }
        assertThat(BatchKey.findKey(createExperiment(
                        CRASH, new Injection(Point.COMPLETION, ActionKind.SUBMIT_AGAIN, Release.AT_ONCE))))
                .isPresent();
    }

    private static BatchKey getKey(Injection... injections) {
        return BatchKey.findKey(createExperiment(injections)).orElseThrow();
    }

    private static Experiment createExperiment(Injection... injections) {
        return Enumerator.createExperiment(WorkflowShape.TWO_STEPS, injections);
    }
}
