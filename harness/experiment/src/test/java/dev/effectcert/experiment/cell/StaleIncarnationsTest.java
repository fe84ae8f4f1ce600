package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.LinkEvent.RequestState;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StaleIncarnationsTest {
    private static final Sender A = new Sender(0, 1);
    private static final Sender B = new Sender(1, 1);
    private static final NodeId STORE = NodeId.ofMember("store", 0);

    private final List<EvidenceRecord> records = new ArrayList<>();

    @BeforeEach
    void startHosts() {
        addEvents(0, new HostStarting(A), new HostStarting(B));
    }

    @ParameterizedTest
    @CsvSource({
        "HARNESS, IDLE, false, true",
        "HARNESS, UNKNOWN, false, true",
        "HARNESS, PENDING, false, false",
        "HARNESS, IDLE, true, false",
        "TARGET, IDLE, false, false",
        "HOST, IDLE, false, false"
    })
    void shouldFindOnlyAnIdleConnectionThatTheHarnessEndedOutsideAFault(
            Initiator initiator, RequestState state, boolean isClaimLink, boolean isStale) {
        addEvents(10_000, new ConnectionEnded(A, STORE, isClaimLink, initiator, state, "", 0));

        assertThat(findSenders()).isEqualTo(isStale ? Set.of(A) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSE, 11000, true",
        "PARTITION, 12400, true",
        "PAUSE, 20000, false",
        "PAUSE, 5000, false",
        "WITHHELD_ACK, 11000, false"
    })
    void shouldFindACloseWhileItsOwnHostWasCutOff(Fault.Kind kind, long closeMs, boolean isStale) {
        addEvents(10_000, declareFault(kind, Fault.Role.EXECUTOR, List.of(A.host())));
        addEvents(12_000, new FaultHealed(0));
        addEvents(closeMs, createIdleEnd(A, STORE), createIdleEnd(B, STORE));

        assertThat(findSenders()).isEqualTo(isStale ? Set.of(A) : Set.of());
    }

    @Test
    void shouldFindEveryHostThatLostAConnectionToACrashedService() {
        addEvents(10_000, declareFault(Fault.Kind.CRASH, Fault.Role.SERVICES, List.of()));
        addEvents(10_001, createIdleEnd(A, STORE), createIdleEnd(B, STORE));

        assertThat(findSenders()).containsOnly(A, B);
    }

    @Test
    void shouldFindACloseThatPrecedesTheRecordOfAnExit() {
        addEvents(10_000, createIdleEnd(A, STORE));
        addEvents(10_100, new ServiceExited("store", 1));
        addEvents(20_000, createIdleEnd(B, NodeId.ofHost(A.host())));
        addEvents(20_100, new HostExited(A, 1, false));

        assertThat(findSenders()).containsOnly(A, B);
    }

    @Test
    void shouldFindAHostWhoseClockWasSkewed() {
        addEvents(10_000, new ClocksShifted(B.host(), 1), new ClocksShifted(-1, 1));

        assertThat(findSenders()).containsOnly(B);
    }

    private Set<Sender> findSenders() {
        return StaleIncarnations.findSenders(records, Duration.ofMillis(500));
    }

    private static Event declareFault(Fault.Kind kind, Fault.Role role, List<Integer> hosts) {
        return new FaultDeclared(new Fault(0, kind, Fault.Anchor.AFTER_CLAIM, role, 0, 0, hosts, null, 0));
    }

    private static Event createIdleEnd(Sender sender, NodeId target) {
        return new ConnectionEnded(sender, target, false, Initiator.TARGET, RequestState.IDLE, "", 0);
    }

    private void addEvents(long timeMs, Event... events) {
        for (Event event : events) {
            records.add(new EvidenceRecord(new RecordId(0, records.size()), timeMs * 1_000_000, event));
        }
    }
}
