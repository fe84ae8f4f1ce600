package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.DeliveryEvent.AbortedRequest;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.DeliveryEvent.InvalidRequest;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.HostEvent.ServiceReady;
import dev.effectcert.evidence.event.HostEvent.StatusDelayed;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.Routes;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class QuietTrackerTest {
    private static final Sender HOST = GatewayFixture.HOST;
    private static final Event CANARY = new CanaryPlanted(9000, 0, 2, 3);

    private final QuietTracker tracker = new QuietTracker(Duration.ofNanos(1000));

    @BeforeEach
    void startQuietPhase() {
        tracker.observeEvent(CANARY, 0);
        assertThat(tracker.getAccruedNs(5)).isZero();
        tracker.observeEvent(new PhaseStarted(Phase.QUIET), 10);
    }

    @Test
    void shouldRestartOnEngineRequestsOnly() {
        tracker.observeEvent(new Attempt(9000, Sender.CANARY, "L", "D", "E", "P"), 20);
        tracker.observeEvent(new AbortedRequest(HOST, Routes.EFFECTS), 30);
        tracker.observeEvent(new ServiceDelayed(HOST, "GET /poll", 20, 20), 40);
        tracker.observeEvent(new StatusDelayed(HOST, 20), 50);
        tracker.observeEvent(
                new ConnectionEnded(HOST, NodeId.ofHost(1), false, Initiator.HOST, RequestState.IDLE, "", 20), 60);
        assertThat(tracker.getAccruedNs(100)).isEqualTo(90);

        tracker.observeEvent(GatewayFixture.createAttempt("a"), 100);
        assertThat(tracker.getAccruedNs(150)).isEqualTo(50);

        tracker.observeEvent(new InvalidRequest(null, Routes.EFFECTS, "problem", ""), 200);
        assertThat(tracker.getAccruedNs(210)).isEqualTo(10);
    }

    @Test
    void shouldDeductACanaryLapse() {
        tracker.observeEvent(CANARY, 800);
        assertThat(tracker.getAccruedNs(1600)).isEqualTo(1590);
        assertThat(tracker.getAccruedNs(1801)).isEqualTo(790);

        tracker.observeEvent(CANARY, 1900);
        assertThat(tracker.getAccruedNs(2000)).isEqualTo(890);
    }

    @Test
    void shouldDeductAHostStallLongerThanCanaryLapseUnlessItsClocksJumped() {
        Injection jump = new Injection(Point.COMPLETION, ActionKind.JUMP_ALL_CLOCKS, Release.AT_ONCE);
        Experiment experiment = new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of(jump));
        long labStallCount = tracker.getLabStallCount();
        tracker.observeEvent(new InCell(4, new ExperimentStarted(experiment)), 20);
        tracker.observeEvent(CANARY, 800);
        tracker.observeEvent(new HostStalled(HOST, 900), 1000);
        tracker.observeEvent(new InCell(4, new HostStalled(HOST, 1000)), 1000);
        assertThat(tracker.getAccruedNs(1000)).isEqualTo(990);

        tracker.observeEvent(new InCell(5, new HostStalled(HOST, 1000)), 1100);
        assertThat(tracker.getAccruedNs(1150)).isEqualTo(90 + 50);
        assertThat(tracker.getLabStallCount()).isEqualTo(labStallCount);
    }

    @Test
    void shouldDeductAnAgentStallLongerThanCanaryLapse() {
        long labStallCount = tracker.getLabStallCount();
        tracker.observeEvent(CANARY, 800);
        tracker.observeEvent(new AgentStalled(900), 1000);
        assertThat(tracker.getAccruedNs(1000)).isEqualTo(990);

        tracker.observeEvent(new AgentStalled(1000), 1100);
        assertThat(tracker.getAccruedNs(1150)).isEqualTo(90 + 50);
        assertThat(tracker.getLabStallCount()).isEqualTo(labStallCount + 1);
    }

    @Test
    void shouldDeductOverlappingRecordsOfOneStallOnceAndRestartForALaterAttempt() {
        tracker.observeEvent(CANARY, 800);
        tracker.observeEvent(new HostStalled(HOST, 2000), 2900);
        tracker.observeEvent(new AgentStalled(1900), 2950);
        tracker.observeEvent(CANARY, 3000);
        assertThat(tracker.getAccruedNs(3100)).isEqualTo(790 + 100);

        tracker.observeEvent(GatewayFixture.createAttempt("a"), 3100);
        assertThat(tracker.getAccruedNs(3150)).isEqualTo(50);
    }

    @Test
    void shouldAccrueNoQuietWhileTheDiskHangs() {
        long labStallCount = tracker.getLabStallCount();
        tracker.observeEvent(new DiskStalled(100), 300);
        tracker.observeEvent(new DiskStalled(400), 600);

        assertThat(tracker.getAccruedNs(700)).isEqualTo(690 - 400);
        assertThat(tracker.getLabStallCount()).isEqualTo(labStallCount + 2);
    }

    static Stream<Arguments> listInterruptions() {
        return Stream.of(
                Arguments.of(new HostExited(HOST, 1, false), new HostReady(HOST)),
                Arguments.of(new HostStarting(HOST), new DrainDeadlinePassed()),
                Arguments.of(new ServiceExited("store", 1), new ServiceReady("store")),
                Arguments.of(new FaultStarted(1, List.of(HOST)), new FaultHealed(1)),
                Arguments.of(new FaultStarted(1, List.of(HOST)), new FaultSkipped(1, SkipReason.NOT_CONFIRMED)));
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldAccrueNothingDuringInterruptionOfCell(Event start, Event end) {
        tracker.observeEvent(new InCell(4, start), 100);
        assertThat(tracker.getAccruedNs(200)).isZero();

        tracker.observeEvent(new InCell(4, end), 300);
        tracker.observeEvent(new InCell(4, GatewayFixture.createAttempt("a")), 320);
        assertThat(tracker.getAccruedNs(350)).isEqualTo(30);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldAccrueNothingDuringInterruption(Event start, Event end) {
        tracker.observeEvent(start, 100);
        assertThat(tracker.getAccruedNs(200)).isZero();

        tracker.observeEvent(end, 300);
        assertThat(tracker.getAccruedNs(350)).isEqualTo(50);
    }
}
