package dev.effectcert.plan.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapabilityEnumeratorTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final Point WAKE_UP = new Point(Point.Kind.REPLY, 1, "wake ?", Point.Filter.NAMES_WORKFLOW);

    @Test
    void shouldTraceOnlyDeclaredCapabilities() {
        Manifest timersOnly = Manifests.load(Path.of("../../engines/variants/copied-timer.yaml"));

        assertThat(CapabilityEnumerator.listBases(timersOnly))
                .map(base -> base.workflow().waitKind())
                .containsExactly(WaitKind.SHORT_TIMER, WaitKind.LONG_TIMER);
    }

    @Test
    void shouldUpgradeOnlyInWaitsThatBothBuildsDeclare() {
        Manifest timersOnly = Manifests.load(Path.of("../../engines/variants/copied-timer.yaml"));

        assertThat(List.of(
                        UpgradeExperiments.listExperiments(MANIFEST, timersOnly.capabilities()),
                        UpgradeExperiments.listExperiments(timersOnly, MANIFEST.capabilities())))
                .allSatisfy(experiments -> assertThat(experiments)
                        .map(experiment -> experiment.workflow().waitKind())
                        .containsOnly(null, WaitKind.LONG_TIMER));
    }

    @Test
    void shouldRequireFaultsOfAChildAndOfBothHostsThatMayHaveItsParent() {
        Manifest manifest = Manifests.load(Path.of("../../engines/variants/derived-child-id.yaml"));
        assertThat(CapabilityEnumerator.listBases(manifest))
                .containsExactly(ChildEnumerator.BASE, ChildEnumerator.CONTINUED_BASE);

        assertThat(Enumerator.listRequired(manifest, createTrace(ChildEnumerator.BASE, true)))
                .allMatch(experiment -> experiment.workflow().hasChild())
                .map(Experiment::injections)
                .contains(
                        List.of(new Injection(WAKE_UP, ActionKind.CRASH_HOST, Release.AT_ONCE)),
                        List.of(
                                new Injection(ChildEnumerator.GATE, ActionKind.RESTART_OTHER_HOST, Release.AT_ONCE),
                                new Injection(Point.PREVIOUS_FAULT, ActionKind.RESTART_OTHER_HOST, Release.AT_ONCE)));
    }

    @Test
    void shouldRequireALateMessageAndARecoveryAtTheStepAfterAChild() {
        Manifest manifest = Manifests.load(Path.of("../../engines/variants/derived-child-id.yaml"));
        Point notification = new Point(Point.Kind.REQUEST, 2, "notify ?", Point.Filter.NAMES_WORKFLOW);
        Trace trace = new Trace(ChildEnumerator.CONTINUED_BASE, List.of(notification), true, false);

        assertThat(Enumerator.listRequired(manifest, trace))
                .allMatch(experiment -> experiment.workflow().stepCount() == 3)
                .map(experiment -> experiment.injections().getFirst())
                .contains(
                        new Injection(notification, ActionKind.DELAY_MESSAGE, Release.SUCCESSOR_AT_GATE),
                        new Injection(Point.atStep(Point.Kind.GATE, 2), ActionKind.CRASH_HOST, Release.COMPLETION));
    }

    @Test
    void shouldRequireFaultsAtEachAddedMessageAndRepeatNoPlainExperiment() {
        assertThat(CapabilityEnumerator.listBases(MANIFEST)).hasSize(5).allSatisfy(base -> {
            List<Experiment> experiments = Enumerator.listRequired(MANIFEST, createTrace(base, true));

            assertThat(experiments)
                    .doesNotHaveDuplicates()
                    .allMatch(experiment -> MANIFEST.capabilities().stream().anyMatch(experiment::usesCapability));
            assertThat(experiments)
                    .flatMap(Experiment::injections)
                    .filteredOn(fault -> fault.point().equals(WAKE_UP))
                    .map(Injection::action)
                    .contains(ActionKind.DELAY_MESSAGE, ActionKind.CRASH_HOST);
        });
    }

    @Test
    void shouldRequireFaultsAtFramedMessagesThatDoNotNameTheWorkflow() {
        Trace hidden = createTrace(CapabilityEnumerator.listBases(MANIFEST).getLast(), false);

        assertThat(Enumerator.listRequired(MANIFEST, hidden))
                .flatMap(Experiment::injections)
                .map(Injection::point)
                .contains(WAKE_UP);
    }

    @Test
    void shouldLoseEachReplyOfAWaitAndDelayItsRetry() {
        assertThat(CapabilityEnumerator.listBases(MANIFEST))
                .filteredOn(base -> base.injections().isEmpty())
                .hasSize(WaitKind.values().length)
                .allSatisfy(base -> assertThat(Enumerator.listRequired(MANIFEST, createTrace(base, true)))
                        .map(Experiment::injections)
                        .contains(List.of(
                                new Injection(WAKE_UP, ActionKind.PARTITION_HOST, Release.PAST_TIMEOUTS),
                                new Injection(Point.PREVIOUS_FAULT, ActionKind.RESET_CONNECTIONS, Release.AT_ONCE))));
    }

    /** A polled request has as many variants as its wait happened to allow. */
    @Test
    void shouldRunButNotRequireASequenceThatBeginsAtAVariant() {
        Point variant = new Point(Point.Kind.REPLY, 1, "wake ?", Point.Filter.NAMES_WORKFLOW, 7);
        Experiment base = new Experiment(WorkflowShape.createWithWait(WaitKind.SIGNAL), Precondition.NONE, List.of());
        Trace trace = new Trace(base, List.of(WAKE_UP, variant), true, false);

        assertThat(Enumerator.listRequired(MANIFEST, trace))
                .flatMap(Experiment::injections)
                .map(Injection::point)
                .contains(WAKE_UP)
                .doesNotContain(variant);
        assertThat(Enumerator.listOptional(MANIFEST, trace, 1, 0))
                .map(Experiment::injections)
                .contains(List.of(
                        new Injection(variant, ActionKind.PARTITION_HOST, Release.PAST_TIMEOUTS),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.RESET_CONNECTIONS, Release.AT_ONCE)));
    }

    @Test
    void shouldAwaitNoEventInSchedule() {
        Experiment schedule = new Experiment(WorkflowShape.createWithWait(WaitKind.TICK), Precondition.NONE, List.of());

        assertThat(Enumerator.listRequired(MANIFEST, createTrace(schedule, true)))
                .flatMap(Experiment::injections)
                .contains(new Injection(Point.WAIT, ActionKind.CRASH_ALL_HOSTS, Release.PAST_TIMEOUTS))
                .noneMatch(fault -> fault.release().awaitsEvent());
    }

    @Test
    void shouldRequireOutagesOfAScheduleWestOfUtc() {
        Experiment schedule = new Experiment(WorkflowShape.createWithWait(WaitKind.TICK), Precondition.NONE, List.of());

        assertThat(Enumerator.listRequired(MANIFEST, createTrace(schedule, true)))
                .filteredOn(experiment -> experiment.describeExperiment().contains("in the time zone"))
                .filteredOn(experiment -> !experiment.hasPowerLoss())
                .hasSize(6)
                .allSatisfy(
                        experiment -> assertThat(ZoneId.of(experiment.workflow().timeZone())
                                        .getRules()
                                        .getOffset(Instant.EPOCH)
                                        .getTotalSeconds())
                                .isNegative());
    }

    private static Trace createTrace(Experiment base, boolean isVisible) {
        return new Trace(base, List.of(WAKE_UP), isVisible, false);
    }
}
