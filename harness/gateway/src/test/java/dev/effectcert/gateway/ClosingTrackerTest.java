package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.plan.PlannedWorkflow;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The window takes 100 ns, and the horizon 20. */
class ClosingTrackerTest {
    private static final PlannedWorkflow MAIN_CLOSING = createClosing(5);
    private static final PlannedWorkflow CELL_CLOSING = createClosing(7);

    private final ClosingTracker tracker = new ClosingTracker(
            new QuietTracker(Duration.ofNanos(10_000)),
            Duration.ofNanos(100),
            Duration.ofNanos(20),
            List.of(MAIN_CLOSING));

    @BeforeEach
    void startQuietPhase() {
        tracker.observeEvent(new CanaryPlanted(9000, 0, 2, 3), 0);
        tracker.observeEvent(new PhaseStarted(Phase.QUIET), 0);
        tracker.observeEvent(new InCell(4, new WorkflowDeclared(CELL_CLOSING, "id", List.of())), 0);
    }

    @Test
    void shouldAccrueNoQuietBetweenTheWindowAndTheEndOfTheClosingWorkflows() {
        assertThat(tracker.startClosing(99)).isFalse();
        assertThat(tracker.getAccruedNs(150)).isEqualTo(100);
        assertThat(tracker.startClosing(150)).isTrue();
        assertThat(tracker.startClosing(160)).isFalse();
        assertThat(tracker.getAccruedNs(300)).isEqualTo(100);

        tracker.endClosing(300);

        assertThat(tracker.getAccruedNs(340)).isEqualTo(140);
        assertThat(tracker.startClosing(340)).isFalse();
    }

    static Stream<Event> listClosingEvents() {
        return Stream.of(
                createAttempt(5), new InCell(4, createAttempt(7)), new InCell(4, new WorkflowCompleted(7, List.of())));
    }

    @ParameterizedTest
    @MethodSource("listClosingEvents")
    void shouldRestartOnlyTheLaterQuietForAClosingWorkflow(Event event) {
        closeWindow(100);

        tracker.observeEvent(event, 130);

        assertThat(tracker.getAccruedNs(140)).isEqualTo(110);
    }

    static Stream<Event> listOtherAttempts() {
        return Stream.of(createAttempt(7), new InCell(4, createAttempt(5)), new InCell(3, createAttempt(7)));
    }

    @ParameterizedTest
    @MethodSource("listOtherAttempts")
    void shouldNeedAWholeWindowAndFurtherWorkflowsAfterAnyOtherAttempt(Event attempt) {
        closeWindow(100);

        tracker.observeEvent(attempt, 130);

        assertThat(tracker.getAccruedNs(140)).isEqualTo(10);
        assertThat(tracker.getAccruedNs(300)).isEqualTo(100);
        closeWindow(300);
        assertThat(tracker.getAccruedNs(320)).isEqualTo(120);
    }

    @Test
    void shouldIgnoreWorkflowsThatBeganBeforeARestartOfTheWindow() {
        assertThat(tracker.startClosing(100)).isTrue();
        tracker.observeEvent(createAttempt(0), 110);
        tracker.endClosing(300);

        assertThat(tracker.getAccruedNs(400)).isEqualTo(100);
    }

    @Test
    void shouldDeductAStallOfTheDiskFromTheLaterQuiet() {
        closeWindow(100);

        tracker.observeEvent(new DiskStalled(30), 140);

        assertThat(tracker.getAccruedNs(150)).isEqualTo(120);
    }

    @Test
    void shouldMakeUpForTheUnionOfTheWaitsOfEachDeployment() {
        tracker.observeEvent(new InCell(4, createWait(10)), 20);
        tracker.observeEvent(new InCell(4, createWait(10)), 40);
        tracker.observeEvent(new InCell(4, createWait(35)), 50);
        tracker.observeEvent(new InCell(3, createWait(30)), 80);
        tracker.observeEvent(new InCell(4, createWait(10)), 90);
        closeWindow(100);

        assertThat(tracker.getAccruedNs(149)).isEqualTo(119);
        assertThat(tracker.getAccruedNs(150)).isEqualTo(120);
    }

    @Test
    void shouldMakeUpForASecondHangButNeedAtMostAWindow() {
        tracker.observeEvent(createWait(40), 50);
        closeWindow(100);

        tracker.observeEvent(createWait(30), 135);
        assertThat(tracker.getAccruedNs(169)).isEqualTo(119);
        tracker.observeEvent(createWait(195), 195);
        assertThat(tracker.getAccruedNs(199)).isEqualTo(119);
        assertThat(tracker.getAccruedNs(200)).isEqualTo(120);
    }

    @Test
    void shouldIgnoreWaitingBeforeARestartOfTheWindow() {
        tracker.observeEvent(createWait(50), 50);
        tracker.observeEvent(createAttempt(0), 60);
        tracker.observeEvent(createWait(70), 70);
        closeWindow(160);

        assertThat(tracker.getAccruedNs(180)).isEqualTo(120);
    }

    @Test
    void shouldNeedNoWorkflowOnceTheHostsAreStopped() {
        tracker.observeEvent(new DrainDeadlinePassed(), 50);

        assertThat(tracker.startClosing(200)).isFalse();
        assertThat(tracker.getAccruedNs(200)).isEqualTo(150);
    }

    private void closeWindow(long timeNs) {
        assertThat(tracker.startClosing(timeNs)).isTrue();
        tracker.endClosing(timeNs);
    }

    private static PlannedWorkflow createClosing(int index) {
        return new PlannedWorkflow(index, PlannedWorkflow.Purpose.CLOSING, 0, 0, index, 1, false, false);
    }

    private static ServiceDelayed createWait(long durationNs) {
        return new ServiceDelayed(GatewayFixture.HOST, "poll", durationNs, durationNs);
    }

    private static Attempt createAttempt(int step) {
        return new Attempt(step, GatewayFixture.HOST, "L", "D", "E", "P");
    }
}
