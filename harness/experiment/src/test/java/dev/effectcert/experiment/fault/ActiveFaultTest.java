package dev.effectcert.experiment.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultLanded;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.plan.Fault;
import dev.effectcert.supervisor.engine.EngineCommand;
import dev.effectcert.supervisor.engine.Incarnation;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ActiveFaultTest {
    private static final FaultStarted START = new FaultStarted(0, List.of());
    private static final FaultSkipped NOT_CONFIRMED = new FaultSkipped(0, SkipReason.NOT_CONFIRMED);

    private final FakeRecorder recorder = new FakeRecorder();
    private final TaskScope tasks = new TaskScope(_ -> {});
    private final CompletableFuture<Boolean> firstHost = new CompletableFuture<>();

    @AfterEach
    void closeTasks() {
        tasks.close();
    }

    @Test
    void shouldLandAPartitionWhenAnyHostHasHeldTraffic() {
        ActiveFault fault = startOnTwoHosts(Fault.Kind.PARTITION);
        assertThat(recorder.events).containsExactly(START);

        firstHost.complete(true);
        assertThat(recorder.events).containsExactly(START, new FaultLanded(0, true));

        fault.healFault();
        assertThat(recorder.events).endsWith(new FaultHealed(0));
    }

    @Test
    void shouldNotConfirmAPartitionThatHeldNothing() {
        startOnTwoHosts(Fault.Kind.PARTITION).healFault();

        assertThat(recorder.events).containsExactly(START, NOT_CONFIRMED);
    }

    @Test
    void shouldNotConfirmACrashThatMissedOneHost() {
        ActiveFault fault = startOnTwoHosts(Fault.Kind.CRASH);
        firstHost.complete(true);
        fault.healFault();

        assertThat(recorder.events).containsExactly(START, NOT_CONFIRMED);
    }

    @Test
    void shouldEndAPartitionBeforeItsHostsAreChecked() {
        try (CheckedHost host = new CheckedHost()) {
            ActiveFault fault = startOnTwoHosts(Fault.Kind.PARTITION, host);
            firstHost.complete(true);

            fault.healFault();

            assertThat(host.eventsAtCheck).endsWith(new FaultHealed(0)).isEqualTo(recorder.events);
        }
    }

    private final class CheckedHost extends Supervisor {
        final List<Event> eventsAtCheck = new ArrayList<>();

        CheckedHost() {
            super(null, tasks, Duration.ZERO, List.of());
        }

        @Override
        public void restoreReadiness() {
            eventsAtCheck.addAll(recorder.events);
        }

        @Override
        protected EngineCommand prepareStart(int incarnation) {
            throw new UnsupportedOperationException();
        }

        @Override
        protected boolean checkReadiness(Deadline deadline) {
            return true;
        }

        @Override
        protected void onReady(Incarnation incarnation) {}

        @Override
        protected void onExit(int incarnation, int exitCode, boolean requested) {}
    }

    private ActiveFault startOnTwoHosts(Fault.Kind kind, Supervisor... targets) {
        Fault fault =
                new Fault(0, kind, Fault.Anchor.WORKFLOW_STARTED, Fault.Role.HOST_SET, 0, 0, List.of(0, 1), null, 0);
        FaultLog log = new FaultLog(recorder, List.of(fault));
        log.recordStart(new FaultStarted(fault.id(), List.of()));
        List<AppliedFault> appliedFaults = Stream.of(firstHost, new CompletableFuture<Boolean>())
                .map(confirmation -> new AppliedFault(confirmation, () -> confirmation.complete(false)))
                .toList();
        return new ActiveFault(fault, List.of(targets), appliedFaults, /* wasAnchorHeld= */ true, log, tasks);
    }
}
